package io.sitemirror.gateway.log;

import io.sitemirror.client.OriginHeader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Finds the virtual offsets of a batch: from its own header at an origin, and from its records' headers in a copy. */
final class BatchMapper {
    /** The lengths, key and format version that precede the coordinates in an encoded {@link OriginHeader}. */
    private static final ByteBuffer HEADER_PREFIX = encodeHeaderPrefix();

    private static final int COORDINATE_BYTES = OriginHeader.SIZE - 1;

    /** Records of one origin topic and leader epoch, whose origin offsets exceed their local ones by {@code originShift}. */
    private record Run(long startOffset, Uuid topicId, int originEpoch, long originShift) {
        /** {@code index} is that of an origin header's coordinates. */
        static Run read(ByteBuffer payload, int index, long localOffset) {
            return new Run(
                    localOffset,
                    new Uuid(payload.getLong(index), payload.getLong(index + 8)),
                    payload.getInt(index + 16),
                    payload.getLong(index + 20) - localOffset);
        }

        boolean includes(ByteBuffer payload, int index, long localOffset) {
            return payload.getLong(index + 20) - localOffset == originShift
                    && payload.getInt(index + 16) == originEpoch
                    && payload.getLong(index) == topicId.getMostSignificantBits()
                    && payload.getLong(index + 8) == topicId.getLeastSignificantBits();
        }

        long encodeOffset(PartitionLog log, long localOffset) {
            return log.encodeOffset(localOffset, topicId, originEpoch, localOffset + originShift);
        }
    }

    private BatchMapper() {}

    /**
     * Returns the batch's ranges in log order, and caches them. A single range covers the whole batch. A copy's markers
     * and empty batches have none, nor do the batches that applications have written to it.
     *
     * @throws UnmappedRecordException if any record has no virtual offset
     */
    static List<OffsetRange> mapBatch(PartitionLog log, ByteBuffer batch) {
        long baseOffset = RecordBatches.getBaseOffset(batch);
        if (!RecordBatches.hasCurrentFormat(batch)) {
            throw new UnmappedRecordException(log, baseOffset, false, "its batch does not have magic 2");
        }
        long count = RecordBatches.getEndOffset(batch) - baseOffset;
        int epoch = RecordBatches.getLeaderEpoch(batch);
        List<OffsetRange> ranges;
        LocalPrefix prefix = log.getProvenance().getPrefix();
        if (baseOffset < prefix.endOffset()) {
            ranges = List.of(new OffsetRange(baseOffset, prefix.encodeOffset(baseOffset), count, epoch));
        } else if (!log.isCopy()) {
            long lastOffset = baseOffset + count - 1;
            long virtualEnd = log.encodeOffset(lastOffset, log.getPartition().topicId(), epoch, lastOffset) + 1;
            ranges = List.of(new OffsetRange(baseOffset, virtualEnd - count, count, epoch));
        } else if (RecordBatches.isControlBatch(batch)) {
            log.getProvenance().addMarkerProducer(RecordBatches.getProducerId(batch));
            return List.of();
        } else {
            OffsetRange known = log.getRanges().findByLocalOffsets(baseOffset, baseOffset + count - 1);
            ranges = known == null ? readRanges(log, batch, epoch) : List.of(known);
            if (ranges.size() == 1) {
                ranges = List.of(
                        new OffsetRange(baseOffset, baseOffset + ranges.get(0).getShift(), count, epoch));
            }
            if (known != null) {
                return ranges;
            }
        }
        for (OffsetRange range : ranges) {
            log.getRanges().addRange(range);
        }
        return ranges;
    }

    static void verifyChecksum(PartitionLog log, ByteBuffer batch) {
        if (!RecordBatches.hasValidChecksum(batch)) {
            throw new UnmappedRecordException(
                    log, RecordBatches.getBaseOffset(batch), false, "its batch has a wrong checksum");
        }
    }

