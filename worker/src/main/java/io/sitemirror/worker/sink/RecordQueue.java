package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.feed.TombstoneCoverage;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.sink.divergence.Divergence;
import io.sitemirror.worker.sink.divergence.DivergenceResolver;
import io.sitemirror.worker.sink.divergence.HeldRecordScan;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.CatchUpTracker;
import io.sitemirror.worker.sink.status.CaughtUpClock;
import io.sitemirror.worker.sink.status.FlowCounters;
import io.sitemirror.worker.sink.status.OriginEndEstimate;
import io.sitemirror.worker.sink.status.PartitionProblems;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One partition's subscription, and the part of its stream that has been received but not yet appended. */
final class RecordQueue implements FeedListener, CatchUpTracker.Partition, DivergenceResolver.Subscriber {
    private static final long MAX_CURRENT_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private sealed interface Entry {}

    private record Records(RecordBlock block) implements Entry {}

    /** The stream continues at {@code position}. No batch spans this entry. */
    private record Discontinuity(
            OriginPosition position,
            boolean recordsLost,
            @Nullable RecordFingerprint lastRecord) implements Entry {}

    private record HistoryHead(CopyHistories.Event event) implements Entry {}

    /** The ID of the next blocks according to a peer, or {@link HistoryEntry#NO_ID} if their server has sent none. */
    private record StreamHistoryId(long historyId) implements Entry {}

    /**
     * A point at which the origin may lack records that a peer holds.
     *
     * @param position where the copy ends, or null before its first start
     * @param start where the origin continues after a loss or starts a topic, or null
     * @param successor how the origin continues in a new leader epoch, or null
     * @param divergence the origin's report, or null
     */
    record Gap(
            @Nullable OriginPosition position,
            @Nullable OriginPosition start,
            OriginState.@Nullable Successor successor,
            @Nullable Divergence divergence) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>(2);
    private final OriginPartition origin;
    private final PartitionProblems problems;
    private final MissedTombstoneDetector tombstones;
    private final CopyHistories histories;
    private final Supplier<int[]> replicaIds;
    private final Runnable onEntry;
    private final long takeoverNanos;
    private final CaughtUpClock clock;
    private final HeldRecordFilter heldRecords = new HeldRecordFilter();
    private final OriginEndEstimate originEnd = new OriginEndEstimate();
    private @Nullable FeedSubscription subscription;
    private @Nullable Uuid subscribedTopicId;
    /** The position up to which the copy is complete, and at which the entries start. */
    private @Nullable OriginPosition position;

    /** The last record before {@link #position}, if it is known. */
    private @Nullable RecordFingerprint lastCopiedRecord;

    /** The position at which the entries end. */
    private @Nullable OriginPosition receivedPosition;

    /** Follows the entries. There is no subscription until it is resolved. */
    private @Nullable Divergence unresolvedDivergence;

    /** Whether the subscription and the entries are a peer's. */
    private boolean servedByPeer;

    /** Only skipped offsets have started the position's leader epoch, and a peer could compare no record with its own. */
    private boolean epochLacksRecord;

    /** See {@link CopyStart#hasAllTombstones}. */
    private boolean peerHasAllTombstones;

    /** Whether this owner has begun with an empty copy, and has received records only from the origin. */
    private boolean filledByOrigin;

    private boolean originStalled;
    private boolean allOffsetsExpected;
    private boolean startedWithOrigin;
    private int headRecordIndex;
    private long size;

    /** The timestamp of the last appended record or else the first received one, or -1. */
    private long positionTimestampMs = -1;

    RecordQueue(
            OriginPartition origin,
            PartitionProblems problems,
            MissedTombstoneDetector tombstones,
            CopyHistories histories,
            Supplier<int[]> replicaIds,
            long nowNanos,
            Runnable onEntry) {
        this.replicaIds = replicaIds;
        this.histories = histories;
        this.tombstones = tombstones;
        this.origin = origin;
        this.problems = problems;
        this.onEntry = onEntry;
        takeoverNanos = nowNanos;
        clock = new CaughtUpClock(nowNanos);
    }

