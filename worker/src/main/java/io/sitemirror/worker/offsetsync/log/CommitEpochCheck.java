package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.OffsetValidity;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Judges a commit whose offset is beyond the end of its leader epoch. Either the consumer read a tail that the log has
 * lost, or its client keeps committing the first epoch that it saw. Kafka stores no trace of a truncation, so the
 * epoch counts as stale only if it ended with a clean election, or if the consumer has had time to notice a truncation.
 */
public final class CommitEpochCheck {
    /** The default {@code max.poll.interval.ms}, within which a consumer notices a truncation. */
    private static final long TRUNCATION_NOTICE_MS = Duration.ofMinutes(5).toMillis();

    private static final Duration LOOKUP_EXPIRY = Duration.ofSeconds(10);
    private static final Duration POLICY_POLL_INTERVAL = Duration.ofMillis(50);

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
    private final EpochMonitor monitor;
    private final Runnable onLookupComplete;
    private long maxCommittedOffset;
    private long unconfirmedOffset;
    private boolean policyPollScheduled;

    public CommitEpochCheck(PartitionReader reader, LocalLog log, EpochMonitor monitor, Runnable onLookupComplete) {
        this.reader = reader;
        this.log = log;
        this.monitor = monitor;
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
        policyPollScheduled = false;
    }

    /** {@code knownStale} is whether the group's previous commit had the same epoch, and the verdict {@code STALE}. */
    public Verdict judgeCommit(long offset, int leaderEpoch, long timestampMs, boolean knownStale) {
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
        EpochMonitor.Observation observation = monitor.getObservation(reader.getPartition(), leaderEpoch);
        long reachedOffset = Math.max(observation.reachedOffset(), reachedOffsets.getOrDefault(leaderEpoch, 0L));
        if (timestampMs <= 0 || offset <= reachedOffset) {
            return Verdict.LOST_TAIL;
        }
        StaleCommit earlier = staleCommits.get(leaderEpoch);
        if (knownStale || (earlier != null && offset >= earlier.offset() && timestampMs >= earlier.timestampMs())) {
            return Verdict.STALE;
        }
        Verdict verdict = timestampMs - TRUNCATION_NOTICE_MS >= observation.endedByMs()
                ? Verdict.STALE
                : judgeElection(leaderEpoch, epochEnd.offset());
        if (verdict == Verdict.STALE) {
            verdict = judgeByLogEnd(offset);
        }
        if (verdict == Verdict.STALE) {
            putBounded(staleCommits, leaderEpoch, new StaleCommit(offset, timestampMs));
        }
        return verdict;
    }

    /**
     * Judges an offset without a leader epoch. Only an election that may be unclean, and later than the commit, can have
     * truncated the log. It has if the log ends below {@code offset}, or has an entry there that is later than the commit. In a
     * copy, the marker that precedes a refill is such an entry.
     */
    public OffsetValidity validateOffset(long offset, long timestampMs) {
        long electionOffset = findUnprovenElection(offset, timestampMs);
        if (electionOffset == offset) {
            return OffsetValidity.VALID;
        }
        long endOffset = electionOffset == LocalLog.PENDING ? LocalLog.PENDING : log.clampToEnd(offset);
        // The timestamp is looked up last, because its result would not cover records that the log gets in between.
        endOffset = endOffset == offset ? findTimestampEnd(timestampMs) : endOffset;
        if (endOffset == LocalLog.PENDING) {
            return OffsetValidity.PENDING;
        }
        return endOffset < offset ? OffsetValidity.TRUNCATED : OffsetValidity.UNPROVEN;
    }

