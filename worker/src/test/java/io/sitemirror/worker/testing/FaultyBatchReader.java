package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;

/** Delivers batches whose decoding throws an unexpected exception, in the partitions that {@code isFaulty} selects. */
public final class FaultyBatchReader extends ForwardingLogReader {
    public static final String MESSAGE = "injected fault";

    private final LogReader delegate;
    private final Predicate<TopicIdPartition> isFaulty;

    public FaultyBatchReader(LogReader delegate, Predicate<TopicIdPartition> isFaulty) {
        super(delegate);
        this.delegate = delegate;
        this.isFaulty = isFaulty;
    }

    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        return new InterceptingReader(delegate, chunk -> isFaulty.test(partition) ? injectFaults(chunk) : chunk)
                .openCursor(partition, position, isolation, listener);
    }

    private static LogChunk injectFaults(LogChunk chunk) {
        return new LogChunk(
                chunk.batches().stream().map(FaultyBatchReader::injectFault).toList(),
                chunk.nextPosition(),
                chunk.logStartOffset(),
                chunk.lastStableOffset(),
                chunk.highWatermark(),
                chunk.firstOmittedOffset());
    }

    private static LogBatch injectFault(LogBatch batch) {
        return batch.isMarker()
                ? batch
                : new LogBatch(
                        batch.baseOffset(),
                        batch.lastOffset(),
                        batch.leaderEpoch(),
                        batch.producerId(),
                        batch.producerEpoch(),
                        batch.baseSequence(),
                        batch.kind(),
                        batch.codec(),
                        batch.size(),
                        batch.maxTimestamp(),
                        () -> {
                            throw new IllegalStateException(MESSAGE);
                        });
    }
}
