package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Extends an {@link OffsetMap} with a copy's events, which come from its sink or from its headers, in log order. */
public final class OffsetMapBuilder {
    private RangeAccumulator ranges;
    private List<RetentionLoss> losses;
    private List<Segment> segments;
    private List<Long> sinkProducerIds;
    private long segmentCount;
    private long completeFromOffset;
    private int localLeaderEpoch;
    private long copyEndOffset;
    private int originEndLeaderEpoch;
    private long originEndOffset;
    private boolean endsWithLoss;
    private @Nullable LastRecord lastRecord;

    /** Continues {@code map}, which describes the local log as of {@code localLeaderEpoch}. */
    public OffsetMapBuilder(OffsetMap map, int localLeaderEpoch) {
        SyncProgress progress = map.progress();
        this.losses = map.losses();
        this.ranges = new RangeAccumulator(progress.ranges(), map.getRecordsEndOffset(), OffsetMap.MAX_RANGE_COUNT);
        this.segments = map.segments();
        this.completeFromOffset = map.completeFromOffset();
        this.sinkProducerIds = map.sinkProducerIds();
        this.segmentCount = progress.version().segmentCount();
        this.localLeaderEpoch = localLeaderEpoch;
        this.copyEndOffset = progress.copyEndOffset();
        this.originEndLeaderEpoch = progress.originEnd().leaderEpoch();
        this.originEndOffset = progress.originEnd().offset();
        this.endsWithLoss = progress.endsWithLoss();
        if (progress.lastRecord() != null) {
            addSinkProducer(progress.lastRecord().producerId());
        }
    }

    /** Returns the position up to which the copy is complete, or null if the stream has not started. */
    @Nullable
    public OriginPosition getOriginEnd() {
        return segments.isEmpty()
                ? null
                : new OriginPosition(getOriginTopicId(), originEndLeaderEpoch, originEndOffset);
    }

    public long getStreamStartOffset() {
        return segmentCount > segments.size()
                ? 0
                : segments.stream()
                        .map(Segment::start)
                        .filter(start -> start.topicId().equals(getOriginTopicId()))
                        .mapToLong(OriginPosition::offset)
                        .min()
                        .orElse(0);
    }

    public List<Long> getSegmentStartOffsets() {
        return segments.stream().map(Segment::copyOffset).toList();
    }

    public void startSegment(OriginPosition start) {
        addSegment(new Segment(copyEndOffset, start, new LogPosition(originEndLeaderEpoch, originEndOffset)));
        ranges.closeRange();
        originEndLeaderEpoch = start.leaderEpoch();
        originEndOffset = start.offset();
    }

    /** Returns the history ID of the last segment, or {@link HistoryEntry#NO_ID}. */
    public long getHistoryId() {
        return segments.isEmpty()
                ? HistoryEntry.NO_ID
                : segments.get(segments.size() - 1).historyId();
    }

    /** Sets the history ID of the last segment, and returns whether that changed it. */
    public boolean setHistoryId(long historyId) {
        int lastIndex = segments.size() - 1;
        if (lastIndex < 0 || segments.get(lastIndex).historyId() == historyId) {
            return false;
        }
        List<Segment> updated = new ArrayList<>(segments);
        updated.set(lastIndex, segments.get(lastIndex).withHistoryId(historyId));
        segments = List.copyOf(updated);
        return true;
    }

    public void addRecord(long copyOffset, int originLeaderEpoch, long originOffset) {
        ranges.addRecord(copyOffset, originLeaderEpoch, originOffset);
        copyEndOffset = copyOffset + 1;
        originEndLeaderEpoch = originLeaderEpoch;
        originEndOffset = originOffset + 1;
        endsWithLoss = false;
        lastRecord = null;
    }

    /** Describes the record at {@code copyOffset}, unless it is not the last one that was added. */
    public void setLastRecord(long copyOffset, LastRecord record) {
        addSinkProducer(record.producerId());
        if (copyOffset + 1 == ranges.getEmptyFromOffset()) {
            lastRecord = record;
        }
    }

    private void addSinkProducer(long producerId) {
        if (!sinkProducerIds.isEmpty() && sinkProducerIds.get(sinkProducerIds.size() - 1) == producerId) {
            return;
        }
        List<Long> ids = new ArrayList<>(sinkProducerIds);
        ids.remove(Long.valueOf(producerId));
        ids.add(producerId);
        sinkProducerIds = List.copyOf(ids.subList(Math.max(0, ids.size() - OffsetMap.MAX_PRODUCER_COUNT), ids.size()));
    }

