package io.sitemirror.gateway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;

/** An {@link OffsetLookup} that answers from recently fetched ranges, and otherwise searches the log. Thread-safe. */
public final class SearchingLookup implements OffsetLookup {
    /** Each takeover adds a marker to an idle copy. */
    private static final int MAX_TRAILING_MARKER_COUNT = 16;

    private record Bounds(long startOffset, long endOffset) {}

    private final LogAccess access;

    public SearchingLookup(LogAccess access) {
        this.access = access;
    }

    @Override
    public CompletableFuture<LocalPosition> findLocalPosition(PartitionLog log, long position) {
        OffsetRange known = log.getRanges().findByPosition(position);
        if (known != null) {
            LocalPosition result = new LocalPosition(
                    LocalPosition.Kind.WITHIN, position - known.getShift(), known.localEpoch(), position);
            // The records that were numbered earlier remain usable while no worker answers.
            return log.getProvenance().refresh(Provenance.Currency.KNOWN).handle((unused, failure) -> result);
        }
        return runSearch(
                log,
                bounds -> NeighborSearch.searchPosition(access, log, position, bounds.startOffset(), bounds.endOffset())
                        .thenCompose(neighbors -> {
                            LocalPosition local = locatePosition(log, position, bounds, neighbors);
                            return local.kind() == LocalPosition.Kind.BEYOND && isEmptiedCopy(log, bounds, neighbors)
                                    ? locateInEmptiedCopy(log, position, bounds, local)
                                    : confirmDeletion(log, position, local);
                        }));
    }

    @Override
    public CompletableFuture<Long> findPosition(PartitionLog log, long localOffset) {
        OffsetRange known = log.getRanges().findByLocalOffsets(localOffset - 1, localOffset - 1);
        return known != null
                ? completedFuture(localOffset + known.getShift())
                : runSearch(log, bounds -> searchLocalOffset(log, localOffset, bounds));
    }

    @Override
    public CompletableFuture<Long> findStartPosition(PartitionLog log) {
        return access.fetchStartOffset(log)
                .thenCompose(offset -> offset == 0 ? findZeroPosition(log) : findPosition(log, offset));
    }

    @Override
    public CompletableFuture<Long> findZeroPosition(PartitionLog log) {
        // A partition that has never had a record needs no worker.
        return log.isCopy() || log.getProvenance().getLatestEpochStart() == VirtualOffsets.BEGINNING
                ? completedFuture(VirtualOffsets.BEGINNING)
                : access.fetchHighWatermark(log)
                        .thenCompose(
                                end -> end == 0 ? findPosition(log, 0) : completedFuture(VirtualOffsets.BEGINNING));
    }

    @Override
    public CompletableFuture<List<Long>> listSegmentEnds(PartitionLog log, long startOffset, long endOffset) {
        if (!log.isCopy() || startOffset >= endOffset) {
            return completedFuture(List.of());
        }
        return log.getProvenance()
                .refresh(Provenance.Currency.LATEST)
                .thenCompose(unused -> access.fetchStartOffset(log))
                .thenCompose(logStartOffset -> {
                    List<CompletableFuture<Long>> ends = log.getProvenance().listSegmentStarts().stream()
                            .filter(offset -> offset > Math.max(startOffset, logStartOffset) && offset <= endOffset)
                            .map(offset -> findPosition(log, offset))
                            .toList();
                    return CompletableFuture.allOf(ends.toArray(CompletableFuture[]::new))
                            .thenApply(unused ->
                                    ends.stream().map(CompletableFuture::join).toList());
                });
    }

    @Override
    public CompletableFuture<Long> findCommittedPosition(PartitionLog log, long localOffset, int localEpoch) {
        OffsetRange known = log.getRanges().findByLocalOffsets(localOffset - 1, localOffset - 1);
        if (known != null && known.localEpoch() == localEpoch) {
            return completedFuture(localOffset + known.getShift());
        }
        CompletableFuture<Long> epochEnd = localEpoch < 0 || localEpoch == log.getLeaderEpoch()
                ? completedFuture(Long.MAX_VALUE)
                : access.fetchEpochEnd(log, localEpoch);
        return epochEnd.thenCompose(endOffset -> runSearch(log, bounds -> {
            long offset = Math.min(localOffset, Math.max(endOffset, bounds.startOffset()));
            // An offset that this log has not reached belongs to a deleted topic, so the group has read nothing of it.
            return searchLocalOffset(log, offset > bounds.endOffset() ? bounds.startOffset() : offset, bounds);
        }));
    }

