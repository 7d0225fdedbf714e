package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.StoredTail;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Separates a sink's batches from those of an application that forwards origin headers. Batches are added in log order.
 *
 * <p>A sink changes its producer ID only after a marker. If no earlier entry identifies it, a {@link
 * ProducerSelection} of the following batches does, and the header must be plausible.
 */
public final class CopiedBatchFilter {
    private static final long UNKNOWN_PRODUCER_ID = -1;

    private final Set<Long> knownProducerIds = new HashSet<>();
    private final BiPredicate<Long, OriginHeader> isPlausible;
    private final long copiedEndOffset;
    private long sinkProducerId = UNKNOWN_PRODUCER_ID;
    private boolean producerMayChange = true;
    private long nextOffset;
    private @Nullable ProducerSelection selection;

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

    /** Records that a sink has used {@code producerId} anywhere in the copy. */
    public void addSinkProducerId(long producerId) {
        knownProducerIds.add(producerId);
    }

    /**
     * Examines the batches from the next one on. Returns false if {@link #acceptBatch} should wait until {@link
     * #continueLookAhead} has received those after {@code batches}.
     */
    public boolean startLookAhead(List<LogBatch> batches) {
        LogBatch batch = batches.get(0);
        if (selection != null && selection.getStartOffset() == batch.baseOffset()) {
            return true;
        }
        if (batch.isMarker() || batch.baseOffset() != nextOffset) {
            producerMayChange = true;
            selection = null;
        }
        if (selection != null || !producerMayChange || isIdentified(batch) || !hasPlausibleHeader(batch)) {
            return true;
        }
        selection = new ProducerSelection(batch.baseOffset(), this::isIdentified, this::hasPlausibleHeader);
        return selection.addBatches(batches);
    }

    /** Returns whether {@code batches} complete the look-ahead. */
    boolean continueLookAhead(List<LogBatch> batches) {
        return Objects.requireNonNull(selection).addBatches(batches);
    }

    /** Adds the next batch after {@link #startLookAhead}, and returns whether it has copied records. */
    public boolean acceptBatch(LogBatch batch) {
        nextOffset = batch.lastOffset() + 1;
        if (batch.isMarker()) {
            knownProducerIds.add(batch.producerId());
        }
        boolean identified = isIdentified(batch);
        boolean selected = producerMayChange && selection != null && selection.getProducerId() == batch.producerId();
        if (!identified && !(selected && hasPlausibleHeader(batch))) {
            return false;
        }
        // A primary ID starts at epoch 1, and an idempotent application at 0.
        if (identified || batch.producerEpoch() > 0) {
            sinkProducerId = batch.producerId();
            producerMayChange = false;
        }
        return true;
    }

    private static boolean isIdempotent(LogBatch batch) {
        return batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL && batch.producerId() >= 0;
    }

    private boolean isIdentified(LogBatch batch) {
        return isIdempotent(batch)
                && (batch.producerId() == sinkProducerId
                        || knownProducerIds.contains(batch.producerId())
                        || batch.lastOffset() + 1 == copiedEndOffset);
    }

    private boolean hasPlausibleHeader(LogBatch batch) {
        if (!isIdempotent(batch)) {
            return false;
        }
        try (RecordIterator records = batch.openValidRecords()) {
            LogRecord record = records.readNext();
            return record != null
                    && OriginHeader.find(record.headers())
                            .filter(header -> isPlausible.test(record.offset(), header))
                            .isPresent();
        }
    }
}
