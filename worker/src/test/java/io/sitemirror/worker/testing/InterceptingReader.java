package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/** Passes every chunk through {@code interceptor}. */
public final class InterceptingReader extends ForwardingLogReader {
    private final UnaryOperator<LogChunk> interceptor;

    public InterceptingReader(LogReader delegate, UnaryOperator<LogChunk> interceptor) {
        super(delegate);
        this.interceptor = interceptor;
    }

    @Override
    public LogCursor openCursor(
            TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
        return super.openCursor(partition, position, isolation, new LogListener() {
            @Override
            public void onChunk(LogChunk chunk) {
                listener.onChunk(interceptor.apply(chunk));
            }

            @Override
            public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
                listener.onRecordsDeleted(firstLostOffset, logStartOffset);
            }

            @Override
            public void onTruncation(long previousOffset, LogPosition divergence) {
                listener.onTruncation(previousOffset, divergence);
            }

            @Override
            public void onError(KafkaException error) {
                listener.onError(error);
            }
        });
    }
}
