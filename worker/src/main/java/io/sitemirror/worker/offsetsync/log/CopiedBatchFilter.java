package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Separates a sink's batches from those of an application that forwards origin headers. No header makes a batch a
 * copied one. Its producer ID must be in the offset map, have written a mapped record, or have written a marker: no
 * stock producer writes both markers and non-transactional batches.
 */
public final class CopiedBatchFilter {
    /** An evicted verdict is looked up again. */
    private static final int MAX_VERDICT_COUNT = 1_024;

    /** Whether a batch has copied records. */
    public enum Verdict {
        COPIED,
        /** A marker, or another application's batch. */
        NOT_COPIED,
        /** The headers prove nothing, but a consumer must not pass the records. */
        UNKNOWN
    }

    private final Long2ObjectLinkedOpenHashMap<Verdict> verdictsByProducerId = new Long2ObjectLinkedOpenHashMap<>(4);
    private final Supplier<MappedRecords> map;
    private final long copiedEndOffset;
    private final Pass mainPass = new Pass();

    /** Creates a filter for a scan that starts anywhere. The ranges of {@code map} must be valid for the log. */
    public CopiedBatchFilter(Supplier<MappedRecords> map) {
        this(map, Long.MAX_VALUE);
    }

    /** {@code copiedEndOffset} is the end of the last copied batch. */
    CopiedBatchFilter(Supplier<MappedRecords> map, long copiedEndOffset) {
        this.map = map;
        this.copiedEndOffset = copiedEndOffset;
    }

    /** Classifies the next batch in log order, or the previous one again. Markers must be passed too. */
    public Verdict classifyBatch(LogBatch batch) {
        return mainPass.classifyBatch(batch);
    }

    /**
     * Looks for evidence about the producer of an {@link Verdict#UNKNOWN} batch, which {@code onFinished} can then
     * classify again. Returns null, and never runs {@code onFinished}, if a lookup has already found none.
     */
    public @Nullable Cancellable identifyProducer(
            LogReader reader,
            TopicIdPartition copy,
            LogBatch batch,
            Consumer<KafkaException> onError,
            Runnable onFinished) {
        if (verdictsByProducerId.containsKey(batch.producerId())) {
            return null;
        }
        List<Long> copiedOffsets = new ArrayList<>(map.get().getAdjacentRecordOffsets(batch.baseOffset()));
        if (copiedEndOffset != Long.MAX_VALUE) {
            copiedOffsets.add(0, copiedEndOffset - 1);
        }
        ProducerIdentification identification = new ProducerIdentification(this, reader, copy, batch, onError, () -> {
            setVerdict(batch.producerId(), getVerdict(batch.producerId()));
            onFinished.run();
        });
        identification.start(copiedOffsets);
        return identification;
    }

    Verdict getVerdict(long producerId) {
        return verdictsByProducerId.getOrDefault(producerId, Verdict.UNKNOWN);
    }

    Verdict setVerdict(long producerId, Verdict verdict) {
        verdictsByProducerId.putAndMoveToLast(producerId, verdict);
        if (verdictsByProducerId.size() > MAX_VERDICT_COUNT) {
            verdictsByProducerId.removeFirst();
        }
        return verdict;
    }

    /** Learns about producers from consecutive {@code batches} of any part of the copy. */
    void addEvidence(List<LogBatch> batches) {
        batches.forEach(new Pass()::classifyBatch);
    }

    /** One sequence of batches in log order. */
    private final class Pass {
        private long nextOffset;
        /** Whether every entry since a copied batch, or since a marker at offset 0, has been seen. */
        private boolean contiguous;

        private boolean followsMarker;

        Verdict classifyBatch(LogBatch batch) {
            contiguous &= batch.baseOffset() == nextOffset || batch.lastOffset() + 1 == nextOffset;
            nextOffset = batch.lastOffset() + 1;
            if (batch.isMarker()) {
                contiguous |= batch.baseOffset() == 0;
                followsMarker = true;
                setVerdict(batch.producerId(), Verdict.COPIED);
            }
            if (batch.kind() != LogBatch.Kind.NON_TRANSACTIONAL
                    || batch.producerId() < 0
                    || batch.baseOffset() >= copiedEndOffset) {
                return Verdict.NOT_COPIED;
            }
            Verdict verdict = nextOffset == copiedEndOffset
                    ? setVerdict(batch.producerId(), Verdict.COPIED)
                    : getVerdict(batch.producerId());
            if (verdict == Verdict.UNKNOWN) {
                verdict = classifyNewProducer(batch, map.get());
            }
            if (verdict == Verdict.COPIED) {
                contiguous = true;
                followsMarker = false;
            }
            return verdict;
        }

        private Verdict classifyNewProducer(LogBatch batch, MappedRecords currentMap) {
            if (currentMap.hasSinkProducer(batch.producerId())
                    || currentMap.mapsOffset(batch.baseOffset(), nextOffset)) {
                return setVerdict(batch.producerId(), Verdict.COPIED);
            }
            // A sink changes its producer ID after a marker of the new ID, or after a claim, which has no epoch 0.
            boolean hasAllVerdicts = verdictsByProducerId.size() < MAX_VERDICT_COUNT;
            if (hasAllVerdicts && contiguous && (!followsMarker || batch.producerEpoch() == 0)) {
                return setVerdict(batch.producerId(), Verdict.NOT_COPIED);
            }
            try (RecordIterator records = batch.openValidRecords()) {
                LogRecord record = records.readNext();
                boolean plausible = record != null
                        && OriginHeader.find(record.headers())
                                .filter(header -> currentMap.mayContainRecord(record.offset(), header))
                                .isPresent();
                return plausible ? Verdict.UNKNOWN : Verdict.NOT_COPIED;
            }
        }
    }
}
