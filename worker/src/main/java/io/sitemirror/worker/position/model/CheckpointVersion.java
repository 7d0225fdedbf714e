package io.sitemirror.worker.position.model;

import io.sitemirror.worker.proto.CheckpointGeneration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The causal version of one site's checkpoint. Within a generation the position only advances.
 *
 * @param counters a version vector: the generation of each site that was known when this one started
 * @param overrideCount how many generations in a row were started by a site that knew of another site's position and
 *     continued from its own instead
 */
public record CheckpointVersion(String site, Map<String, Long> counters, int overrideCount, Kind kind) {
    /** The override count at which each of two sites has continued while knowing of the other. */
    public static final int CONFLICT_OVERRIDE_COUNT = 2;

    /** In order of precedence among concurrent generations. */
    public enum Kind {
        COMMIT,
        /** The start of a subscribed partition that has no commit. */
        SEED,
        /** The commit expired or was deleted. Other sites keep their translation, but let it expire. */
        RETIRED
    }

    /**
     * Returns a generation that supersedes all of {@code known}. Its counter is at least the time in seconds, so that a
     * site that lost its state reuses none. Counters of different sites are never compared, so skew is harmless.
     */
    public static CheckpointVersion createAfter(
            List<CheckpointVersion> known, String site, int overrideCount, Kind kind, long timeMs) {
        Map<String, Long> counters = new HashMap<>();
        known.forEach(
                generation -> generation.counters.forEach((name, counter) -> counters.merge(name, counter, Math::max)));
        counters.put(site, Math.max(counters.getOrDefault(site, 0L) + 1, TimeUnit.MILLISECONDS.toSeconds(timeMs)));
        return new CheckpointVersion(site, Map.copyOf(counters), overrideCount, kind);
    }

    public static CheckpointVersion fromProto(CheckpointGeneration message) {
        Kind liveKind = message.getSeed() ? Kind.SEED : Kind.COMMIT;
        Map<String, Long> counters = new HashMap<>();
        message.getCountersMap().forEach((name, counter) -> counters.put(name.intern(), counter));
        return new CheckpointVersion(
                message.getSite().intern(),
                Map.copyOf(counters),
                message.getOverrideCount(),
                message.getRetired() ? Kind.RETIRED : liveKind);
    }

    public CheckpointGeneration toProto() {
        return CheckpointGeneration.newBuilder()
                .setSite(site)
                .putAllCounters(new TreeMap<>(counters))
                .setOverrideCount(overrideCount)
                .setSeed(kind == Kind.SEED)
                .setRetired(kind == Kind.RETIRED)
                .build();
    }

    public boolean supersedes(CheckpointVersion other) {
        return includes(other) && !other.includes(this);
    }

    /** Returns whether both descend from a generation of one site, as those of one moving group do. */
    public boolean sharesAncestor(CheckpointVersion other) {
        return !Collections.disjoint(counters.keySet(), other.counters.keySet());
    }

    public CheckpointVersion toRetired() {
        return new CheckpointVersion(site, counters, overrideCount, Kind.RETIRED);
    }

    /** Returns whether {@code known} has, for each site, the generation that this one knew or a later one. */
    public boolean hasAllAncestorsIn(List<CheckpointVersion> known) {
        return counters.entrySet().stream()
                .allMatch(counter -> known.stream()
                        .anyMatch(other -> other.site.equals(counter.getKey())
                                && other.counters.getOrDefault(other.site, 0L) >= counter.getValue()));
    }

    private boolean includes(CheckpointVersion other) {
        return counters.getOrDefault(other.site, 0L) >= other.counters.getOrDefault(other.site, 0L);
    }
}
