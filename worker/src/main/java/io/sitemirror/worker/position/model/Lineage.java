package io.sitemirror.worker.position.model;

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

    public Lineage join(Lineage other) {
        return startId >= other.startId && rewinds.includes(other.rewinds)
                ? this
                : new Lineage(Math.max(startId, other.startId), rewinds.join(other.rewinds));
    }

    public boolean includes(Lineage other) {
        return rewinds.includes(other.rewinds);
    }
}
