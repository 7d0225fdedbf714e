package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/**
 * One partition within one session.
 *
 * @param onError receives failures that are being retried
 * @param boundary runs the timers and callbacks of the partition
 */
public record FenceScope(
        ProducerSession session, PartitionAppender appender, Consumer<KafkaException> onError, FaultBoundary boundary) {
    static final Duration INCIDENT_POLL_INTERVAL = Duration.ofMillis(50);

    public FenceContext context() {
        return session.getContext();
    }

    /** Ends the session because of {@code event}, a clause whose subject is the partition. */
    public void restartProducerSession(String event) {
        session.restartProducerSession(appender.getPartition().topicPartition() + " " + event);
    }

    /** Makes the partition's {@link PartitionTakeover} obsolete, so that another one follows in the same session. */
    void repeatTakeover() {
        session.getObsoleteTakeovers().add(appender.getPartition().topicPartition());
    }

    LogReader getReader() {
        return new GuardedLogReader(context().reader, boundary);
    }

    Cancellable findHighWatermark(Consumer<Long> onResult) {
        return getReader()
                .listOffsetByTopicId(
                        appender.getPartition(),
                        LogReader.LATEST_TIMESTAMP,
                        IsolationLevel.READ_UNCOMMITTED,
                        onResult,
                        onError);
    }

    Cancellable findProducerStates(Consumer<Map<Long, ProducerState>> onResult) {
        return getReader().findProducerStatesByTopicId(appender.getPartition(), onResult, onError);
    }

    /**
     * Returns whether the offset syncs may not pass {@code foreignOffset} yet. A successor reads only from their end, so it
     * would not find that record again if a crash lost its incident.
     */
    boolean isForeignRecordUnstored(long foreignOffset) {
        return foreignOffset >= 0
                && context()
                        .incidents
                        .isAwaitingStorage(
                                appender.getPartition().topicPartition().toString());
    }
}
