package io.sitemirror.worker.topic;

/**
 * Which partitions of a copy appeared while their origin was being mirrored, so that no record of theirs may be missing.
 *
 * @param newTopic whether the topic appeared after this site had begun to copy its origin site
 * @param addedPartitionCount the number of last partitions whose origin logs are younger than the copy
 * @param createdMs the wall-clock time at which workers created the copy, or 0 if it is unknown
 * @param lateStart whether a rule has ever set a start other than {@code earliest}, so that the first records may be left out
 * @param replacedMs the wall-clock time at which this entry replaced that of a deleted copy; 0 if it replaced none, or its refill was released
 * @param compactionEndedMs the wall-clock time at which this site learnt that the origin topic had stopped compacting, or 0
 * @param compactionPaused whether the copy is known not to be compacted on behalf of its origin
 */
public record CopyHistory(
        boolean newTopic,
        int addedPartitionCount,
        long createdMs,
        boolean lateStart,
        long replacedMs,
        long compactionEndedMs,
        boolean compactionPaused) {
    public static final CopyHistory INITIAL = new CopyHistory(false, 0);

    public CopyHistory(boolean newTopic, int addedPartitionCount, long createdMs) {
        this(newTopic, addedPartitionCount, createdMs, false, 0, 0, false);
    }

    public CopyHistory(boolean newTopic, int addedPartitionCount) {
        this(newTopic, addedPartitionCount, 0);
    }

    public CopyHistory withLateStart() {
        return new CopyHistory(
                newTopic, addedPartitionCount, createdMs, true, replacedMs, compactionEndedMs, compactionPaused);
    }

    public CopyHistory withReplacementTime(long timeMs) {
        return new CopyHistory(
                newTopic, addedPartitionCount, createdMs, lateStart, timeMs, compactionEndedMs, compactionPaused);
    }

    public CopyHistory withCompactionEnd(long timeMs) {
        return new CopyHistory(
                newTopic, addedPartitionCount, createdMs, lateStart, replacedMs, timeMs, compactionPaused);
    }

    public CopyHistory withCompactionPaused(boolean paused) {
        return new CopyHistory(
                newTopic, addedPartitionCount, createdMs, lateStart, replacedMs, compactionEndedMs, paused);
    }
}