    /** Leaves the offsets from the last record up to {@code copyOffset}, that of the next one, unmapped. */
    public void skipTo(long copyOffset) {
        ranges.skipTo(copyOffset);
        markIncomplete(copyOffset);
    }

    /** Records that an unlisted loss may precede the record at {@code copyOffset}, or an earlier one. */
    public void markIncomplete(long copyOffset) {
        completeFromOffset = Math.max(completeFromOffset, copyOffset + 1);
    }

    /** Returns whether a record with {@code header} can be the next one of the current segment. */
    public boolean continuesSegment(OriginHeader header) {
        return !segments.isEmpty()
                && header.topicId().equals(getOriginTopicId())
                && header.offset() >= originEndOffset
                && header.leaderEpoch() >= originEndLeaderEpoch;
    }

    /** Adds the gaps that {@code storedMap} has directly before the next replayed record, whose header may not show them. */
    public void restoreGaps(OffsetMap storedMap, long copyOffset, OriginHeader header) {
        if (segments.isEmpty()) {
            return;
        }
        for (Segment segment : storedMap.segments()) {
            if (copyEndOffset <= segment.copyOffset()
                    && segment.copyOffset() <= copyOffset
                    && startsSegment(header, segment)) {
                startSegment(segment.start());
                setHistoryId(segment.historyId());
            }
        }
        restoreLosses(storedMap.losses(), copyOffset, header);
    }

    /** Adds the segments that start directly before the next replayed record according to its own {@code gaps}. */
    public void restoreSegments(GapHeader gaps, long copyOffset) {
        long recordsEndOffset = ranges.getEmptyFromOffset();
        for (Segment segment : gaps.segments()) {
            if (!segments.isEmpty()
                    && recordsEndOffset <= segment.copyOffset()
                    && segment.copyOffset() <= copyOffset
                    && segments.stream()
                            .noneMatch(known -> known.copyOffset() >= recordsEndOffset
                                    && known.start().equals(segment.start()))) {
                startSegment(segment.start());
                setHistoryId(segment.historyId());
            }
        }
    }

    /** Adds the {@code candidates} that lie between the mapped offsets and the next replayed record. */
    public void restoreLosses(List<RetentionLoss> candidates, long copyOffset, OriginHeader header) {
        for (RetentionLoss loss : candidates) {
            OriginPosition end = loss.gap().end();
            if (copyEndOffset <= loss.copyOffset()
                    && loss.copyOffset() <= copyOffset
                    && !losses.contains(loss)
                    && (!end.topicId().equals(header.topicId()) || end.offset() <= header.offset())) {
                addLoss(loss);
            }
        }
    }

    /** After a truncation of the copy, the offset of a stored segment can lie within another one. {@link OffsetMap#truncateTo} keeps the first segment at another offset. */
    private boolean startsSegment(OriginHeader header, Segment stored) {
        return segments.stream().noneMatch(stored::hasSameBounds)
                && !(originEndLeaderEpoch < 0 && stored.start().equals(getOriginEnd()))
                && header.topicId().equals(stored.start().topicId())
                && header.offset() >= stored.start().offset()
                && originEndOffset <= stored.previousEnd().offset()
                && (!continuesSegment(header) || header.leaderEpoch() > originEndLeaderEpoch);
    }

    /** Adds a record read from the copy, and starts a segment if its header does not continue the current one. */
    public void replayRecord(long copyOffset, OriginHeader header) {
        if (!continuesSegment(header)) {
            // The stream may have started before this record, so a copy that loses all records must resume at 0.
            startSegment(new OriginPosition(header.topicId(), OriginPosition.UNKNOWN_EPOCH, 0));
            markIncomplete(copyOffset);
        }
        addRecord(copyOffset, header.leaderEpoch(), header.offset());
    }

    public long getCopyEndOffset() {
        return copyEndOffset;
    }

    public void advanceCopyEnd(long offset, int leaderEpoch) {
        copyEndOffset = Math.max(copyEndOffset, offset);
        localLeaderEpoch = Math.max(localLeaderEpoch, leaderEpoch);
    }

    /** Moves the origin end to {@code position} if that is further, and returns whether it was. */
    public boolean advanceOriginEnd(OriginPosition position, boolean recordsLost) {
        if (position.offset() <= originEndOffset) {
            return false;
        }
        OriginPosition previousEnd = recordsLost ? getOriginEnd() : null;
        if (previousEnd != null) {
            addLoss(new RetentionLoss(copyEndOffset, new OriginGap(previousEnd, position)));
        }
        originEndLeaderEpoch = position.leaderEpoch();
        originEndOffset = position.offset();
        endsWithLoss |= recordsLost;
        return true;
    }

