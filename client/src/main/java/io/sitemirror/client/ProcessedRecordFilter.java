package io.sitemirror.client;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which fetched records a group has already processed. Not thread-safe.
 *
 * <p>An interceptor sees neither seeks nor assignments, so the decision is made whenever a partition's offsets do not
 * continue. Dropping starts only if the consumer resumes at its group's commit, and that commit is the clamped position
 * or a consumer's progress from it. Any other start below the unclamped position is a rewind. A rewind is stored before
 * its first record is delivered, so that the partition's next consumer does not resume dropping.
 *
 * <p>Workers cannot see an {@code assign()} consumer in a partition that it has not committed. They advance the commit
 * past its fetch position, and delete the clamped position after the exact translation. The records below such a commit
 * are still dropped, because a restart would pass them too.
 *
 * <p>Copied records are in origin order. A header that is not was forwarded by an application, and ends the dropping.
 */
final class ProcessedRecordFilter implements AutoCloseable {
    static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    static final Duration FAILURE_BACKOFF = Duration.ofSeconds(60);

    /** The offsets before the first dropped record in which the last copied one is searched. */
    private static final int LOOKBACK_OFFSET_COUNT = 200;

    private static final Comparator<OriginHeader> ORIGIN_ORDER =
            Comparator.comparingInt(OriginHeader::leaderEpoch).thenComparingLong(OriginHeader::offset);
    private static final Logger LOG = LoggerFactory.getLogger(ProcessedRecordFilter.class);

    private static final class PartitionState {
        long nextOffset = -1;
        boolean dropping;
        long replayCheckDeadlineNanos;

        /** While dropping, the group's position at the other site. */
        @Nullable
        OriginPosition unclamped;

        /** While dropping, the commit at which that ends because no clamped position confirms it. */
        long dropEndOffset = Long.MAX_VALUE;

        /** While dropping, whether the application has yet to get an offset with which it can replace the workers' commit. */
        boolean mayBeBehindTranslation;

        /** While dropping, the highest header of the position's topic before {@link #nextOffset}. */
        @Nullable
        OriginHeader lastHeader;
        /** A failure prevented the evaluation of a jump, which therefore counts as a rewind. */
        boolean rewindPending;

        /** This filter has stored a replay without an end, which would also apply to later moves. */
        boolean replayEndUnknown;
    }

    private final Map<TopicPartition, PartitionState> partitions = new HashMap<>();
    private final GroupState group;
    private final LongSupplier nanoClock;
    private final Duration storeTimeout;
    private Map<TopicPartition, ClampedPosition> clampedPositions = Map.of();
    private long refreshDeadlineNanos;
    private long retryDeadlineNanos;

    /** {@code storeTimeout} bounds the time for which the records after a rewind wait until it is stored. */
    ProcessedRecordFilter(GroupState group, LongSupplier nanoClock, Duration storeTimeout) {
        this.storeTimeout = storeTimeout;
        this.group = group;
        this.nanoClock = nanoClock;
        refreshDeadlineNanos = nanoClock.getAsLong();
        retryDeadlineNanos = refreshDeadlineNanos;
    }

    /** Returns the length of the prefix of {@code records} that must not be delivered. */
    int countProcessedRecords(TopicPartition partition, List<? extends ConsumerRecord<?, ?>> records) {
        if (records.isEmpty()) {
            return 0;
        }
        PartitionState state = partitions.computeIfAbsent(partition, key -> new PartitionState());
        ConsumerRecord<?, ?> first = records.get(0);
        boolean jumped = first.offset() != state.nextOffset;
        boolean backingOff = isBackingOff();
        if ((jumped || state.dropping || state.rewindPending || state.replayEndUnknown)
                && !tryUpdateState(partition, state, first)) {
            state.dropping = false;
            state.rewindPending |= jumped
                    && findHeader(first).isPresent()
                    && !storePossibleRewind(partition, state, first.offset(), backingOff);
        }
        state.nextOffset = records.get(records.size() - 1).offset() + 1;
        OriginPosition unclamped = state.dropping ? state.unclamped : null;
        int count = 0;
        while (unclamped != null && count < records.size() && tryDropRecord(state, records.get(count), unclamped)) {
            count++;
        }
        state.dropping = count == records.size();
        return count;
    }

    /** Returns whether all fetched records were dropped, and a commit after them would rewind the workers' translation. */
    boolean isBehindTranslation(TopicPartition partition) {
        PartitionState state = partitions.get(partition);
        if (state == null || !state.dropping || !state.mayBeBehindTranslation) {
            return false;
        }
        try {
            state.mayBeBehindTranslation = findCommitWithoutEpoch(partition) > state.nextOffset;
        } catch (KafkaException e) {
            LOG.debug("Cannot read the commit of {}", partition, e);
        }
        return state.mayBeBehindTranslation;
    }

    @Override
    public void close() {
        group.close();
    }

    private boolean isBackingOff() {
        return nanoClock.getAsLong() - retryDeadlineNanos < 0;
    }

