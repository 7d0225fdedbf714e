package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Separates a sink's batches from those of an application that forwards origin headers. Batches are added in log order.
 *
 * <p>A sink changes its producer ID only after a marker. Where that does not decide, the header must be plausible.
 */
public final class CopiedBatchFilter {
    private static final long UNKNOWN_PRODUCER_ID = -1;

    private final Set<Long> markerProducerIds = new HashSet<>();
    private final BiPredicate<Long, OriginHeader> isPlausible;
    private final long copiedEndOffset;
    private long sinkProducerId = UNKNOWN_PRODUCER_ID;
    private boolean producerMayChange = true;
    private long nextOffset;

    /** Creates a filter for a scan that starts anywhere. {@code isPlausible} tests a copy offset and its header. */
    public CopiedBatchFilter(BiPredicate<Long, OriginHeader> isPlausible) {
        this(isPlausible, null, Long.MAX_VALUE);
    }

    /**
     * Creates a filter for a scan after {@code tail}.
     *
     * @param copiedEndOffset the end of a batch that is known to be a sink's
     */
    CopiedBatchFilter(BiPredicate<Long, OriginHeader> isPlausible, @Nullable StoredTail tail, long copiedEndOffset) {
        this.isPlausible = isPlausible;
        this.copiedEndOffset = copiedEndOffset;
        if (tail != null) {
            sinkProducerId = tail.producerId();
            producerMayChange = false;
            nextOffset = tail.end().offset();
        }
    }

    /** Adds the next batch, and returns whether it has copied records. */
    public boolean acceptBatch(LogBatch batch) {
        producerMayChange |= batch.isMarker() || batch.baseOffset() != nextOffset;
        nextOffset = batch.lastOffset() + 1;
        if (batch.isMarker()) {
            markerProducerIds.add(batch.producerId());
        }
        if (batch.kind() != LogBatch.Kind.NON_TRANSACTIONAL || batch.producerId() < 0) {
            return false;
        }
        boolean identified = batch.producerId() == sinkProducerId
                || markerProducerIds.contains(batch.producerId())
                || nextOffset == copiedEndOffset;
        if (!identified && !(producerMayChange && hasPlausibleHeader(batch))) {
            return false;
        }
        // A primary ID starts at epoch 1, and an idempotent application at 0.
        if (identified || batch.producerEpoch() > 0) {
            sinkProducerId = batch.producerId();
            producerMayChange = false;
        }
        return true;
    }

    private boolean hasPlausibleHeader(LogBatch batch) {
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            return record != null
                    && OriginHeader.find(record.headers())
                            .filter(header -> isPlausible.test(record.offset(), header))
                            .isPresent();
        }
    }
}