    @Override
    public @Nullable RecordFingerprint getLastRecord() {
        RecordFingerprint record = findLastRecord();
        OriginPosition end = getPosition();
        // A position that only markers have reached needs a validation too.
        return end != null && (record == null ? end.leaderEpoch() != OriginPosition.UNKNOWN_EPOCH : record.isInferred())
                ? RecordFingerprint.createUnknownBefore(end)
                : record;
    }

    private @Nullable RecordFingerprint findLastRecord() {
        for (Iterator<Entry> iterator = entries.descendingIterator(); iterator.hasNext(); ) {
            Entry entry = iterator.next();
            if (entry instanceof Discontinuity discontinuity) {
                return discontinuity.lastRecord();
            }
            if (entry instanceof Records records && !records.block().records().isEmpty()) {
                RecordBlock block = records.block();
                return RecordFingerprint.of(
                        block.nextPosition().topicId(),
                        block.records().get(block.records().size() - 1));
            }
        }
        return lastCopiedRecord;
    }

    @Override
    public int[] getReplicaIds() {
        return replicaIds.get();
    }

    @Override
    public OriginHistory getHistory() {
        return histories.startSubscription();
    }

    @Override
    public void onHistory(List<HistoryEntry> historyEntries, long headId) {
        addEntry(new HistoryHead(histories.addEntries(historyEntries, headId)));
    }

    @Override
    public void onStart(OriginPosition start) {
        originEnd.restartAt(start.offset());
        addEntry(new Discontinuity(start, false, null));
    }

    @Override
    public void onBlock(RecordBlock received) {
        RecordBlock block =
                receivedPosition == null ? received : tombstones.repairBlock(received, receivedPosition, this);
        if (block == null) {
            unsubscribe();
            onEntry.run();
            return;
        }
        receivedPosition = block.nextPosition();
        if (positionTimestampMs < 0 && !block.records().isEmpty() && !hasCaughtUp()) {
            positionTimestampMs = block.records().get(0).timestamp();
        }
        size += block.size();
        if (histories.receiveBlock() && !servedByPeer) {
            clock.beforeEntryAdded(entries.size());
            entries.add(new StreamHistoryId(HistoryEntry.NO_ID));
        }
        if (servedByPeer) {
            filledByOrigin = false;
            originEnd.raiseKnownOffset(block.endOffset());
        } else {
            originEnd.setKnownOffset(block.endOffset());
        }
        addEntry(new Records(block));
    }

    @Override
    public void onEndOffset(long endOffset, long measuredNanos) {
        originEnd.addReport(endOffset, measuredNanos);
    }