    /**
     * Returns where the log was truncated below an {@code offset} that is {@code TRUNCATED}, or {@link LocalLog#PENDING}. If the
     * first later entry starts no leader epoch, a producer's clock explains it, and the result is {@code offset}.
     */
    public long findTruncationOffset(long offset, long timestampMs) {
        if (!log.hasReached(offset)) {
            return log.getStartOffset();
        }
        long laterOffset = findTimestampEnd(timestampMs);
        if (laterOffset == LocalLog.PENDING || laterOffset >= offset) {
            return Math.min(laterOffset, offset);
        }
        long electionOffset = findUnprovenElection(laterOffset + 1, timestampMs);
        return electionOffset == LocalLog.PENDING || electionOffset == laterOffset ? electionOffset : offset;
    }

    /**
     * Returns the start of the last leader epoch below {@code offset} whose election may be unclean and later than {@code
     * timestampMs}, {@code offset} if there is none, or {@link LocalLog#PENDING}.
     */
    private long findUnprovenElection(long offset, long timestampMs) {
        int epoch = log.getLeaderEpoch();
        while (epoch > 0
                && offset > log.getStartOffset()
                && monitor.getObservation(reader.getPartition(), epoch - 1).endedByMs() > timestampMs) {
            LogPosition previousEnd = log.findEpochEnd(epoch - 1);
            if (previousEnd == null) {
                return LocalLog.PENDING;
            }
            if (previousEnd.offset() < offset) {
                // The broker answers for an epoch before the log's first one as if it had ended at the log start.
                Verdict verdict = previousEnd.offset() <= log.getStartOffset()
                        ? Verdict.LOST_TAIL
                        : judgeElection(previousEnd.leaderEpoch(), previousEnd.offset());
                if (verdict != Verdict.STALE) {
                    return verdict == Verdict.PENDING ? LocalLog.PENDING : previousEnd.offset();
                }
            }
            epoch = previousEnd.leaderEpoch();
        }
        return offset;
    }

    /** Returns {@code STALE} if {@code leaderEpoch} has provably lost no record at {@code endOffset}. */
    private Verdict judgeElection(int leaderEpoch, long endOffset) {
        LeaderEpochs.ElectionPolicy policy = log.findElectionPolicy();
        if (policy == null) {
            schedulePolicyPoll();
            return Verdict.PENDING;
        }
        return switch (policy) {
            case CLEAN_ONLY -> judgeSuccessor(leaderEpoch + 1, endOffset);
            case SINGLE_REPLICA, MAY_BE_UNCLEAN -> Verdict.LOST_TAIL;
        };
    }

    /**
     * Without unclean elections, a log loses committed records only while it has no leader, and that period has an epoch of
     * its own. The election was therefore clean if {@code nextEpoch} had a leader whose log the current one continues.
     */
    private Verdict judgeSuccessor(int nextEpoch, long startOffset) {
        if (nextEpoch == log.getLeaderEpoch()) {
            return Verdict.STALE;
        }
        LogPosition end = log.findEpochEnd(nextEpoch);
        if (end == null) {
            return Verdict.PENDING;
        }
        boolean hasRecords = end.leaderEpoch() == nextEpoch && end.offset() > startOffset;
        // The log forgets an epoch without records.
        boolean sampledAtStart = startOffset > 0
                && monitor.getObservation(reader.getPartition(), nextEpoch).reachedOffset() == startOffset;
        return hasRecords || sampledAtStart ? Verdict.STALE : Verdict.LOST_TAIL;
    }

    private void schedulePolicyPoll() {
        if (!policyPollScheduled) {
            policyPollScheduled = true;
            reader.schedule(POLICY_POLL_INTERVAL, () -> {
                policyPollScheduled = false;
                onLookupComplete.run();
            });
        }
    }

    private Verdict judgeByLogEnd(long offset) {
        long clampedOffset = log.clampToEnd(offset);
        if (clampedOffset == LocalLog.PENDING) {
            return Verdict.PENDING;
        }
        return clampedOffset == offset ? Verdict.STALE : Verdict.LOST_TAIL;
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
        if (!values.containsKey(epoch) && values.size() == EpochMonitor.MAX_EPOCH_COUNT) {
            values.pollFirstEntry();
        }
        values.put(epoch, value);
    }
}
