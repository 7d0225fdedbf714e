package io.sitemirror.testbed.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * The writes to one origin partition, and the reads of it and of its copies.
 *
 * <p>A <em>record count</em> is the site-independent form of a position: the number of records before it. For a
 * compacted topic it counts only the records that compaction cannot remove.
 */
public final class PartitionHistory {
    private static final int MIN_TRIM_COUNT = 256;

    private final RunState run;
    private final int id;
    private final int origin;
    private final boolean compacted;
    private final TopicPartition[] topicPartitions;
    private final SiteLog[] logs;
    private final int[] readTimesMs;
    private final long[] unstableOffsetCounts;
    private final IntArrayList acknowledgementTimesMs = new IntArrayList();
    /** The acknowledged offsets, by sequence, around each acknowledgement that arrived out of order. */
    private final NavigableMap<Integer, Long> offsetBounds = new TreeMap<>();

    private final RepeatedSequences retries = new RepeatedSequences();

    private int sentCount;
    private int acknowledgedCount;
    private int pendingEndCheckCount;
    private long lastAcknowledgedOffset = -1;

    PartitionHistory(RunState run, int id, int origin, TopicPartition partition, boolean compacted) {
        this.run = run;
        this.id = id;
        this.origin = origin;
        this.compacted = compacted;
        topicPartitions = new TopicPartition[run.sites.size()];
        Arrays.fill(
                topicPartitions,
                new TopicPartition((run.sites.get(origin) + "." + partition.topic()).intern(), partition.partition()));
        topicPartitions[origin] = partition;
        logs = new SiteLog[topicPartitions.length];
        Arrays.setAll(logs, site -> new SiteLog(compacted));
        unstableOffsetCounts = new long[logs.length];
        readTimesMs = new int[logs.length];
        Arrays.fill(readTimesMs, OutageLog.NEVER);
    }

    public int getId() {
        return id;
    }

    public int getOrigin() {
        return origin;
    }

    /** Returns the name of the origin partition or of its copy at {@code site}. */
    public TopicPartition getTopicPartition(int site) {
        return topicPartitions[site];
    }

    /** Records a write before it is sent. */
    public synchronized void recordSend(int sequence) {
        sentCount = Math.max(sentCount, sequence + 1);
    }

    /** Returns a condition that holds once the last write that was sent until now is acknowledged. */
    synchronized BooleanSupplier createAcknowledgedCondition() {
        int expectedCount = sentCount;
        return () -> getAcknowledgedCount() >= expectedCount;
    }

    /** Records that the origin saved a record; for a transactional one, that its transaction committed. */
    public synchronized void recordAcknowledgement(int sequence, long offset, int sentMs, int nowMs) {
        // A retried batch can be acknowledged after its successor, so offsets are compared in the order of sequences.
        boolean late = sequence < acknowledgedCount - 1;
        if (sequence > acknowledgedCount) {
            offsetBounds.put(acknowledgedCount - 1, lastAcknowledgedOffset);
            offsetBounds.put(sequence, offset);
        }
        if (late ? !insertLateOffset(sequence, offset) : offset <= lastAcknowledgedOffset) {
            run.violations.add(
                    ViolationKind.WRITE_LOST,
                    Math.abs(lastAcknowledgedOffset - offset) + 1,
                    nowMs,
                    () -> describe(origin) + " acknowledged offset " + offset + " twice");
        }
        lastAcknowledgedOffset = late ? lastAcknowledgedOffset : offset;
        for (; acknowledgedCount <= sequence; acknowledgedCount++) {
            acknowledgementTimesMs.add(nowMs);
        }
        int latencyMs = nowMs - run.outages.getAgeStartMs(sentMs, run.outages.getWritableSinceMs(origin));
        run.writeCount.increment();
        run.maxWriteLatencyMs.accumulate(latencyMs);
        if (latencyMs > HistoryChecker.MAX_WRITE_LATENCY_MS) {
            run.violations.add(
                    ViolationKind.WRITE_BLOCKED,
                    1,
                    nowMs,
                    () -> "a write to " + describe(origin) + " took " + latencyMs + " ms");
        }
    }

    public void recordWriteFailure(Exception failure, int nowMs) {
        run.violations.add(ViolationKind.WRITE_FAILED, 1, nowMs, () -> describe(origin) + ": " + failure);
    }

    /** Records that the {@code read_committed} reader has passed everything below {@code offset}. */
    public synchronized void recordReadOffset(int site, long offset) {
        logs[site].advanceReadOffset(offset);
    }

    /** Records that the {@code read_committed} reader has everything that {@code site} held at {@code timeMs}. */
    public synchronized void recordReadTime(int site, int timeMs) {
        readTimesMs[site] = timeMs;
    }