    @Override
    public CompletableFuture<Long> findStartOffset(PartitionLog log) {
        return access.fetchStartOffset(log);
    }

    @Override
    public CompletableFuture<Boolean> containsRecords(PartitionLog log, long startOffset, long endOffset) {
        if (startOffset >= endOffset || log.getRanges().isKnownEmpty(startOffset, endOffset)) {
            return completedFuture(false);
        }
        if (log.getRanges().findByLocalOffsets(startOffset, startOffset) != null && log.isCopy()) {
            return completedFuture(true);
        }
        return runSearch(
                        log,
                        bounds -> startOffset < bounds.startOffset() || endOffset > bounds.endOffset()
                                ? completedFuture(true)
                                : readUntilRecord(log, startOffset, endOffset))
                .thenApply(found -> {
                    if (!found) {
                        log.getRanges().setEmptyInterval(startOffset, endOffset);
                    }
                    return found;
                });
    }

    private CompletableFuture<Boolean> readUntilRecord(PartitionLog log, long startOffset, long endOffset) {
        return access.readBatches(log, startOffset).thenCompose(batches -> {
            long offset = startOffset;
            int index = 0;
            for (ByteBuffer batch = RecordBatches.sliceBatch(batches, 0);
                    batch != null && offset < endOffset;
                    batch = RecordBatches.sliceBatch(batches, index)) {
                if (!BatchMapper.mapBatch(log, batch).isEmpty() && !RecordBatches.isControlBatch(batch)) {
                    return completedFuture(RecordBatches.getBaseOffset(batch) < endOffset);
                }
                offset = RecordBatches.getEndOffset(batch);
                index += batch.limit();
            }
            return offset >= endOffset || offset <= startOffset
                    ? completedFuture(offset < endOffset)
                    : readUntilRecord(log, offset, endOffset);
        });
    }

    /** Repeats {@code search} once if it has met records that the workers' last answer did not cover. */
    private <T> CompletableFuture<T> runSearch(PartitionLog log, Function<Bounds, CompletableFuture<T>> search) {
        CompletableFuture<Bounds> bounds = prepareSearch(log);
        CompletableFuture<T> first = bounds.thenCompose(search);
        return first.handle((result, failure) -> !bounds.isCompletedExceptionally()
                                && log.getProvenance().isOutdated()
                        ? prepareSearch(log).thenCompose(search)
                        : first)
                .thenCompose(result -> result);
    }

    /** The workers are asked last, so that their answer has each of a copy's segments within the bounds. */
    private CompletableFuture<Bounds> prepareSearch(PartitionLog log) {
        return access.fetchStartOffset(log)
                .thenCombine(access.fetchHighWatermark(log), Bounds::new)
                .thenCompose(bounds -> log.getProvenance()
                        .refresh(log.isCopy() ? Provenance.Currency.LATEST : Provenance.Currency.KNOWN)
                        .thenApply(unused -> bounds));
    }

    /** The origin offsets between a position and a copy's first record can all be markers and aborted records. */
    private static CompletableFuture<LocalPosition> confirmDeletion(
            PartitionLog log, long position, LocalPosition local) {
        if (local.kind() != LocalPosition.Kind.DELETED || !log.isCopy()) {
            return completedFuture(local);
        }
        return log.getProvenance().fetchPositionBefore(local.offset()).thenApply(deletedEnd -> {
            long endPosition = deletedEnd.exact() ? log.findPosition(local.offset() - 1, deletedEnd.position()) : -1;
            return endPosition < 0 || position < endPosition
                    ? local
                    : new LocalPosition(LocalPosition.Kind.WITHIN, local.offset(), local.localEpoch(), position);
        });
    }