    private boolean tryUpdateState(TopicPartition partition, PartitionState state, ConsumerRecord<?, ?> first) {
        if (isBackingOff()) {
            return false;
        }
        try {
            if (state.replayEndUnknown) {
                clampedPositions = group.readClampedPositions();
                ClampedPosition position = clampedPositions.get(partition);
                group.writeReplayEnd(
                        partition, position == null ? 0 : position.unclamped().offset());
                state.replayEndUnknown = false;
            }
            Optional<OriginHeader> header = findHeader(first);
            state.dropping = header.isPresent()
                    && shouldDrop(partition, state, first, header.get().offset());
            state.rewindPending = false;
            return true;
        } catch (KafkaException | IllegalArgumentException e) {
            LOG.warn(
                    "Cannot access the group's state for {}; records processed at another site may repeat",
                    partition,
                    e);
            retryDeadlineNanos = nanoClock.getAsLong() + FAILURE_BACKOFF.toNanos();
            return false;
        }
    }

    /** Stores a jump that could not be evaluated as a rewind, and returns false if that failed. Delivering first would let the consumer commit part of a replay and exit, after which its successor would drop the remainder. */
    private boolean storePossibleRewind(
            TopicPartition partition, PartitionState state, long recordOffset, boolean mayRefresh) {
        long deadlineNanos = nanoClock.getAsLong() + storeTimeout.toNanos();
        while (true) {
            try {
                if (!continuesWithoutSeek(partition, state, recordOffset)) {
                    storeReplayEnd(partition, state, mayRefresh);
                }
                return true;
            } catch (KafkaException e) {
                if (!(e instanceof TimeoutException) || nanoClock.getAsLong() - deadlineNanos >= 0) {
                    LOG.warn("Cannot store a possible seek to offset {} of {}", recordOffset, partition, e);
                    return false;
                }
            }
        }
    }

    /** A replay without a clamped position needs no entry. If the positions are unreadable, the entry has no end yet. */
    private void storeReplayEnd(TopicPartition partition, PartitionState state, boolean mayRefresh) {
        boolean unknown = !clampedPositions.containsKey(partition) && !(mayRefresh && tryRefreshPositions());
        ClampedPosition position = clampedPositions.get(partition);
        if (unknown || position != null) {
            group.writeReplayEnd(
                    partition,
                    position == null ? Long.MAX_VALUE : position.unclamped().offset());
            state.replayEndUnknown = unknown;
        }
    }

    private boolean tryRefreshPositions() {
        try {
            clampedPositions = group.readClampedPositions();
            return true;
        } catch (KafkaException | IllegalArgumentException e) {
            LOG.debug("Cannot read the clamped positions", e);
            return false;
        }
    }

    private boolean continuesWithoutSeek(TopicPartition partition, PartitionState state, long recordOffset) {
        return recordOffset > state.nextOffset
                && ((state.nextOffset >= 0 && isNextRecord(partition, state.nextOffset, recordOffset))
                        || group.readCommit(partition)
                                .filter(commit -> isNextRecord(partition, commit.offset(), recordOffset))
                                .isPresent());
    }

    /** Another consumer may have owned the partition in between, rewound it and returned to the same offset. */
    private boolean isReplayStored(TopicPartition partition, PartitionState state, long originOffset) {
        if (nanoClock.getAsLong() - state.replayCheckDeadlineNanos < 0) {
            return false;
        }
        state.replayCheckDeadlineNanos = nanoClock.getAsLong() + REFRESH_INTERVAL.toNanos();
        return originOffset < group.readReplayEnd(partition);
    }

    private boolean shouldDrop(
            TopicPartition partition, PartitionState state, ConsumerRecord<?, ?> first, long originOffset) {
        boolean jumped = first.offset() != state.nextOffset;
        if (nanoClock.getAsLong() - refreshDeadlineNanos >= 0 || (jumped && clampedPositions.containsKey(partition))) {
            clampedPositions = group.readClampedPositions();
            refreshDeadlineNanos = nanoClock.getAsLong() + REFRESH_INTERVAL.toNanos();
        }
        boolean rewound = state.rewindPending || first.offset() < state.nextOffset;
        if (!state.dropping) {
            state.dropEndOffset = Long.MAX_VALUE;
        }
        ClampedPosition position = clampedPositions.get(partition);
        if (position == null && !rewound) {
            position = findOvertakingPosition(partition, state, first.offset());
        }
        if (position == null) {
            return false;
        }
        state.unclamped = position.unclamped();
        if (!rewound && state.dropping && isNextRecord(partition, state.nextOffset, first.offset())) {
            return !isReplayStored(partition, state, originOffset);
        }
        if (!rewound && resumesAtCommit(partition, state, position, first.offset())) {
            state.replayCheckDeadlineNanos = nanoClock.getAsLong() + REFRESH_INTERVAL.toNanos();
            long replayEnd = group.readReplayEnd(partition);
            // Without permission for this write, earlier consumers could not have stored their rewinds either.
            group.writeReplayEnd(partition, replayEnd);
            state.lastHeader = originOffset < replayEnd ? null : findLastHeader(partition, position, first.offset());
            return originOffset >= replayEnd;
        }
        group.writeReplayEnd(partition, position.unclamped().offset());
        return false;
    }

