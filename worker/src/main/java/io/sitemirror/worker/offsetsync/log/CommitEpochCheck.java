package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Judges a commit whose offset is beyond the end of its leader epoch. Either the consumer read a tail that the log has
 * lost, or its client keeps committing the first epoch that it saw. Kafka stores no trace of a truncation, so the
 * epoch counts as stale only if the consumer can have read the present records before it committed.
 */
public final class CommitEpochCheck {
    /** The default {@code max.poll.interval.ms}, within which a consumer notices a truncation. */
    private static final long TRUNCATION_NOTICE_MS = Duration.ofMinutes(5).toMillis();

    private static final Duration LOOKUP_EXPIRY = Duration.ofSeconds(10);
    private static final int MAX_EPOCH_COUNT = 8;

    /** What a commit's leader epoch means. */
    public enum Verdict {
        PENDING,
        CONSISTENT,
        STALE,
        LOST_TAIL
    }

    private record StaleCommit(long offset, long timestampMs) {}

    /** By timestamp, the first offset with a later one, or {@link LocalLog#PENDING}. */
    private final Map<Long, Long> timestampEnds = new HashMap<>();

    private final NavigableMap<Integer, StaleCommit> staleCommits = new TreeMap<>();

    /** By epoch, an offset that was committed before a metadata request that still showed the epoch. */
    private final NavigableMap<Integer, Long> reachedOffsets = new TreeMap<>();

    private final PartitionReader reader;
    private final LocalLog log;
    private final Runnable onLookupComplete;
    private long maxCommittedOffset;
    private long unconfirmedOffset;

    public CommitEpochCheck(PartitionReader reader, LocalLog log, Runnable onLookupComplete) {
        this.reader = reader;
        this.log = log;
        this.onLookupComplete = onLookupComplete;
    }

    /** If {@code epochChanged}, the reader's operations must have been cancelled. */
    public void onMetadataUpdate(boolean epochChanged) {
        if (epochChanged) {
            discardLookups();
            maxCommittedOffset = 0;
        } else if (unconfirmedOffset > 0) {
            putBounded(reachedOffsets, log.getLeaderEpoch(), unconfirmedOffset);
        }
        unconfirmedOffset = maxCommittedOffset;
    }

    public void discardLookups() {
        timestampEnds.clear();
    }

    public Verdict judgeCommit(long offset, int leaderEpoch, long timestampMs) {
        if (leaderEpoch == log.getLeaderEpoch()) {
            maxCommittedOffset = Math.max(maxCommittedOffset, offset);
        }
        if (leaderEpoch < 0 || leaderEpoch >= log.getLeaderEpoch()) {
            // An epoch that this partition has not reached was committed by a tool for another cluster's log.
            return leaderEpoch > log.getLeaderEpoch() ? Verdict.STALE : Verdict.CONSISTENT;
        }
        LogPosition epochEnd = log.findEpochEnd(leaderEpoch);
        if (epochEnd == null || offset <= epochEnd.offset()) {
            return epochEnd == null ? Verdict.PENDING : Verdict.CONSISTENT;
        }
        StaleCommit earlier = staleCommits.get(leaderEpoch);
        if (earlier != null && offset >= earlier.offset() && timestampMs >= earlier.timestampMs()) {
            return Verdict.STALE;
        }
        Verdict verdict =
                judgeByTime(offset, timestampMs, epochEnd.offset(), reachedOffsets.getOrDefault(leaderEpoch, 0L));
        if (verdict == Verdict.STALE) {
            putBounded(staleCommits, leaderEpoch, new StaleCommit(offset, timestampMs));
        }
        return verdict;
    }

    private Verdict judgeByTime(long offset, long timestampMs, long epochEndOffset, long reachedOffset) {
        if (timestampMs <= 0 || offset <= reachedOffset) {
            return Verdict.LOST_TAIL;
        }
        long clampedOffset = log.clampToEnd(offset);
        long endAtCommit = findTimestampEnd(timestampMs);
        long endBeforeNotice = findTimestampEnd(Math.max(-1, timestampMs - TRUNCATION_NOTICE_MS));
        if (clampedOffset == LocalLog.PENDING
                || endAtCommit == LocalLog.PENDING
                || endBeforeNotice == LocalLog.PENDING) {
            return Verdict.PENDING;
        }
        boolean truncationSeen = reachedOffset > epochEndOffset;
        return clampedOffset == offset
                        && (endBeforeNotice > epochEndOffset || (endAtCommit >= offset && !truncationSeen))
                ? Verdict.STALE
                : Verdict.LOST_TAIL;
    }

    private long findTimestampEnd(long timestampMs) {
        Long endOffset = timestampEnds.putIfAbsent(timestampMs, LocalLog.PENDING);
        if (endOffset != null) {
            return endOffset;
        }
        reader.lookUpOffset(timestampMs + 1, offset -> {
            timestampEnds.put(timestampMs, offset < 0 ? Long.MAX_VALUE : offset);
            reader.schedule(LOOKUP_EXPIRY, () -> timestampEnds.remove(timestampMs));
            onLookupComplete.run();
        });
        return LocalLog.PENDING;
    }

    private static <V> void putBounded(NavigableMap<Integer, V> values, int epoch, V value) {
        if (!values.containsKey(epoch) && values.size() == MAX_EPOCH_COUNT) {
            values.pollFirstEntry();
        }
        values.put(epoch, value);
    }
}