    /** {@code neighbors} are those of a search for a position. Only the workers know how far such a copy has come. */
    private static boolean isEmptiedCopy(PartitionLog log, Bounds bounds, NeighborSearch.Neighbors neighbors) {
        return log.isCopy()
                && bounds.startOffset() > 0
                && neighbors.previous() == null
                && neighbors.next() == null
                && neighbors.failure() == null;
    }

    /** The end follows the origin's markers after the last record, so only a position at or before that record is deleted. */
    private static CompletableFuture<LocalPosition> locateInEmptiedCopy(
            PartitionLog log, long position, Bounds bounds, LocalPosition beyond) {
        long startOffset = bounds.startOffset();
        return fetchLowerBound(log, startOffset)
                .thenCompose(end -> position > end
                        ? completedFuture(beyond)
                        : searchLastRecord(
                                        log,
                                        end,
                                        startOffset - 1,
                                        Math.max(0, startOffset - MAX_TRAILING_MARKER_COUNT - 1))
                                .thenApply(last -> {
                                    if (position <= last) {
                                        return new LocalPosition(
                                                LocalPosition.Kind.DELETED, startOffset, beyond.localEpoch(), position);
                                    }
                                    log.getRanges()
                                            .addRange(
                                                    new OffsetRange(beyond.offset(), position, 0, beyond.localEpoch()));
                                    return new LocalPosition(
                                            LocalPosition.Kind.WITHIN, beyond.offset(), beyond.localEpoch(), position);
                                }));
    }

    /** Returns a position at or before a copy's last record from {@code offset} down to {@code minOffset}, or {@code BEGINNING}. */
    private static CompletableFuture<Long> searchLastRecord(PartitionLog log, long end, long offset, long minOffset) {
        return offset < minOffset
                ? completedFuture(VirtualOffsets.BEGINNING)
                : fetchLowerBound(log, offset)
                        .thenCompose(bound -> bound < end
                                ? completedFuture(bound)
                                : searchLastRecord(log, end, offset - 1, minOffset));
    }

    private CompletableFuture<Long> searchLocalOffset(PartitionLog log, long localOffset, Bounds bounds) {
        if (localOffset > bounds.endOffset()) {
            throw new KafkaException(
                    "Offset " + localOffset + " is beyond the end " + bounds.endOffset() + " of " + log);
        }
        return NeighborSearch.searchLocalOffset(access, log, localOffset, bounds.startOffset())
                .thenCompose(neighbors -> {
                    OffsetRange previous = neighbors.previous();
                    if (previous != null) {
                        if (log.isCopy() && neighbors.failure() == null && previous.getLocalEnd() < localOffset) {
                            // A commit of this position must not go back before the markers: workers take that for a
                            // rewind.
                            log.getRanges()
                                    .addRange(new OffsetRange(
                                            localOffset, previous.getVirtualEnd(), 0, log.getLeaderEpoch()));
                        }
                        return completedFuture(previous.getVirtualEnd());
                    }
                    return searchFirstPosition(log, localOffset, bounds);
                });
    }

    /** No record with a virtual offset is below {@code localOffset}. */
    private CompletableFuture<Long> searchFirstPosition(PartitionLog log, long localOffset, Bounds bounds) {
        return NeighborSearch.searchPosition(
                        access, log, VirtualOffsets.BEGINNING, bounds.startOffset(), bounds.endOffset())
                .thenCompose(neighbors -> {
                    if (isEmptiedCopy(log, bounds, neighbors)) {
                        return fetchLowerBound(log, Math.min(localOffset, bounds.startOffset()));
                    }
                    long start = getFirstPosition(log, localOffset, bounds, neighbors);
                    // An offset below the log start stays below it, so that its fetch is out of range.
                    long deletedCount = Math.max(0, bounds.startOffset() - localOffset);
                    return completedFuture(Math.max(Math.min(start, 1), start - deletedCount));
                });
    }

