package io.sitemirror.worker.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.config.MirrorConfig;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The latest generation of each route that one site stores. Leaders exchange it as JSON.
 *
 * @param records the keys and values of those generations in {@link Route#TOPIC}
 */
record RouteTable(Map<String, String> records) {
    /** Leaves out what this release cannot decode, and what a gateway would ignore because it renumbers the partitions. */
    static RouteTable fromRecords(Map<String, byte[]> records) {
        Map<String, String> latest = new TreeMap<>();
        selectLatest(records)
                .values()
                .forEach(route -> latest.put(route.encodeKey(), new String(route.encodeValue(), UTF_8)));
        return new RouteTable(latest);
    }

    /** Returns the routes by name. */
    Map<String, Route> decodeRoutes() {
        Map<String, byte[]> values = new HashMap<>();
        records.forEach((key, value) -> values.put(key, value.getBytes(UTF_8)));
        return selectLatest(values);
    }

    /**
     * Returns the generations that {@code site} must store in addition: later ones of other sites, and the first of a new route.
     * A route is new only if all its sites answer that they lack it, because a silent one could hold another numbering.
     *
     * @param peerTables the tables of the sites that have just answered
     */
    Collection<Route> findMissingRoutes(String site, MirrorConfig config, Map<String, RouteTable> peerTables) {
        Map<String, Route> stored = decodeRoutes();
        Map<String, Route> latest = new TreeMap<>(stored);
        peerTables.values().forEach(table -> table.decodeRoutes().values().forEach(route -> mergeRoute(latest, route)));
        config.routes().forEach((name, route) -> {
            if (route.sites().get(0).equals(site)
                    && peerTables
                            .keySet()
                            .containsAll(route.sites().subList(1, route.sites().size()))) {
                latest.putIfAbsent(name, Route.createInitial(name, config));
            }
        });
        latest.values().removeAll(stored.values());
        return latest.values();
    }

    private static Map<String, Route> selectLatest(Map<String, byte[]> records) {
        Map<String, Route> latest = new TreeMap<>();
        records.entrySet().stream()
                .flatMap(record -> decodeRecord(record.getKey(), record.getValue()).stream())
                .sorted(Comparator.comparingLong(Route::decisionTimeMs))
                .forEach(route -> mergeRoute(latest, route));
        return latest;
    }

    private static Optional<Route> decodeRecord(String key, byte[] value) {
        try {
            return Optional.ofNullable(Route.decodeRecord(key.getBytes(UTF_8), value));
        } catch (IllegalArgumentException malformed) {
            // Gateways log and ignore this record.
            return Optional.empty();
        }
    }

    private static void mergeRoute(Map<String, Route> latest, Route route) {
        latest.merge(
                route.name(),
                route,
                (current, next) ->
                        next.supersedes(current) && next.slots().isExtensionOf(current.slots()) ? next : current);
    }
}
