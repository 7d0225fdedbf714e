package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Answers lookups by name with the offset 500 of a deleted topic, as the former leader of a recreated one can. */
public final class StaleLeaderReader extends ForwardingLogReader {
    private static final long STALE_OFFSET = 500;

    private final Scheduler scheduler;

    public StaleLeaderReader(LogReader delegate, Scheduler scheduler) {
        super(delegate);
        this.scheduler = scheduler;
    }

    @Override
    public Cancellable listOffset(
            TopicPartition partition,
            long timestampMs,
            IsolationLevel isolation,
            Consumer<Long> onResult,
            Consumer<KafkaException> onError) {
        return scheduler.schedule(Duration.ZERO, () -> onResult.accept(STALE_OFFSET));
    }

    @Override
    public Cancellable findEpochEnd(
            TopicPartition partition,
            int leaderEpoch,
            Consumer<LogPosition> onResult,
            Consumer<KafkaException> onError) {
        return scheduler.schedule(Duration.ZERO, () -> onResult.accept(new LogPosition(leaderEpoch, STALE_OFFSET)));
    }
}