    /** Records how many offsets an open transaction hides from a reader that derives both isolation levels from one fetch. */
    public synchronized void recordUnstableOffsets(int site, long offsetCount) {
        unstableOffsetCounts[site] = site == origin ? 0 : offsetCount;
    }

    /** Records the copy lag of a record that a low-latency reader received. */
    public synchronized void recordLagProbe(int site, int sequence, int nowMs) {
        if (sequence >= getFirstTimedSequence()) {
            int lagMs = getAgeMs(sequence, nowMs);
            run.windows.forEach(window -> window.recordCopyLag(origin, site, lagMs));
        }
    }

    /** Counts comparisons with the end offset that have started or, if {@code count} is negative, ended. */
    public synchronized void addPendingEndChecks(int count) {
        pendingEndCheckCount += count;
    }

    /** Checks a position against the end offset that a broker returned after it returned the position. */
    public void checkPositionWithinLog(int site, long position, long endOffset, int nowMs) {
        if (position > endOffset) {
            run.violations.add(
                    ViolationKind.POSITION_PAST_END,
                    1,
                    nowMs,
                    () -> describe(site) + " has position " + position + " but ends at " + endOffset);
        }
    }

    public synchronized long getReadOffset(int site) {
        return logs[site].getReadOffset();
    }

    /** Returns the position of a consumer that has processed what had arrived by {@code timeMs}, at most 40 s ago. */
    public synchronized long getEndOffsetAt(int site, int timeMs) {
        return logs[site].getIndex().getEndOffsetAt(timeMs);
    }

    /** Returns the record count of a position, or a lower bound if the reader has not reached {@code offset}. */
    public synchronized int getRecordCountAt(int site, long offset) {
        return toRecordCount(logs[site].getIndex().getSequenceAt(offset));
    }

    synchronized void lookUpRecordCount(int site, long offset, IntConsumer onRecordCount) {
        logs[site].lookUpSequence(offset, sequence -> onRecordCount.accept(toRecordCount(sequence)));
    }

    /** Returns when {@code site} first held more than {@code recordCount} records, as {@link LogIndex#getArrivalMs}. */
    synchronized int getArrivalMs(int site, int recordCount) {
        return logs[site].getIndex().getArrivalMs(toSequence(recordCount));
    }

    /** Returns a lower bound of that time, as {@link LogIndex#getMinArrivalMs}. */
    synchronized int getMinArrivalMs(int site, int recordCount) {
        return logs[site].getIndex().getMinArrivalMs(toSequence(recordCount));
    }

    int toRecordCount(int sequence) {
        return compacted ? (sequence + 1) / 2 : sequence;
    }

    synchronized int getSavedRecordCount() {
        return toRecordCount(acknowledgedCount);
    }

    synchronized void recordRead(
            int site, IsolationLevel isolation, long offset, int sequence, boolean mayBeRetry, int nowMs) {
        SequenceCursor cursor = logs[site].getCursor(isolation);
        int expectedSequence = cursor.getNextSequence();
        SequenceCursor.Arrival arrival = cursor.advance(sequence, sentCount);
        boolean retried = mayBeRetry && arrival == SequenceCursor.Arrival.DUPLICATE;
        if (isolation == IsolationLevel.READ_COMMITTED) {
            if (!retried) {
                logs[site].getIndex().add(offset, sequence, nowMs);
            }
            logs[site].advanceReadOffset(offset + 1);
        }
        if (retried) {
            retries.addRepeat(new RepeatedSequences.Reader(site, isolation), sequence);
            return;
        }
        ViolationKind kind = switch (arrival) {
            case IN_ORDER -> null;
            case EARLY -> getLossKind(site);
            case LATE -> ViolationKind.RECORD_REORDERED;
            case DUPLICATE ->
                site == origin ? ViolationKind.RECORD_RETURNED_TO_ORIGIN : ViolationKind.RECORD_DUPLICATED;
        };
        if (kind == ViolationKind.RECORD_DUPLICATED) {
            run.getDuplicateCounter(isolation).increment();
        }
        if (kind != null) {
            int recordCount = Math.max(1, toRecordCount(sequence) - toRecordCount(expectedSequence));
            run.violations.add(
                    kind,
                    recordCount,
                    nowMs,
                    () -> describe(site) + " has sequence " + sequence + " at offset " + offset + ", expected "
                            + expectedSequence + " (" + isolation + ")");
        }
    }

    public synchronized int getAcknowledgedCount() {
        return acknowledgedCount;
    }

    /** Returns one more than the sequence of the last record that was read at {@code site}. */
    public synchronized int getEndSequence(int site) {
        return logs[site].getEndSequence();
    }

    /** Returns the number of saved records that {@code site} lacks. */
    synchronized int getBacklog(int site) {
        return Math.max(0, acknowledgedCount - logs[site].getEndSequence());
    }