    /** Returns the position after a copy's last record below {@code localOffset}, or an earlier one. */
    private static CompletableFuture<Long> fetchLowerBound(PartitionLog log, long localOffset) {
        return log.getProvenance()
                .fetchPositionBefore(localOffset)
                .thenApply(bound -> bound.position().leaderEpoch() < 0
                        ? VirtualOffsets.BEGINNING
                        : Math.max(VirtualOffsets.BEGINNING, log.findPosition(localOffset - 1, bound.position())));
    }

    private static long getFirstPosition(
            PartitionLog log, long localOffset, Bounds bounds, NeighborSearch.Neighbors neighbors) {
        OffsetRange first = neighbors.next();
        if (neighbors.failure() != null && (first == null || first.localOffset() > localOffset)) {
            throw neighbors.failure();
        }
        if (first != null) {
            return first.virtualOffset();
        }
        long end = log.isCopy() ? VirtualOffsets.BEGINNING : encodeOriginEnd(log, bounds);
        if (bounds.endOffset() > 0) {
            return end;
        }
        // Only a later incarnation has records before its offset 0, at other sites. A successor of a topic without
        // records reuses its incarnation, and starts at leader epoch 0.
        int incarnation = VirtualOffsets.getIncarnation(end);
        return incarnation <= 0 ? VirtualOffsets.BEGINNING : VirtualOffsets.encodeOffset(incarnation, 0, 0);
    }

    private static LocalPosition locatePosition(
            PartitionLog log, long position, Bounds bounds, NeighborSearch.Neighbors neighbors) {
        OffsetRange previous = neighbors.previous();
        OffsetRange next = neighbors.next();
        long previousEnd = previous == null ? VirtualOffsets.BEGINNING : previous.getVirtualEnd();
        long nextOffset = next != null
                ? next.virtualOffset()
                : log.isCopy() ? previousEnd : Math.max(previousEnd, encodeOriginEnd(log, bounds));
        long offset = previous != null
                ? previous.getLocalEnd()
                : next != null && position == nextOffset ? next.localOffset() : bounds.startOffset();
        int epoch = previous != null ? previous.localEpoch() : next != null ? next.localEpoch() : log.getLeaderEpoch();
        LocalPrefix prefix = log.getProvenance().getPrefix();
        if (previous != null && previous.localOffset() < prefix.endOffset() && prefix.isAmbiguous(position)) {
            throw new AmbiguousPositionException(log, position);
        }
        if (position > nextOffset) {
            return neighbors.failure() == null && bounds.endOffset() > offset
                    ? new LocalPosition(
                            LocalPosition.Kind.BEYOND, bounds.endOffset(), log.getLeaderEpoch(), previousEnd)
                    : new LocalPosition(LocalPosition.Kind.BEYOND, offset, epoch, previousEnd);
        }
        if (neighbors.failure() != null && (previous == null || position > previousEnd) && position != nextOffset) {
            // Once the passed batches have virtual offsets, they can be below the position.
            return new LocalPosition(LocalPosition.Kind.WITHIN, offset, epoch, previousEnd);
        }
        if (previous == null && bounds.startOffset() > 0 && hasDeletedOffsets(position, nextOffset)) {
            return new LocalPosition(LocalPosition.Kind.DELETED, offset, epoch, position);
        }
        log.getRanges().addRange(new OffsetRange(offset, position, 0, epoch));
        return new LocalPosition(LocalPosition.Kind.WITHIN, offset, epoch, position);
    }

    /** Returns false if only leader changes separate {@code position} from the log's first virtual offset. */
    private static boolean hasDeletedOffsets(long position, long firstOffset) {
        return position != VirtualOffsets.BEGINNING
                && (VirtualOffsets.getIncarnation(position) != VirtualOffsets.getIncarnation(firstOffset)
                        || VirtualOffsets.estimateDistance(position, firstOffset) != 0);
    }

    /** Returns the virtual offset of an origin's next record, unless its leader changes first. */
    private static long encodeOriginEnd(PartitionLog log, Bounds bounds) {
        int incarnation = log.getProvenance().predictIncarnation(log.getLeaderEpoch(), bounds.endOffset());
        return VirtualOffsets.encodeOffset(incarnation, log.getLeaderEpoch(), bounds.endOffset());
    }
}