    private static List<OffsetRange> readRanges(PartitionLog log, ByteBuffer batch, int epoch) {
        long baseOffset = RecordBatches.getBaseOffset(batch);
        if (batch.getInt(RecordBatches.RECORD_COUNT_INDEX) == 0) {
            return List.of();
        }
        long producerId = RecordBatches.getProducerId(batch);
        if (producerId < 0 || RecordBatches.isTransactional(batch)) {
            return List.of();
        }
        verifyChecksum(log, batch);
        try {
            return switch (log.getProvenance().findWriter(producerId, baseOffset, RecordBatches.getEndOffset(batch))) {
                case WORKER -> walkRecords(log, new RecordWalker(batch), baseOffset, epoch);
                case APPLICATION -> List.of();
                case UNKNOWN -> {
                    RecordWalker records = new RecordWalker(batch);
                    if (records.advance() && endsWithOriginHeader(records)) {
                        throw new UnmappedRecordException(
                                log,
                                baseOffset,
                                true,
                                "its producer ID " + producerId + " is not known to be a worker's");
                    }
                    yield List.of();
                }
            };
        } catch (UnmappedRecordException e) {
            throw e;
        } catch (RuntimeException e) {
            throw new UnmappedRecordException(log, baseOffset, false, "its batch is unreadable: " + e);
        }
    }

    private static List<OffsetRange> walkRecords(PartitionLog log, RecordWalker records, long baseOffset, int epoch) {
        List<OffsetRange> ranges = new ArrayList<>(1);
        ByteBuffer payload = records.getPayload();
        Run run = null;
        long endOffset = -1;
        while (records.advance()) {
            long localOffset = baseOffset + records.getOffsetDelta();
            if (!endsWithOriginHeader(records)) {
                throw new UnmappedRecordException(
                        log, localOffset, false, "its last header is not " + OriginHeader.KEY);
            }
            int index = records.getEndIndex() - COORDINATE_BYTES;
            if (run == null || !run.includes(payload, index, localOffset)) {
                if (run != null) {
                    addRanges(log, run, run.startOffset(), endOffset, epoch, ranges);
                }
                run = Run.read(payload, index, localOffset);
            }
            endOffset = localOffset + 1;
        }
        if (run != null) {
            addRanges(log, run, run.startOffset(), endOffset, epoch, ranges);
        }
        return ranges;
    }

    /** Incarnations never decrease in a log, so offsets of a run have that of its ends if those are equal. */
    private static void addRanges(
            PartitionLog log, Run run, long startOffset, long endOffset, int epoch, List<OffsetRange> ranges) {
        long virtualOffset = run.encodeOffset(log, startOffset);
        long count = endOffset - startOffset;
        if (count > 1 && run.encodeOffset(log, endOffset - 1) != virtualOffset + count - 1) {
            addRanges(log, run, startOffset, startOffset + count / 2, epoch, ranges);
            addRanges(log, run, startOffset + count / 2, endOffset, epoch, ranges);
        } else if (!ranges.isEmpty()
                && virtualOffset < ranges.get(ranges.size() - 1).getVirtualEnd()) {
            throw UnmappedRecordException.createForDecrease(log, startOffset);
        } else {
            ranges.add(new OffsetRange(startOffset, virtualOffset, count, epoch));
        }
    }

    /** The origin header is a copied record's last bytes, so its key and value need not be parsed. */
    private static boolean endsWithOriginHeader(RecordWalker record) {
        int prefixIndex = record.getEndIndex() - COORDINATE_BYTES - HEADER_PREFIX.limit();
        return prefixIndex >= record.getKeyIndex()
                && record.getPayload().slice(prefixIndex, HEADER_PREFIX.limit()).equals(HEADER_PREFIX);
    }

    private static ByteBuffer encodeHeaderPrefix() {
        ByteBuffer prefix = ByteBuffer.allocate(OriginHeader.KEY.length() + 3);
        ByteUtils.writeVarint(OriginHeader.KEY.length(), prefix);
        prefix.put(OriginHeader.KEY.getBytes(StandardCharsets.US_ASCII));
        ByteUtils.writeVarint(OriginHeader.SIZE, prefix);
        return prefix.put(new OriginHeader(Uuid.ZERO_UUID, 0, 0).encode()[0]).flip();
    }
}
