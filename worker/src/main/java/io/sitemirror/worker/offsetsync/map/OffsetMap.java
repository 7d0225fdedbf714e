package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The immutable, bounded offset syncs of one copy.
 *
 * @param segments in copy order; empty until the stream has started
 * @param losses in copy order; an entry may span several losses
 * @param sinkProducerIds producer IDs of copied batches, least recently used first. An ID may be missing.
 * @param completeFromOffset the origin offsets that a record at this or a later copy offset skips were empty, unless
 *     {@code losses} has them. An earlier record may follow a loss that the map does not list.
 */
public record OffsetMap(
        List<Segment> segments,
        List<RetentionLoss> losses,
        List<Long> sinkProducerIds,
        SyncProgress progress,
        long completeFromOffset)
        implements MappedRecords {
    /** A takeover adds an ID only if it copies old timestamps, or if its transactional ID has expired. */
    public static final int MAX_PRODUCER_COUNT = 128;

    public static final int MAX_LOSS_COUNT = 16;
    public static final int MAX_RANGE_COUNT = 32;
    public static final int MAX_SEGMENT_COUNT = 16;
    public static final OffsetMap EMPTY = new OffsetMap(
            List.of(),
            List.of(),
            new SyncProgress(new SyncVersion(-1, -1, 0, 0), -1, 0, LogPosition.ofOffset(0), false, List.of(), null));

    public OffsetMap(List<Segment> segments, List<RetentionLoss> losses, SyncProgress progress) {
        this(segments, losses, List.of(), progress, 0);
    }

    public SyncVersion getVersion() {
        return progress.version();
    }

    public boolean isAfter(OffsetMap other) {
        return getVersion().isAfter(other.getVersion());
    }

    /**
     * Returns whether the translations of {@code previous} remain valid. A new owner copies records again if retention
     * deleted them before it read the syncs that map them.
     */
    public boolean continuesMap(OffsetMap previous) {
        OffsetRange last = previous.getLastRange();
        return segments.size() == previous.segments.size()
                && IntStream.range(0, segments.size())
                        .allMatch(index -> segments.get(index).hasSameBounds(previous.segments.get(index)))
                && (last == null
                        || getVersion().hasSameOwner(previous.getVersion())
                        || mapsRecord(last.getCopyEndOffset() - 1, last.getOriginEndOffset() - 1));
    }

    public boolean hasEvictedSegments() {
        return getVersion().segmentCount() > segments.size();
    }

    @Nullable
    public OffsetRange getLastRange() {
        return progress.ranges().isEmpty()
                ? null
                : progress.ranges().get(progress.ranges().size() - 1);
    }

    @Nullable
    public StoredTail getStoredTail() {
        OffsetRange range = getLastRange();
        LastRecord record = progress.lastRecord();
        if (range == null || record == null || findSegmentIndex(range.copyOffset()) < 0) {
            return null;
        }
        OriginHeader coordinates = new OriginHeader(
                segments.get(findSegmentIndex(range.copyOffset())).start().topicId(),
                range.originLeaderEpoch(),
                range.getOriginEndOffset() - 1);
        return new StoredTail(
                new LogPosition(progress.localLeaderEpoch(), range.getCopyEndOffset()),
                record.producerId(),
                record.producerEpoch(),
                record.nextSequence(),
                new RecordFingerprint(coordinates, record.timestamp(), record.checksum()));
    }

    /** Returns the last index of {@code segment}, whose history ID may have changed, or -1. */
    public int indexOfSegment(Segment segment) {
        int index = segments.size() - 1;
        while (index >= 0 && !segments.get(index).hasSameBounds(segment)) {
            index--;
        }
        return index;
    }

    /** Returns the index of the segment that contains {@code copyOffset}, or -1 if it precedes all of them. */
    public int findSegmentIndex(long copyOffset) {
        int index = segments.size() - 1;
        while (index >= 0 && segments.get(index).copyOffset() > copyOffset) {
            index--;
        }
        return index;
    }

    @Override
    public boolean mayContainRecord(long copyOffset, OriginHeader header) {
        int segmentIndex = findSegmentIndex(copyOffset);
        if (segmentIndex < 0 || copyOffset >= progress.copyEndOffset()) {
            return true;
        }
        if (copyOffset >= getRecordsEndOffset()
                || !header.topicId().equals(segments.get(segmentIndex).start().topicId())) {
            return false;
        }
        return progress.ranges().stream()
                .filter(range -> findSegmentIndex(range.copyOffset()) == segmentIndex)
                .allMatch(range -> range.permitsRecord(copyOffset, header.offset()));
    }

    @Override
    public long getCopyEndOffset() {
        return progress.copyEndOffset();
    }

    @Override
    public boolean hasSinkProducer(long producerId) {
        LastRecord lastRecord = progress.lastRecord();
        return (lastRecord != null && lastRecord.producerId() == producerId) || sinkProducerIds.contains(producerId);
    }

    @Override
    public boolean mapsOffset(long startOffset, long endOffset) {
        return progress.ranges().stream()
                .anyMatch(range -> range.getCopyEndOffset() > startOffset && range.copyOffset() < endOffset);
    }

    @Override
    public List<Long> getAdjacentRecordOffsets(long copyOffset) {
        List<OffsetRange> ranges = progress.ranges();
        int nextIndex = (int)
                ranges.stream().filter(range -> range.copyOffset() < copyOffset).count();
        List<Long> offsets = new ArrayList<>();
        if (nextIndex > 0) {
            offsets.add(ranges.get(nextIndex - 1).getCopyEndOffset() - 1);
        }
        if (nextIndex < ranges.size()) {
            offsets.add(ranges.get(nextIndex).copyOffset());
        }
        return offsets;
    }

    /** Returns an empty map with what this one knows about producers, which no truncation invalidates. */
    public OffsetMap withoutOffsets() {
        return new OffsetMap(List.of(), List.of(), sinkProducerIds, EMPTY.progress, completeFromOffset);
    }

    /** Returns the end of the last range that has at most {@code maxLeaderEpoch} and ends after {@code minCopyOffset}. */
    public @Nullable OriginPosition findCopiedEpochEnd(int maxLeaderEpoch, long minCopyOffset) {
        OriginPosition end = null;
        for (OffsetRange range : progress.ranges()) {
            int segmentIndex = findSegmentIndex(range.copyOffset());
            if (segmentIndex >= 0
                    && range.originLeaderEpoch() <= maxLeaderEpoch
                    && range.getCopyEndOffset() > minCopyOffset) {
                end = new OriginPosition(
                        segments.get(segmentIndex).start().topicId(),
                        range.originLeaderEpoch(),
                        range.getOriginEndOffset());
            }
        }
        return end;
    }

    /**
     * Returns where the last segment's leader epochs up to {@code maxLeaderEpoch} end according to its chain, which
     * outlasts the ranges. Returns null unless the segment continues in a later epoch.
     */
    public @Nullable OriginPosition findEpochEndInChain(OriginHistory history, int maxLeaderEpoch) {
        int lastIndex = segments.size() - 1;
        List<HistoryEntry> chain = lastIndex < 0
                ? List.of()
                : history.listChain(segments.get(lastIndex).historyId());
        for (int index = 1; index < chain.size(); index++) {
            HistoryEntry previous = chain.get(index - 1);
            HistoryEntry next = chain.get(index);
            if (previous.leaderEpoch() <= maxLeaderEpoch
                    && maxLeaderEpoch < next.leaderEpoch()
                    && next.leaderEpoch() <= progress.originEnd().leaderEpoch()) {
                return new OriginPosition(previous.topicId(), previous.leaderEpoch(), next.startOffset());
            }
        }
        return null;
    }

    /** Returns the copy offset at which the segment {@code index} ends. */
    public long getSegmentEndOffset(int index) {
        return index == segments.size() - 1
                ? progress.copyEndOffset()
                : segments.get(index + 1).copyOffset();
    }

    public OriginPosition getSegmentEnd(int index) {
        LogPosition end = index == segments.size() - 1
                ? progress.originEnd()
                : segments.get(index + 1).previousEnd();
        return new OriginPosition(segments.get(index).start().topicId(), end.leaderEpoch(), end.offset());
    }

    /** Adds the history ID to {@code position}, which follows a record of the segment {@code index}. */
    public HistoryPosition identifyPosition(OriginHistory history, int index, OriginPosition position) {
        return history.identifyPosition(segments.get(index).historyId(), position);
    }

    /** Returns the gaps that a consumer at {@code copyOffset} has passed, in copy order. */
    public List<OriginGap> getGapsBefore(long copyOffset) {
        if (segments.size() <= 1 && losses.isEmpty()) {
            return List.of();
        }
        List<OriginGap> gaps = new ArrayList<>();
        int lossIndex = 0;
        int lastSegmentIndex = findSegmentIndex(copyOffset);
        for (int index = 1; index <= lastSegmentIndex; index++) {
            Segment segment = segments.get(index);
            OriginPosition gapStart = getSegmentEnd(index - 1);
            while (lossIndex < losses.size() && losses.get(lossIndex).precedesSegment(segment, gapStart)) {
                gaps.add(losses.get(lossIndex++).gap());
            }
            gaps.add(new OriginGap(gapStart, /* end= */ segment.start()));
        }
        while (lossIndex < losses.size() && losses.get(lossIndex).copyOffset() <= copyOffset) {
            gaps.add(losses.get(lossIndex++).gap());
        }
        return List.copyOf(gaps);
    }

    /** Returns the position after the last record below {@code copyOffset} that a range has. Requires a segment. */
    public ConvertedCommit convertByRanges(long copyOffset) {
        OriginPosition position = hasEvictedSegments()
                ? new OriginPosition(Uuid.ZERO_UUID, OriginPosition.UNKNOWN_EPOCH, 0)
                : segments.get(0).start();
        long readEndOffset = 0;
        for (OffsetRange range : progress.ranges()) {
            int segmentIndex = findSegmentIndex(range.copyOffset());
            if (range.copyOffset() < copyOffset && segmentIndex >= 0) {
                readEndOffset = Math.min(copyOffset, range.getCopyEndOffset());
                position = new OriginPosition(
                        segments.get(segmentIndex).start().topicId(),
                        range.originLeaderEpoch(),
                        range.toOriginOffset(readEndOffset));
            }
        }
        return new ConvertedCommit(position, readEndOffset == copyOffset, getGapsBefore(readEndOffset));
    }

    /** Returns the copy offset after the last record, or 0. */
    public long getRecordsEndOffset() {
        OffsetRange last = getLastRange();
        return last == null ? 0 : last.getCopyEndOffset();
    }

    /** Returns the position after the last record, or null if the last segment has no record. */
    @Override
    public @Nullable OriginPosition getPositionAfterLastRecord() {
        OffsetRange last = getLastRange();
        if (last == null || segments.isEmpty() || findSegmentIndex(last.copyOffset()) != segments.size() - 1) {
            return null;
        }
        return new OriginPosition(
                segments.get(segments.size() - 1).start().topicId(),
                last.originLeaderEpoch(),
                last.getOriginEndOffset());
    }

    /**
     * Returns a copy offset from which on the last segment already has the record of {@code header}, or -1 if the
     * record is new.
     */
    public long findRepeatedOffset(OriginHeader header) {
        OriginPosition end = getPositionAfterLastRecord();
        if (end == null || !header.isBefore(end)) {
            return -1;
        }
        long offset = segments.get(segments.size() - 1).copyOffset();
        for (OffsetRange range : progress.ranges()) {
            if (range.copyOffset() >= offset && range.originOffset() < header.offset()) {
                offset = range.copyOffset() + Math.min(range.recordCount(), header.offset() - range.originOffset());
            }
        }
        return offset;
    }

    /** Returns this map with {@code update} applied, or this map if it is outdated or belongs to another snapshot. */
    public OffsetMap applyProgress(SyncProgress update) {
        if (!update.version().hasSameSegments(getVersion()) || !update.version().isAfter(getVersion())) {
            return this;
        }
        long replacedFromOffset =
                update.ranges().isEmpty() ? 0 : update.ranges().get(0).emptyFromOffset();
        List<OffsetRange> ranges =
                new ArrayList<>(progress.ranges().size() + update.ranges().size());
        for (OffsetRange range : progress.ranges()) {
            if (range.getCopyEndOffset() <= replacedFromOffset) {
                ranges.add(range);
            }
        }
        ranges.addAll(update.ranges());
        RangeAccumulator.evictRanges(ranges, MAX_RANGE_COUNT);
        return new OffsetMap(
                segments, losses, sinkProducerIds, withRanges(update, List.copyOf(ranges)), completeFromOffset);
    }

    /** Returns the progress without the ranges that a reader which knows the copy up to {@code copyOffset} has. */
    public SyncProgress getProgressSince(long copyOffset) {
        List<OffsetRange> ranges = progress.ranges();
        int firstIndex = Math.max(0, ranges.size() - 1);
        while (firstIndex > 0 && ranges.get(firstIndex - 1).getCopyEndOffset() > copyOffset) {
            firstIndex--;
        }
        return withRanges(progress, ranges.subList(firstIndex, ranges.size()));
    }

    /** Returns the map up to its last mapped record below {@code endOffset}, or this map if it ends by that offset. */
    public OffsetMap truncateTo(long endOffset) {
        if (endOffset >= progress.copyEndOffset()) {
            return this;
        }
        List<OffsetRange> ranges = progress.ranges().stream()
                .filter(range -> range.copyOffset() < endOffset)
                .map(range -> range.withRecordCount(Math.min(range.recordCount(), endOffset - range.copyOffset())))
                .toList();
        OffsetRange last = ranges.isEmpty() ? null : ranges.get(ranges.size() - 1);
        if (last != null && findSegmentIndex(last.copyOffset()) >= 0) {
            return createPrefix(
                    segments.subList(0, findSegmentIndex(last.copyOffset()) + 1),
                    last.getCopyEndOffset(),
                    new LogPosition(last.originLeaderEpoch(), last.getOriginEndOffset()),
                    ranges);
        }
        if (segments.isEmpty() || hasEvictedSegments()) {
            return withoutOffsets();
        }
        // The start position outlives all records: with "start: latest" it could not be resolved again.
        OriginPosition start = segments.get(0).start();
        return createPrefix(
                List.of(new Segment(
                        0, start, LogPosition.ofOffset(0), segments.get(0).historyId())),
                0,
                new LogPosition(start.leaderEpoch(), start.offset()),
                List.of());
    }

    private boolean mapsRecord(long copyOffset, long originOffset) {
        return progress.ranges().stream()
                .anyMatch(range -> range.copyOffset() <= copyOffset
                        && copyOffset < range.getCopyEndOffset()
                        && range.toOriginOffset(copyOffset) == originOffset);
    }

    private OffsetMap createPrefix(
            List<Segment> keptSegments, long copyEndOffset, LogPosition originEnd, List<OffsetRange> ranges) {
        SyncVersion version = new SyncVersion(
                getVersion().fenceLeaderEpoch(),
                getVersion().fenceOffset(),
                getVersion().segmentCount() - segments.size() + keptSegments.size(),
                getVersion().sequence());
        return new OffsetMap(
                keptSegments,
                losses.stream()
                        .filter(loss -> loss.copyOffset() < copyEndOffset)
                        .toList(),
                sinkProducerIds,
                new SyncProgress(version, progress.localLeaderEpoch(), copyEndOffset, originEnd, false, ranges, null),
                completeFromOffset);
    }

    private static SyncProgress withRanges(SyncProgress progress, List<OffsetRange> ranges) {
        return new SyncProgress(
                progress.version(),
                progress.localLeaderEpoch(),
                progress.copyEndOffset(),
                progress.originEnd(),
                progress.endsWithLoss(),
                ranges,
                progress.lastRecord());
    }
}
