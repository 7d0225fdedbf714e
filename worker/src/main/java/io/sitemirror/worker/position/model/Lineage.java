package io.sitemirror.worker.position.model;

import java.util.concurrent.TimeUnit;

/**
 * The history of an offset. Offsets with the same rewinds differ only by progress.
 *
 * @param startId identifies the first commit of a consumer that found no offset; 0 if it started at a seed, or is unknown
 * @param rewinds each site's last rewind that the offset reflects
 */
public record Lineage(long startId, VersionVector rewinds) {
    public static final Lineage ROOT = new Lineage(0, VersionVector.EMPTY);

    public static long createStartId(String site, long timeMs) {
        return (timeMs << Short.SIZE) | (char) site.hashCode();
    }

    /** Returns whether the last rewind of {@code site} is the restart that made the start ID. Its counter can be one second ahead. */
    public boolean isRestartAt(String site) {
        return isStartedAt(site) && Math.abs(rewinds.getCounter(site) - getStartSeconds()) <= 1;
    }

    boolean isStartedAt(String site) {
        return (char) startId == (char) site.hashCode();
    }

    /** Returns the time of the start on its site's clock, in the unit of run counters. */
    long getStartSeconds() {
        return TimeUnit.MILLISECONDS.toSeconds(startId >> Short.SIZE);
    }

    public Lineage join(Lineage other) {
        return startId >= other.startId && rewinds.includes(other.rewinds)
                ? this
                : new Lineage(Math.max(startId, other.startId), rewinds.join(other.rewinds));
    }

    public boolean includes(Lineage other) {
        return rewinds.includes(other.rewinds);
    }
}
