package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicIdPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BrokerFencingIT extends FencingContract {
    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("fencing");

    @AfterEach
    void closeEventLoop() {
        eventLoop.close();
    }

    @Override
    Clients createPartition(String topic) throws Exception {
        try (Admin admin = kafka.createAdmin()) {
            TopicIdPartition partition = TestTopics.createTopic(
                    admin, new NewTopic(topic, 1, (short) 1).configs(Map.of("retention.ms", "-1")));
            return CompletableFuture.supplyAsync(
                            () -> new Clients(
                                    eventLoop,
                                    partition,
                                    new BrokerProduceClient(eventLoop),
                                    new BrokerTransactionClient(eventLoop),
                                    new BrokerLogReader(eventLoop, Duration.ofMillis(10))),
                            eventLoop)
                    .get();
        }
    }

    @Test
    void readsTheBrokersTimeouts() {
        ProduceClient client = CompletableFuture.supplyAsync(() -> new BrokerProduceClient(eventLoop), eventLoop)
                .join();
        BrokerTimeouts expected = new BrokerTimeouts(Duration.ofDays(1), Duration.ofDays(7), Duration.ofSeconds(665));
        eventLoop.execute(() -> client.refreshMetadata(() -> {}));

        waitUntil(() -> CompletableFuture.supplyAsync(client::getBrokerTimeouts, eventLoop)
                .join()
                .equals(expected));

        assertThat(expected)
                .matches(BrokerTimeouts::isProducerStateLongLived)
                .matches(BrokerTimeouts::isTransactionalIdLongLived);
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .until(condition::getAsBoolean);
    }
}