    /** Adopts what {@code storedMap} knows about the origin offsets after the last record, which no header shows. */
    public void restoreTrailingProgress(OffsetMap storedMap) {
        OriginPosition afterLastRecord = storedMap.getPositionAfterLastRecord();
        if (afterLastRecord != null && afterLastRecord.equals(getOriginEnd())) {
            advanceOriginEnd(
                    storedMap.getSegmentEnd(storedMap.segments().size() - 1),
                    storedMap.progress().endsWithLoss());
        }
    }

    /**
     * Replaces all below {@code endOffset}, which follows a record, with {@code prefix}, which was recovered from more
     * information. Does nothing if the log lost that record before the prefix was recovered.
     */
    public void replacePrefix(OffsetMapBuilder prefix, long endOffset) {
        prefix.sinkProducerIds.forEach(this::addSinkProducer);
        if (endOffset == 0 || prefix.ranges.getEmptyFromOffset() != endOffset) {
            return;
        }
        OffsetMap prefixMap = prefix.build(0, 0, 0).truncateTo(endOffset);
        OffsetMapBuilder merged = new OffsetMapBuilder(prefixMap, localLeaderEpoch);
        segments.stream().filter(segment -> segment.copyOffset() >= endOffset).forEach(merged::addSegment);
        losses.stream().filter(loss -> loss.copyOffset() >= endOffset).forEach(merged::addLoss);
        List<OffsetRange> allRanges = new ArrayList<>(prefixMap.progress().ranges());
        ranges.getRanges().stream()
                .filter(range -> range.copyOffset() >= endOffset)
                .forEach(allRanges::add);
        RangeAccumulator.evictRanges(allRanges, OffsetMap.MAX_RANGE_COUNT);
        ranges = new RangeAccumulator(allRanges, ranges.getEmptyFromOffset(), OffsetMap.MAX_RANGE_COUNT);
        if (getHistoryId() != HistoryEntry.NO_ID) {
            merged.setHistoryId(getHistoryId());
        }
        segments = merged.segments;
        segmentCount = merged.segmentCount;
        losses = merged.losses;
        completeFromOffset =
                Math.max(merged.completeFromOffset, completeFromOffset > endOffset ? completeFromOffset : 0);
    }

    public OffsetMap build(int fenceLeaderEpoch, long fenceOffset, long sequence) {
        return new OffsetMap(
                segments,
                losses,
                sinkProducerIds,
                new SyncProgress(
                        new SyncVersion(fenceLeaderEpoch, fenceOffset, segmentCount, sequence),
                        localLeaderEpoch,
                        copyEndOffset,
                        new LogPosition(originEndLeaderEpoch, originEndOffset),
                        endsWithLoss,
                        ranges.getRanges(),
                        lastRecord),
                completeFromOffset);
    }

    private Uuid getOriginTopicId() {
        return segments.get(segments.size() - 1).start().topicId();
    }

    private void addSegment(Segment segment) {
        List<Segment> extended = new ArrayList<>(segments);
        extended.add(segment);
        if (extended.size() > OffsetMap.MAX_SEGMENT_COUNT) {
            extended.remove(0);
        }
        segments = List.copyOf(extended);
        segmentCount++;
    }

    /** Extends the last loss if no record separates the two, or if the list is full. That can only cause repeats. */
    private void addLoss(RetentionLoss loss) {
        List<RetentionLoss> extended = new ArrayList<>(losses);
        RetentionLoss last = losses.isEmpty() ? null : losses.get(losses.size() - 1);
        if (last != null
                && last.gap().end().topicId().equals(loss.gap().end().topicId())
                && last.gap().end().offset() <= loss.gap().start().offset()
                && (last.copyOffset() >= ranges.getEmptyFromOffset() || losses.size() == OffsetMap.MAX_LOSS_COUNT)) {
            extended.set(
                    losses.size() - 1,
                    new RetentionLoss(
                            last.copyOffset(),
                            new OriginGap(last.gap().start(), loss.gap().end())));
        } else {
            extended.add(loss);
        }
        if (extended.size() > OffsetMap.MAX_LOSS_COUNT) {
            markIncomplete(loss.copyOffset());
        }
        losses =
                List.copyOf(extended.subList(Math.max(0, extended.size() - OffsetMap.MAX_LOSS_COUNT), extended.size()));
    }
}
