package io.sitemirror.worker.position.core;

import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The history of an offset. Offsets with equal lineages differ only by progress, and a move to another site changes none.
 *
 * @param generation see {@link GroupFacts#generation}
 * @param starts the ascending IDs of the first commits of consumers that found no offset; empty after a start on a seed
 * @param rewinds each site's last rewind that the offset reflects
 */
public record Lineage(long generation, List<Long> starts, VersionVector rewinds) {
    public static final Lineage ROOT = createRoot(0);

    public Lineage {
        starts = starts.size() < 2 ? List.copyOf(starts) : List.copyOf(new TreeSet<>(starts));
    }

    static Lineage createRoot(long generation) {
        return new Lineage(generation, List.of(), VersionVector.EMPTY);
    }

    /** Returns this lineage with a start at {@code site}. A counter would not do, because a restored site reuses counters. */
    Lineage addStart(String site, long timestampMs) {
        long startId = (timestampMs << Short.SIZE) | (char) site.hashCode();
        return join(new Lineage(generation, List.of(startId), rewinds));
    }

    /** Returns this lineage with a rewind at {@code site}, whose counter is above that in {@code known}. */
    Lineage addRewind(String site, Lineage known, long timestampMs) {
        long previous = Math.max(rewinds.getCounter(site), known.rewinds.getCounter(site));
        // The time keeps a site that has lost its state from reusing a counter.
        long counter = Math.max(previous + 1, TimeUnit.MILLISECONDS.toSeconds(timestampMs));
        return new Lineage(generation, starts, rewinds.raiseCounter(site, counter));
    }

    Lineage withoutRewinds() {
        return new Lineage(generation, starts, VersionVector.EMPTY);
    }

    /** Returns the lowest lineage that includes both. A later generation includes all of an earlier one. */
    public Lineage join(Lineage other) {
        if (includes(other)) {
            return this;
        }
        return other.includes(this)
                ? other
                : new Lineage(
                        generation,
                        Stream.concat(starts.stream(), other.starts.stream()).toList(),
                        rewinds.join(other.rewinds));
    }

    public boolean includes(Lineage other) {
        return generation == other.generation
                ? includesStarts(other) && rewinds.includes(other.rewinds)
                : generation > other.generation;
    }

    private boolean includesStarts(Lineage other) {
        for (int index = 0; index < other.starts.size(); index++) {
            if (!starts.contains(other.starts.get(index))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code other} has a rewind that this lineage does not reflect. */
    public boolean lacksRewind(Lineage other) {
        return !rewinds.includes(other.rewinds);
    }

    /** Returns whether two consumers each chose their own start, so that neither has read the records between them. */
    boolean isUnrelated(Lineage other) {
        for (int index = 0; index < starts.size(); index++) {
            if (other.starts.contains(starts.get(index))) {
                return false;
            }
        }
        return !starts.isEmpty() && !other.starts.isEmpty();
    }

    boolean supersedes(Lineage other) {
        return !lacksRewind(other) && other.lacksRewind(this) && !isUnrelated(other);
    }
}
