package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.topic.admin.TopicConsumers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The server never answers, so a stock client's call waits for a timeout that a backward step would extend. */
class ClockStepTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final SteppedTime time = new SteppedTime();
    private ServerSocket server;
    private KafkaClients clients;

    @BeforeEach
    void startServer() throws IOException {
        server = new ServerSocket(0, 50, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
        clients = new KafkaClients(Map.of("bootstrap.servers", "127.0.0.1:" + server.getLocalPort()), time);
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void adminEndsItsPendingCallsAndAcceptsNewOnes() {
        Admin admin = clients.createAdmin("test");
        try {
            Future<String> pending = admin.describeCluster().clusterId();

            time.stepMs = -3_600_000;

            assertThat(pending).failsWithin(TIMEOUT).withThrowableThat().withCauseInstanceOf(TimeoutException.class);
            assertThat(admin.describeCluster().clusterId()).isNotDone();
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    @Test
    void adminClosesWhileACallbackUsesIt() {
        Admin admin = clients.createAdmin("test");
        Future<String> pending =
                admin.describeCluster().clusterId().whenComplete((clusterId, failure) -> admin.describeCluster());

        assertThat(CompletableFuture.runAsync(
                        () -> admin.close(Duration.ZERO),
                        task -> DaemonThreads.createThread("close", task).start()))
                .succeedsWithin(TIMEOUT);
        assertThat(pending).isDone();
    }

    @Test
    void consumerLeavesItsPoll() {
        KafkaConsumer<byte[], byte[]> consumer = new TopicConsumers(clients)
                .createConsumer(List.of(new TopicPartition("orders", 0)), IsolationLevel.READ_UNCOMMITTED);
        try {
            time.stepMs = -3_600_000;

            assertThatThrownBy(() -> consumer.poll(TIMEOUT)).isInstanceOf(WakeupException.class);
        } finally {
            TopicConsumers.closeConsumer(consumer);
        }
    }

    @Test
    void producerEndsItsWaitForMetadata() {
        try (KafkaProducer<String, byte[]> producer =
                clients.createProducer(clients.createProperties("test"), new StringSerializer())) {
            ProducerRecord<String, byte[]> record = new ProducerRecord<>("orders", new byte[1]);
            time.stepMs = -3_600_000;

            assertThatThrownBy(() -> producer.send(record).isDone()).isInstanceOf(KafkaException.class);
            assertThatThrownBy(() -> producer.send(record).isDone())
                    .as("a later send")
                    .isInstanceOf(KafkaException.class);
        }
    }
}
