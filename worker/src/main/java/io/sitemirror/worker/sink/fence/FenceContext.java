package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;

/** The I/O that a worker's fences share. All of it calls back on {@code scheduler}. */
public record FenceContext(
        Scheduler scheduler,
        ProduceClient producer,
        TransactionClient transactions,
        LogReader reader,
        SyncRecorder syncs) {

    /**
     * Returns both the age up to which a timestamp counts as recent and the interval between keep-alive markers. Their
     * sum is half of the producer expiration; the other half is slack for clock skew and missed markers.
     */
    public Duration getRenewalInterval() {
        return Duration.ofMillis(producer.getProducerExpirationMs() / 4);
    }
}
