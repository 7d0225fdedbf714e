package io.sitemirror.worker.kafka.log;

import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.BrokerProduceClient;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import java.time.Duration;

/** The clients of the internal topics that share one event loop, and therefore its connections. */
public record LogClients(KafkaEventLoop eventLoop, LogReader reader, ProduceClient producer) {
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(20);

    public static LogClients create(KafkaEventLoop eventLoop) {
        return new LogClients(
                eventLoop,
                new BrokerLogReader(eventLoop, FETCH_INTERVAL),
                new BrokerProduceClient(eventLoop).limitConnections(1));
    }
}