    @Override
    public void onOriginStalled() {
        originStalled = true;
    }

    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        addEntry(new Discontinuity(nextPosition, true, null));
    }

    @Override
    public void onDivergence(long previousOffset, OriginPosition divergence) {
        if (receivedPosition != null && receivedPosition.leaderEpoch() != OriginPosition.UNKNOWN_EPOCH) {
            unresolvedDivergence = new Divergence(receivedPosition, divergence);
            unsubscribe();
            onEntry.run();
        } else {
            if (getLastRecord() != null) {
                // The origin has rejected the last record, such as an adopted one. Only a new subscription compares the
                // one before it.
                unsubscribe();
            }
            resolveDivergence(divergence, null, divergence.offset(), previousOffset);
        }
    }

    @Override
    public void onOtherLastRecord(OtherLastRecord record) {
        unresolvedDivergence = new Divergence(
                Objects.requireNonNull(receivedPosition),
                record.fingerprint().coordinates().getNextPosition(),
                record);
        unsubscribe();
        onEntry.run();
    }

    @Override
    public boolean mayHaveOtherHistory(OriginPosition end, PartitionRecorder recorder) {
        return histories.mayHaveOtherHistory(end, recorder);
    }

    @Override
    public void acceptLastRecord(OtherLastRecord record, boolean verified) {
        if (!verified) {
            problems.reportUnverifiedOffsets(record.firstUnverifiedOffset(), record.getOffset() + 1);
        }
        unresolvedDivergence = null;
        lastCopiedRecord = record.fingerprint();
        onEntry.run();
    }

    @Override
    public void replaceLeaderEpoch(OriginPosition newPosition, @Nullable RecordFingerprint lastCommonRecord) {
        unresolvedDivergence = null;
        position = newPosition;
        lastCopiedRecord =
                lastCommonRecord != null ? lastCommonRecord : RecordFingerprint.createUnknownBefore(newPosition);
        onEntry.run();
    }

    @Override
    public void resolveDivergence(
            OriginPosition resumePosition,
            @Nullable RecordFingerprint lastCommonRecord,
            long firstLostOffset,
            long lostEndOffset) {
        unresolvedDivergence = null;
        if (firstLostOffset < lostEndOffset) {
            problems.reportDivergence(firstLostOffset, lostEndOffset);
        }
        originEnd.restartAt(resumePosition.offset());
        addEntry(new Discontinuity(
                resumePosition,
                false,
                lastCommonRecord != null ? lastCommonRecord : RecordFingerprint.createUnknownBefore(resumePosition)));
    }

    @Nullable
    Divergence getUnresolvedDivergence() {
        return unresolvedDivergence;
    }

    /** Returns the position after the entries. */
    @Nullable
    OriginPosition getPosition() {
        return entries.isEmpty() ? position : receivedPosition;
    }

    OriginPartition getOrigin() {
        return origin;
    }

    /** Subscribes unless there is a subscription, or entries of the previous one remain. */
    void subscribe(OriginFeed feed, Uuid topicId, StartPosition start, boolean expectsAllOffsets) {
        if (subscription != null || !entries.isEmpty()) {
            return;
        }
        subscribedTopicId = topicId;
        servedByPeer = false;
        filledByOrigin |= position == null;
        allOffsetsExpected = expectsAllOffsets || position != null;
        receivedPosition = position;
        unresolvedDivergence = null;
        subscription = position != null && position.topicId().equals(topicId)
                ? feed.resume(origin, position, this)
                : feed.start(origin, topicId, position == null ? start : StartPosition.EARLIEST, this);
        clock.onSubscribed(subscription);
    }

    /**
     * Drops the origin's entries, and continues with a peer's stream.
     *
     * @param topicId the origin's current topic ID, which differs from that of {@code start} while a former topic is finished
     */
    void continueFromPeer(FeedSubscription peerSubscription, Uuid topicId, CopyStart start) {
        clear();
        subscription = peerSubscription;
        subscribedTopicId = topicId;
        servedByPeer = true;
        peerHasAllTombstones = start.hasAllTombstones();
        receivedPosition = position;
        clock.onSubscribed(peerSubscription);
        OriginPosition restart = start.restart();
        boolean diverges =
                restart != null && position != null && restart.topicId().equals(position.topicId());
        heldRecords.startPeerStream(diverges ? restart : null);
        if (restart != null && diverges) {
            receivedPosition = restart;
            originEnd.restartAt(restart.offset());
        } else if (restart != null) {
            onStart(restart);
        }
    }

    /**
     * Adds what a peer knows about the histories of its next records.
     *
     * @param lossEnd the end of the deleted offsets that precede those records, or null
     */
    void addPeerHistory(OriginHistory history, long segmentHistoryId, @Nullable OriginPosition lossEnd) {
        histories.addPeerEntries(history);
        addEntry(new StreamHistoryId(segmentHistoryId));
        if (lossEnd != null && isSubscribedToPeer()) {
            addEntry(new Discontinuity(lossEnd, true, null));
        }
    }

    HeldRecordFilter getHeldRecords() {
        return heldRecords;
    }

    OriginHistory getKnownHistory() {
        return histories.getHistory();
    }

    /** See {@link MissedTombstoneDetector#mayMissTombstones}. */
    boolean mayMissTombstones() {
        return tombstones.mayMissTombstones(this);
    }

    TombstoneCoverage findNeededTombstones() {
        return tombstones.findNeededTombstones(this);
    }

    boolean isFilledByOrigin() {
        return filledByOrigin;
    }

    boolean hasPeerAllTombstones() {
        return isSubscribedToPeer() && peerHasAllTombstones;
    }

    /** Returns whether the origin has accepted the position of the subscription on its current connection. */
    boolean isAcceptedByOrigin(long nowNanos) {
        return subscription != null
                && !servedByPeer
                && (position == null || position.topicId().equals(subscribedTopicId))
                && (histories.hasReceivedBlock() || hasReceivedAllWithin(MAX_CURRENT_AGE_NANOS, nowNanos));
    }

    /** Returns whether this owner has copied a partition from its start that appeared while its origin was mirrored. */
    boolean hasStartedWithOrigin() {
        return startedWithOrigin;
    }

    /** Returns whether the subscription or the remaining entries are a peer's. */
    boolean isServedByPeer() {
        return servedByPeer && (subscription != null || !entries.isEmpty());
    }

    boolean isSubscribedToPeer() {
        return subscription != null && servedByPeer;
    }

    /** Returns whether the origin has reported a stall since the last call. */
    boolean takeOriginStall() {
        boolean stalled = originStalled;
        originStalled = false;
        return stalled;
    }

    /** Returns the position after the blocks that precede the next divergence or loss, or null if there are none. */
    @Nullable
    OriginPosition findQueuedEnd() {
        OriginPosition end = null;
        for (Entry entry : entries) {
            if (entry instanceof Discontinuity next
                    && (next.position().offset() > 0
                            || (position != null
                                    && next.position().topicId().equals((end == null ? position : end).topicId())))) {
                break;
            }
            end = entry instanceof Records records ? records.block().nextPosition() : end;
        }
        return end;
    }

    /** Returns the position up to which the copy is complete. */
    @Nullable
    OriginPosition getCopiedPosition() {
        return position;
    }

    boolean isSubscribedTo(Uuid topicId) {
        return subscription != null && topicId.equals(subscribedTopicId);
    }

    /** See {@link FeedSubscription#reportBlocked}. */
    void reportBlocked() {
        if (subscription != null) {
            subscription.reportBlocked();
        }
    }

    /** Ends the subscription and keeps the entries. */
    void unsubscribe() {
        if (subscription != null) {
            clock.beforeUnsubscribe();
            subscription.cancel();
            subscription = null;
        }
    }

    /** Ends the subscription and drops the entries. */
    void clear() {
        retainRecords(0);
        headRecordIndex = 0;
        heldRecords.setChecksNextRecord(true);
        heldRecords.discardRestart(false);
    }

    /** Ends the subscription and drops the entries that follow the first {@code recordCount} records. */
    void retainRecords(int recordCount) {
        unsubscribe();
        clock.beforeEntriesDropped(entries.size());
        unresolvedDivergence = null;
        List<Entry> candidates = List.copyOf(entries);
        entries.clear();
        size = 0;
        for (int missingCount = recordCount == 0 ? 0 : headRecordIndex + recordCount; missingCount > 0; ) {
            Records records = (Records) candidates.get(entries.size());
            entries.add(records);
            size += records.block().size();
            missingCount -= records.block().records().size();
        }
    }

    /** Continues at {@code resumePosition}, and returns whether the position changed, which clears the queue. */
    boolean seekTo(@Nullable OriginPosition resumePosition, @Nullable RecordFingerprint lastRecord) {
        if (Objects.equals(position, resumePosition)) {
            return false;
        }
        clear();
        heldRecords.clear();
        filledByOrigin = false;
        position = resumePosition;
        lastCopiedRecord = position == null ? null : RecordFingerprint.selectForPosition(position, lastRecord);
        return true;
    }

    /** Lets the origin name its last record before a start position up to {@code adoptedEnd}, which a restore can replace. */
    void requireValidation(OriginPosition adoptedEnd) {
        if (lastCopiedRecord == null
                && position != null
                && position.topicId().equals(adoptedEnd.topicId())
                && position.offset() <= adoptedEnd.offset()) {
            lastCopiedRecord = RecordFingerprint.createUnknownBefore(position);
        }
    }

    /**
     * Records and removes the leading entries that have no records left, and returns whether records follow. It stops at
     * a gap that {@code mayPass} refuses, and at records that {@link #needsHeldRecordScan}.
     */
    boolean advanceToRecords(PartitionRecorder recorder, boolean hasSeveralPeers, Predicate<Gap> mayPass) {
        for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
            if (needsHeldRecordScan(recorder)) {
                return false;
            }
            if (mayPrecedeHeldRecords(entry)) {
                removeHead();
                continue;
            }
            passHeldRecords(recorder);
            Gap gap = !servedByPeer || (hasSeveralPeers && entry instanceof Records) ? findGapBefore(entry) : null;
            if (gap != null && !mayPass.test(gap)) {
                return false;
            }
            if (entry instanceof Records records) {
                histories.prepareBlock(servedByPeer, position, recorder);
                if (headRecordIndex < records.block().records().size()) {
                    return true;
                }
                epochLacksRecord |= position != null
                        && position.leaderEpoch()
                                != records.block().nextPosition().leaderEpoch();
                position = records.block().nextPosition();
                recorder.recordProgress(position);
            } else if (entry instanceof HistoryHead head) {
                Divergence divergence = histories.applyEvent(head.event(), position, recorder);
                if (divergence != null) {
                    clear();
                    unresolvedDivergence = divergence;
                    return false;
                }
            } else if (entry instanceof StreamHistoryId streamId) {
                histories.applyStreamId(streamId.historyId(), Objects.requireNonNull(position), recorder);
            } else if (entry instanceof Discontinuity discontinuity) {
                OriginPosition start = discontinuity.position();
                if (position != null && !position.topicId().equals(start.topicId())) {
                    problems.reportOriginRecreated(position, start);
                    if (resumeFormerTopic(start.topicId(), recorder)) {
                        return false;
                    }
                    if (start.offset() > 0) {
                        problems.reportOffsetsDeleted(0, start.offset());
                    }
                } else if (position != null && discontinuity.recordsLost()) {
                    problems.reportOffsetsDeleted(position.offset(), start.offset());
                } else if (position == null && allOffsetsExpected && start.offset() > 0) {
                    problems.reportOffsetsDeleted(0, start.offset());
                }
                startedWithOrigin |= position == null && allOffsetsExpected && start.offset() == 0;
                position = start;
                lastCopiedRecord = discontinuity.lastRecord();
                heldRecords.setChecksNextRecord(true);
                if (discontinuity.recordsLost()) {
                    recorder.recordLoss(position);
                } else {
                    recorder.recordStart(position);
                    histories.startSegment(servedByPeer, position, recorder);
                }
            }
            removeHead();
        }
        if (subscription == null) {
            heldRecords.discardRestart(true);
            passHeldRecords(recorder);
        }
        return false;
    }

    /** Returns whether the queue starts with records that an earlier segment of the copy may hold. */
    boolean needsHeldRecordScan(PartitionRecorder recorder) {
        return entries.peek() instanceof Records head
                && !heldRecords
                        .findSegments(recorder, head.block(), headRecordIndex)
                        .isEmpty();
    }

    /** Returns a scan that drops the held records of the first block, and then runs {@code onFinished}. */
    HeldRecordScan createHeldRecordScan(SearchScope scope, Runnable onFinished) {
        Records head = (Records) entries.element();
        List<Integer> segmentIndexes = heldRecords.findSegments(scope.recorder(), head.block(), headRecordIndex);
        return new HeldRecordScan(scope, segmentIndexes, head.block(), headRecordIndex, heldEndIndex -> {
            if (head.equals(entries.peek())) {
                heldRecords.addRecords(head.block(), headRecordIndex, heldEndIndex);
                headRecordIndex = heldEndIndex;
            }
            onFinished.run();
        });
    }

    /** Returns whether {@code entry} has no record, and takes effect only in {@link #passHeldRecords}. */
    private boolean mayPrecedeHeldRecords(Entry entry) {
        HeldRecordFilter.Restart restart = heldRecords.getRestart();
        if (entry instanceof Records records) {
            RecordBlock block = records.block();
            return headRecordIndex == block.records().size()
                    && (restart != null
                            || (heldRecords.getLastRecord() != null
                                    && block.nextPosition().offset() < block.endOffset()));
        }
        if (restart != null && entry instanceof StreamHistoryId id) {
            heldRecords.setRestart(new HeldRecordFilter.Restart(restart.position(), id.historyId(), restart.lossEnd()));
        } else if (restart != null && entry instanceof Discontinuity loss) {
            heldRecords.setRestart(
                    new HeldRecordFilter.Restart(restart.position(), restart.historyId(), loss.position()));
        }
        return restart != null;
    }

    /** Starts a segment after the held records, or at a peer's restart. */
    private void passHeldRecords(PartitionRecorder recorder) {
        HeldRecordFilter.Restart restart = heldRecords.getRestart();
        RecordFingerprint lastHeld = heldRecords.getLastRecord();
        if (restart == null && lastHeld == null) {
            return;
        }
        heldRecords.clear();
        OriginPosition previous = Objects.requireNonNull(position);
        OriginPosition start = lastHeld == null
                ? Objects.requireNonNull(restart).position()
                : lastHeld.coordinates().getNextPosition();
        long historyId = restart == null ? recorder.getHistoryId() : restart.historyId();
        if (restart != null && start.offset() < previous.offset()) {
            problems.reportDivergence(start.offset(), previous.offset());
        }
        position = start;
        lastCopiedRecord = lastHeld == null ? RecordFingerprint.createUnknownBefore(start) : lastHeld;
        recorder.recordStart(start);
        histories.applyStreamId(historyId, start, recorder);
        OriginPosition lossEnd = restart == null || lastHeld != null ? null : restart.lossEnd();
        if (lossEnd != null) {
            problems.reportOffsetsDeleted(start.offset(), lossEnd.offset());
            position = lossEnd;
            lastCopiedRecord = null;
            recorder.recordLoss(lossEnd);
        }
    }

    /** Selects the leading records, which stay queued until {@link #acknowledgeRecords}. */
    RecordSelection selectRecords(int maxSize, boolean compacted, byte @Nullable [] encodedGaps) {
        RecordSelection exact = selectRecords(maxSize, RecordSelection.Merging.NONE, encodedGaps);
        if (!exact.endsAtBoundary()) {
            return exact;
        }
        RecordSelection merged = selectRecords(
                maxSize,
                compacted ? RecordSelection.Merging.CODECS : RecordSelection.Merging.CODECS_AND_NEGATIVE_TIMESTAMPS,
                encodedGaps);
        return merged.justifiesMerging() ? merged : exact;
    }

    private RecordSelection selectRecords(int maxSize, RecordSelection.Merging merging, byte @Nullable [] encodedGaps) {
        RecordSelection selection = new RecordSelection(maxSize, merging, encodedGaps);
        int firstIndex = headRecordIndex;
        for (Entry entry : entries) {
            if (!(entry instanceof Records records && selection.addRecords(records.block(), firstIndex))) {
                break;
            }
            firstIndex = 0;
        }
        return selection;
    }

    /** Records and removes {@code recordCount} leading records, which the copy holds from {@code baseOffset} on, and returns the last. */
    RecordFingerprint acknowledgeRecords(
            int recordCount, long baseOffset, PartitionRecorder recorder, FlowCounters counters) {
        heldRecords.setChecksNextRecord(false);
        epochLacksRecord = false;
        int acknowledgedCount = 0;
        while (acknowledgedCount < recordCount) {
            RecordBlock block = ((Records) entries.element()).block();
            if (headRecordIndex == block.records().size()) {
                removeHead();
                continue;
            }
            PackedRecords records = block.records();
            int index = headRecordIndex++;
            recorder.recordAppend(
                    baseOffset + acknowledgedCount++, records.getLeaderEpoch(index), records.getOffset(index));
            counters.addRecord(records.getDataSize(index));
            if (acknowledgedCount == recordCount) {
                OriginRecord lastRecord = records.get(index);
                positionTimestampMs = lastRecord.timestamp();
                lastCopiedRecord = RecordFingerprint.of(block.nextPosition().topicId(), lastRecord);
                position = lastCopiedRecord.coordinates().getNextPosition();
            }
        }
        return Objects.requireNonNull(lastCopiedRecord);
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the flow-control size of the entries in bytes. */
    long getSize() {
        return size;
    }

    /** Returns the origin offset of the next record to append, or -1 if it is unknown. */
    long getNextOffset() {
        if (entries.peek() instanceof Records records
                && headRecordIndex < records.block().records().size()) {
            return records.block().records().getOffset(headRecordIndex);
        }
        return position == null ? -1 : position.offset();
    }

    /** Estimates the age of the next record to append by timestamps. Returns 0 if none is known. */
    long getRecordAgeMs(long nowMs) {
        return positionTimestampMs < 0 ? 0 : Math.max(0, nowMs - positionTimestampMs);
    }

    long getBacklogRecords(long nowNanos) {
        return position == null
                ? 0
                : Math.max(0, originEnd.estimateOffset(clock.getReceivedAllNanos(), nowNanos) - position.offset());
    }

    /** Returns the latest time at which all that was readable at the origin had been received, or else that of the takeover. */
    long getReceivedAllNanos() {
        return clock.getReceivedAllNanos();
    }

    boolean hasReceivedAllWithin(long maxAgeNanos, long nowNanos) {
        long receivedAllNanos = clock.getReceivedAllNanos();
        return receivedAllNanos > takeoverNanos && nowNanos - receivedAllNanos <= maxAgeNanos;
    }

    /** Returns the latest time at which the origin's end was known, or {@link Long#MIN_VALUE}. */
    long getOriginEndKnownNanos() {
        long receivedAllNanos = clock.getReceivedAllNanos();
        return Math.max(
                originEnd.getReportedNanos(), receivedAllNanos > takeoverNanos ? receivedAllNanos : Long.MIN_VALUE);
    }

    /** Returns the latest time for which everything then readable at the origin is known to have been appended. */
    @Override
    public long getCaughtUpNanos() {
        return clock.getCaughtUpNanos(entries.size());
    }

    @Override
    public boolean hasCaughtUp() {
        return getCaughtUpNanos() > takeoverNanos;
    }

    @Override
    public long getCopiedOffset() {
        return position == null ? -1 : position.offset();
    }

    /** A lost tail that starts after the copy's end shows only as the start of a leader epoch. */
    private @Nullable Gap findGapBefore(Entry head) {
        if (head instanceof Discontinuity discontinuity) {
            OriginPosition start = discontinuity.position();
            boolean isDivergence = !discontinuity.recordsLost()
                    && position != null
                    && position.topicId().equals(start.topicId());
            return isDivergence ? null : new Gap(position, start, null, null);
        }
        if (!(head instanceof Records records)) {
            return null;
        }
        RecordBlock block = records.block();
        boolean hasRecord = headRecordIndex < block.records().size();
        int leaderEpoch = hasRecord
                ? block.records().getLeaderEpoch(headRecordIndex)
                : block.nextPosition().leaderEpoch();
        if (position == null || (leaderEpoch == position.leaderEpoch() && !(hasRecord && epochLacksRecord))) {
            return null;
        }
        if (servedByPeer) {
            // The stream may itself be a lost tail, so only the records of earlier leader epochs may precede this one.
            long nextOffset = hasRecord
                    ? block.records().getOffset(headRecordIndex)
                    : block.nextPosition().offset();
            return nextOffset == 0
                    ? null
                    : new Gap(position, null, new OriginState.Successor(leaderEpoch, nextOffset - 1, null), null);
        }
        RecordFingerprint record = hasRecord
                ? RecordFingerprint.of(position.topicId(), block.records().get(headRecordIndex))
                : null;
        long offset = record == null
                ? Math.max(0, block.nextPosition().offset() - 1)
                : record.coordinates().offset();
        return new Gap(position, null, new OriginState.Successor(leaderEpoch, offset, record), null);
    }

    /**
     * Returns whether {@code topicId} was copied before, as when a restore undoes a recreation. If so, clears the queue
     * and continues where that topic ended. The next subscription validates that position like any other.
     */
    private boolean resumeFormerTopic(Uuid topicId, PartitionRecorder recorder) {
        PartitionRecorder.SegmentEnd end = recorder.findSegmentEnd(topicId, Long.MAX_VALUE);
        if (end == null) {
            return false;
        }
        long historyId = HistoryEntry.NO_ID;
        if (recorder.getMap() instanceof OffsetMap map) {
            for (Segment segment : map.segments()) {
                historyId = segment.start().topicId().equals(topicId) ? segment.historyId() : historyId;
            }
        }
        clear();
        position = end.position();
        lastCopiedRecord = RecordFingerprint.createUnknownBefore(position);
        recorder.recordStart(position);
        recorder.recordHistoryId(historyId);
        return true;
    }

    private void addEntry(Entry entry) {
        clock.beforeEntryAdded(entries.size());
        if (entry instanceof Discontinuity discontinuity) {
            receivedPosition = discontinuity.position();
        }
        entries.add(entry);
        onEntry.run();
    }

    private void removeHead() {
        clock.beforeHeadRemoved(entries.size());
        headRecordIndex = 0;
        if (entries.remove() instanceof Records records) {
            size -= records.block().size();
            if (subscription != null) {
                subscription.releaseCredit(records.block().size());
            }
        }
    }
}
