package io.sitemirror.gateway.route;

import io.sitemirror.gateway.numbering.SiteSlots;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One generation of a route. No position depends on it, so a gateway that follows an earlier generation skips nothing.
 *
 * @param generation counts the switches, from 1
 */
public record Route(String name, int generation, String activeSite, SiteSlots slots) {
    /** The compacted topic of each site. Every generation has its own key, so a late write replaces no later one. */
    public static final String TOPIC = "__sitemirror.routes";

    private static final String KEY_PREFIX = "v1/";

    public Route {
        if (!name.matches("[A-Za-z0-9][\\w-]{0,62}")) {
            throw new IllegalArgumentException("The route name '" + name
                    + "' must have 1 to 63 letters, digits, '_' or '-', and start with neither of the last two");
        }
        if (generation < 1 || !slots.sites().contains(activeSite)) {
            throw new IllegalArgumentException(
                    "Route '%s' needs a positive generation and one of the sites %s, but has %d and '%s'"
                            .formatted(name, slots.sites(), generation, activeSite));
        }
    }

    /** Returns whether this generation replaces {@code other}. Of two that were decided during a cut, the lower slot wins. */
    public boolean supersedes(@Nullable Route other) {
        return other == null
                || generation > other.generation
                || (generation == other.generation && getActiveSlot() < other.getActiveSlot());
    }

    public int getActiveSlot() {
        return slots.sites().indexOf(activeSite);
    }

    /** Returns {@code v1/NAME/GENERATION/SITE}. */
    byte[] encodeKey() {
        return (KEY_PREFIX + name + "/" + generation + "/" + activeSite).getBytes(StandardCharsets.UTF_8);
    }

    /** Returns {@code SLOT_COUNT SITE SITE ...}. */
    byte[] encodeValue() {
        return (slots.slotCount() + " " + String.join(" ", slots.sites())).getBytes(StandardCharsets.UTF_8);
    }

    /**
     * Returns the route in a record of {@link #TOPIC}, or null if that has another name, a later format, or no value.
     *
     * @throws IllegalArgumentException if the record is malformed
     */
    static @Nullable Route decodeRecord(String name, byte @Nullable [] key, byte @Nullable [] value) {
        String keyText = key == null ? "" : new String(key, StandardCharsets.UTF_8);
        if (value == null || !keyText.startsWith(KEY_PREFIX + name + "/")) {
            return null;
        }
        String[] keyFields = keyText.split("/", -1);
        if (keyFields.length != 4) {
            throw new IllegalArgumentException("The key '" + keyText + "' in " + TOPIC + " does not have 4 fields");
        }
        List<String> fields = List.of(new String(value, StandardCharsets.UTF_8).split(" ", -1));
        SiteSlots slots = new SiteSlots(Integer.parseInt(fields.get(0)), fields.subList(1, fields.size()));
        return new Route(name, Integer.parseInt(keyFields[2]), keyFields[3], slots);
    }
}