    /** Returns a deleted position whose translation is beyond {@code recordOffset}, and ends the dropping at that translation. */
    private @Nullable ClampedPosition findOvertakingPosition(
            TopicPartition partition, PartitionState state, long recordOffset) {
        ClampedPosition deleted = group.findDeletedPosition(partition).orElse(null);
        if (deleted == null || !(state.dropping || state.nextOffset < 0)) {
            return null;
        }
        state.dropEndOffset = findCommitWithoutEpoch(partition);
        return state.dropEndOffset >= deleted.committedOffset() && state.dropEndOffset > recordOffset ? deleted : null;
    }

    /** Returns the committed offset if a worker or a reset may have written it, otherwise -1. */
    private long findCommitWithoutEpoch(TopicPartition partition) {
        return group.readCommit(partition)
                .filter(commit -> commit.leaderEpoch().isEmpty())
                .map(OffsetAndMetadata::offset)
                .orElse(-1L);
    }

    private boolean resumesAtCommit(
            TopicPartition partition, PartitionState state, ClampedPosition position, long recordOffset) {
        OffsetAndMetadata commit = group.readCommit(partition).orElse(null);
        if (commit == null) {
            return false;
        }
        state.mayBeBehindTranslation = commit.leaderEpoch().isEmpty();
        boolean continuesClampedPosition = switch (position.getValidity(commit.offset())) {
            case VALID -> true;
            // A consumer's fetch position has a leader epoch; the target of an offset reset has none.
            case UNCONFIRMED -> commit.leaderEpoch().isPresent() || isConfirmedAfterRefresh(partition, commit.offset());
            case SUPERSEDED -> false;
        };
        // At the log's first record, resuming cannot be distinguished from seekToBeginning.
        return ((continuesClampedPosition && isNextRecord(partition, commit.offset(), recordOffset))
                        || (state.nextOffset < 0
                                && commit.leaderEpoch().isEmpty()
                                && resumesAtReplacedOffset(partition, state, position, commit.offset(), recordOffset)))
                && !isNextRecord(partition, 0, recordOffset);
    }

    /** Workers cannot see an {@code assign()} consumer before its first commit, and advance the offset that it has fetched. */
    private boolean resumesAtReplacedOffset(
            TopicPartition partition,
            PartitionState state,
            ClampedPosition position,
            long committedOffset,
            long recordOffset) {
        NavigableSet<Long> offsets = new TreeSet<>(group.getReplacedOffsets(partition));
        offsets.add(position.committedOffset());
        ClampedPosition current = clampedPositions.get(partition);
        if (current == null || committedOffset > current.committedOffset()) {
            if (committedOffset <= recordOffset) {
                return false;
            }
            state.dropEndOffset = committedOffset;
        } else if (committedOffset != current.committedOffset() && !offsets.contains(committedOffset)) {
            // A worker stores a clamped position before it commits it, so only a replaced offset can still be
            // committed.
            return false;
        }
        Long offset = offsets.floor(Math.min(recordOffset, committedOffset));
        return offset != null && isNextRecord(partition, offset, recordOffset);
    }

    /** A worker may have advanced the clamped position between the reads of the position and of the commit. */
    private boolean isConfirmedAfterRefresh(TopicPartition partition, long committedOffset) {
        clampedPositions = group.readClampedPositions();
        ClampedPosition position = clampedPositions.get(partition);
        return position != null && position.committedOffset() == committedOffset;
    }

    /** Returns whether only markers and compaction gaps lie between {@code offset} and the record. */
    private boolean isNextRecord(TopicPartition partition, long offset, long recordOffset) {
        return offset == recordOffset
                || (offset < recordOffset && group.findRecordOffset(partition, offset) >= recordOffset);
    }

    private @Nullable OriginHeader findLastHeader(TopicPartition partition, ClampedPosition position, long endOffset) {
        return group.readHeaders(partition, Math.max(0, endOffset - LOOKBACK_OFFSET_COUNT), endOffset).stream()
                .filter(header -> header.topicId().equals(position.unclamped().topicId()))
                .max(ORIGIN_ORDER)
                .orElse(null);
    }

    private static boolean tryDropRecord(PartitionState state, ConsumerRecord<?, ?> record, OriginPosition unclamped) {
        OriginHeader header = findHeader(record).orElse(null);
        if (header == null
                || record.offset() >= state.dropEndOffset
                || !header.isBefore(unclamped)
                || (state.lastHeader != null && ORIGIN_ORDER.compare(header, state.lastHeader) <= 0)) {
            return false;
        }
        state.lastHeader = header;
        return true;
    }

    private static Optional<OriginHeader> findHeader(ConsumerRecord<?, ?> record) {
        // Deserializers and earlier interceptors may have appended headers.
        return Optional.ofNullable(record.headers().lastHeader(OriginHeader.KEY))
                .flatMap(header -> OriginHeader.find(new Header[] {header}));
    }
}
