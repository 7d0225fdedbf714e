package io.sitemirror.worker.position.core;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** A counter per site. Counters of different sites are never compared, so clock skew is harmless. */
public record VersionVector(Map<String, Long> counters) {
    public static final VersionVector EMPTY = new VersionVector(Map.of());

    public static VersionVector of(Map<String, Long> counters) {
        if (counters.isEmpty()) {
            return EMPTY;
        }
        return new VersionVector(counters.entrySet().stream()
                .collect(Collectors.toUnmodifiableMap(entry -> entry.getKey().intern(), Map.Entry::getValue)));
    }

    public long getCounter(String site) {
        return counters.getOrDefault(site, 0L);
    }

    /** Returns whether no counter of {@code other} is higher. */
    public boolean includes(VersionVector other) {
        return other.counters.isEmpty()
                || equals(other)
                || other.counters.entrySet().stream().allMatch(entry -> getCounter(entry.getKey()) >= entry.getValue());
    }

    public VersionVector join(VersionVector other) {
        if (includes(other)) {
            return this;
        }
        Map<String, Long> joined = new HashMap<>(counters);
        other.counters.forEach((site, counter) -> joined.merge(site, counter, Math::max));
        return of(joined);
    }

    public VersionVector raiseCounter(String site, long counter) {
        VersionVector raised = new VersionVector(Map.of(site.intern(), counter));
        return counters.isEmpty() && counter > 0 ? raised : join(raised);
    }
}