    /** Returns the age of the oldest saved record that {@code site} lacked when it was last read. */
    public synchronized int getLagMs(int site, int nowMs) {
        return getAgeMs(logs[site].getEndSequence(), Math.min(nowMs, readTimesMs[site]));
    }

    synchronized int markDelayedRecords(int site) {
        return logs[site].markDelayed(acknowledgedCount);
    }

    /** Frees the older half of the acknowledgement times once every site has those records and they are old. */
    synchronized void trimAcknowledgementTimes(int nowMs) {
        int trimCount = acknowledgementTimesMs.size() / 2;
        int endSequence = getFirstTimedSequence() + trimCount;
        if (trimCount >= MIN_TRIM_COUNT
                && getAgeMs(endSequence, nowMs) > HistoryChecker.MAX_CHECKPOINT_AGE_MS
                && Arrays.stream(logs).allMatch(log -> log.getEndSequence() >= endSequence)) {
            acknowledgementTimesMs.removeElements(0, trimCount);
        }
    }

    /** Returns how many reads and position lookups must still complete before {@link #finish} can succeed. */
    synchronized long countOutstanding() {
        long outstandingCount = pendingEndCheckCount;
        for (int site = 0; site < logs.length; site++) {
            outstandingCount += logs[site].getDeferredLookupCount() + unstableOffsetCounts[site];
            for (IsolationLevel isolation : IsolationLevel.values()) {
                outstandingCount += countUnread(site, isolation);
            }
        }
        return outstandingCount;
    }

    synchronized void finish(int site, int nowMs) {
        for (IsolationLevel isolation : IsolationLevel.values()) {
            int unreadCount = countUnread(site, isolation);
            run.violations.add(
                    getLossKind(site),
                    unreadCount,
                    nowMs,
                    () -> describe(site) + " lacks its last " + unreadCount + " records (" + isolation + ")");
            int duplicateCount = site == origin
                    ? 0
                    : retries.countExcess(new RepeatedSequences.Reader(site, isolation), getOriginReader());
            run.getDuplicateCounter(isolation).add(duplicateCount);
            run.violations.add(
                    ViolationKind.RECORD_DUPLICATED,
                    duplicateCount,
                    nowMs,
                    () -> describe(site) + " has " + duplicateCount + " duplicates that its origin lacks (" + isolation
                            + ")");
        }
        long unstableCount = unstableOffsetCounts[site];
        run.violations.add(
                ViolationKind.TRANSACTION_LEFT_OPEN,
                unstableCount,
                nowMs,
                () -> describe(site) + " ends with " + unstableCount + " offsets of an open transaction");
        SiteLog log = logs[site];
        int lostCount = log.countMissingDelayedRecords();
        run.violations.add(
                ViolationKind.DELAYED_RECORD_LOST,
                lostCount,
                nowMs,
                () -> describe(site) + " lacks " + lostCount + " records that an outage delayed");
        run.violations.add(
                ViolationKind.POSITION_PAST_END,
                log.getDeferredLookupCount(),
                nowMs,
                () -> describe(site) + " had a position above its last readable offset " + log.getReadOffset());
    }

    String describe(int site) {
        return topicPartitions[site] + " at " + run.sites.get(site);
    }

    /** Returns whether {@code offset} lies between those of the nearest acknowledged sequences. */
    private boolean insertLateOffset(int sequence, long offset) {
        Map.Entry<Integer, Long> previous = offsetBounds.floorEntry(sequence);
        Map.Entry<Integer, Long> next = offsetBounds.higherEntry(sequence);
        offsetBounds.put(sequence, offset);
        return previous != null && next != null && previous.getValue() < offset && offset < next.getValue();
    }

    private int toSequence(int recordCount) {
        return compacted ? 2 * recordCount : recordCount;
    }

    private ViolationKind getLossKind(int site) {
        return site == origin ? ViolationKind.WRITE_LOST : ViolationKind.RECORD_MISSING;
    }

    private int countUnread(int site, IsolationLevel isolation) {
        return site == origin && isolation == IsolationLevel.READ_UNCOMMITTED
                ? 0
                : Math.max(
                                0,
                                acknowledgedCount
                                        - logs[site].getCursor(isolation).getNextSequence())
                        + retries.countExcess(getOriginReader(), new RepeatedSequences.Reader(site, isolation));
    }

    private RepeatedSequences.Reader getOriginReader() {
        return new RepeatedSequences.Reader(origin, IsolationLevel.READ_COMMITTED);
    }

    private int getFirstTimedSequence() {
        return acknowledgedCount - acknowledgementTimesMs.size();
    }

    private int getAgeMs(int sequence, int nowMs) {
        return sequence >= acknowledgedCount
                ? 0
                : Math.max(0, nowMs - acknowledgementTimesMs.getInt(sequence - getFirstTimedSequence()));
    }
}
