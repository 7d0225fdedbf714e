package io.sitemirror.worker.route;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a route. No position depends on it, so a gateway that follows an earlier generation skips nothing.
 *
 * @param generation counts the switches, from 1
 * @param decisionTimeMs the wall-clock time of the switch, raised above that of the generation that it replaced; 0 for a
 *     new route. It orders switches that did not see each other.
 * @param arrivalGeneration the generation since which the route has been at {@code activeSite}
 */
public record Route(
        String name, int generation, String activeSite, SiteSlots slots, long decisionTimeMs, int arrivalGeneration) {
    /** The compacted topic of each site. Every generation has its own key, so a late write replaces no later one. */
    public static final String TOPIC = "__sitemirror.routes";

    public static final String ELECTION_KEY_PREFIX = "elected/";

    private static final String KEY_PREFIX = "v1/";
    private static final Comparator<Route> ORDER = Comparator.comparingLong(Route::decisionTimeMs)
            .thenComparingInt(Route::generation)
            .thenComparingInt(route -> -route.getActiveSlot());

    public Route {
        RouteConfig.validateName(name);
        if (generation < 1 || !slots.sites().contains(activeSite)) {
            throw new IllegalArgumentException(
                    "Route '%s' needs a positive generation and one of the sites %s, but has %d and '%s'"
                            .formatted(name, slots.sites(), generation, activeSite));
        }
    }

    /** Creates a generation in which the route has just arrived at {@code activeSite}. */
    public Route(String name, int generation, String activeSite, SiteSlots slots, long decisionTimeMs) {
        this(name, generation, activeSite, slots, decisionTimeMs, generation);
    }

    /** Returns the first generation of a route of {@code config}, which every switch replaces. */
    public static Route createInitial(String name, MirrorConfig config) {
        RouteConfig route = config.getRoute(name);
        return new Route(name, 1, route.sites().get(0), new SiteSlots(route.slots(), config.getAllOrigins()), 0);
    }

    /** Returns the next generation, in which the new sites among {@code configuredSites} have slots too. */
    public Route createSuccessor(String site, List<String> configuredSites, long nowMs) {
        return new Route(
                name,
                generation + 1,
                site,
                slots.addSites(configuredSites),
                Math.max(nowMs, decisionTimeMs + 1),
                site.equals(activeSite) ? arrivalGeneration : generation + 1);
    }

    /** Returns whether this generation replaces {@code other}. */
    public boolean supersedes(@Nullable Route other) {
        return other == null || ORDER.compare(this, other) > 0;
    }

    /** Returns whether clients see no difference from {@code other}, as after a switch that only acknowledges the active site. */
    public boolean servesLike(@Nullable Route other) {
        return other != null
                && activeSite.equals(other.activeSite)
                && arrivalGeneration == other.arrivalGeneration
                && slots.equals(other.slots);
    }

    public int getActiveSlot() {
        return slots.sites().indexOf(activeSite);
    }

    /** Returns {@code v1/NAME/GENERATION/SITE/DECISION_TIME}. */
    public String encodeKey() {
        return KEY_PREFIX + name + "/" + generation + "/" + activeSite + "/" + decisionTimeMs;
    }

    /** Returns the key under which an elected site stores the site that this generation has replaced. */
    public String encodeElectionKey() {
        return ELECTION_KEY_PREFIX + encodeKey();
    }

    /** Returns {@code ARRIVAL_GENERATION SLOT_COUNT SITE SITE ...}. */
    public byte[] encodeValue() {
        return (arrivalGeneration + " " + slots.slotCount() + " " + String.join(" ", slots.sites()))
                .getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Returns the route in a record of {@link #TOPIC}, or null if that has a later format or no value.
     *
     * @throws IllegalArgumentException if the record is malformed
     */
    public static @Nullable Route decodeRecord(byte @Nullable [] key, byte @Nullable [] value) {
        String keyText = key == null ? "" : new String(key, StandardCharsets.UTF_8);
        if (value == null || !keyText.startsWith(KEY_PREFIX)) {
            return null;
        }
        String[] keyFields = keyText.split("/", -1);
        if (keyFields.length != 5) {
            throw new IllegalArgumentException("The key '" + keyText + "' in " + TOPIC + " does not have 5 fields");
        }
        List<String> fields = List.of(new String(value, StandardCharsets.UTF_8).split(" ", -1));
        if (fields.size() < 3) {
            throw new IllegalArgumentException(
                    "The value of '" + keyText + "' in " + TOPIC + " has fewer than 3 fields");
        }
        SiteSlots slots = new SiteSlots(Integer.parseInt(fields.get(1)), fields.subList(2, fields.size()));
        return new Route(
                keyFields[1],
                Integer.parseInt(keyFields[2]),
                keyFields[3],
                slots,
                Long.parseLong(keyFields[4]),
                Integer.parseInt(fields.get(0)));
    }
}
