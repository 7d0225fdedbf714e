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
        long startOffset = -1;
        long endOffset = -1;
        long shift = 0;
        while (records.advance()) {
            long localOffset = baseOffset + records.getOffsetDelta();
            long recordShift = readVirtualOffset(log, records, localOffset) - localOffset;
            if (startOffset < 0 || recordShift != shift) {
                if (startOffset >= 0) {
                    if (localOffset + recordShift < endOffset + shift) {
                        throw UnmappedRecordException.createForDecrease(log, localOffset);
                    }
                    ranges.add(new OffsetRange(startOffset, startOffset + shift, endOffset - startOffset, epoch));
                }
                startOffset = localOffset;
                shift = recordShift;
            }
            endOffset = localOffset + 1;
        }
        if (startOffset >= 0) {
            ranges.add(new OffsetRange(startOffset, startOffset + shift, endOffset - startOffset, epoch));
        }
        return ranges;
    }

    /** The origin header is a copied record's last bytes, so its key and value need not be parsed. */
    private static boolean endsWithOriginHeader(RecordWalker record) {
        int prefixIndex = record.getEndIndex() - COORDINATE_BYTES - HEADER_PREFIX.limit();
        return prefixIndex >= record.getKeyIndex()
                && record.getPayload().slice(prefixIndex, HEADER_PREFIX.limit()).equals(HEADER_PREFIX);
    }

    private static long readVirtualOffset(PartitionLog log, RecordWalker record, long localOffset) {
        ByteBuffer payload = record.getPayload();
        int index = record.getEndIndex() - COORDINATE_BYTES;
        if (!endsWithOriginHeader(record)) {
            throw new UnmappedRecordException(log, localOffset, false, "its last header is not " + OriginHeader.KEY);
        }
        Uuid topicId = new Uuid(payload.getLong(index), payload.getLong(index + 8));
        return log.encodeOffset(localOffset, topicId, payload.getInt(index + 16), payload.getLong(index + 20));
    }

    private static ByteBuffer encodeHeaderPrefix() {
        ByteBuffer prefix = ByteBuffer.allocate(OriginHeader.KEY.length() + 3);
        ByteUtils.writeVarint(OriginHeader.KEY.length(), prefix);
        prefix.put(OriginHeader.KEY.getBytes(StandardCharsets.US_ASCII));
        ByteUtils.writeVarint(OriginHeader.SIZE, prefix);
        return prefix.put(new OriginHeader(Uuid.ZERO_UUID, 0, 0).encode()[0]).flip();
    }
}
