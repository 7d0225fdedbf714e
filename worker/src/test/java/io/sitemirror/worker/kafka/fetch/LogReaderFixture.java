package io.sitemirror.worker.kafka.fetch;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;

/** A reader, an admin client and a producer for one embedded cluster. */
final class LogReaderFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    final Admin admin;
    final LogReader reader;
    private final EmbeddedKafka kafka;
    private final KafkaEventLoop eventLoop;
    private final Producer<String, String> producer;

    LogReaderFixture(EmbeddedKafka kafka) {
        this.kafka = kafka;
        admin = kafka.createAdmin();
        eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop("reader-test");
        reader = new BrokerLogReader(eventLoop, Duration.ofMillis(5));
        producer = createProducer(Map.of());
    }

    static void sendValues(Producer<String, String> producer, TopicIdPartition partition, String... values) {
        for (String value : values) {
            var unused = producer.send(new ProducerRecord<>(partition.topic(), partition.partition(), "key", value));
        }
        producer.flush();
    }

    void sendValues(TopicIdPartition partition, String... values) {
        sendValues(producer, partition, values);
    }

    Producer<String, String> createProducer(Map<String, Object> overrides) {
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.putAll(
                Map.of("linger.ms", 10_000, "max.request.size", 16 << 20, "max.in.flight.requests.per.connection", 1));
        properties.putAll(overrides);
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    /** Creates a topic with a unique name and returns its only partition. */
    TopicIdPartition createPartition(Map<String, String> configs) throws Exception {
        return createTopic(new NewTopic("reader-" + Uuid.randomUuid(), 1, (short) 1).configs(configs));
    }

    TopicIdPartition createTopic(NewTopic topic) throws Exception {
        return TestTopics.createTopic(admin, topic);
    }

    <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, eventLoop)
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    void runOnLoop(Runnable task) {
        callOnLoop(() -> {
            task.run();
            return task;
        });
    }

    CompletableFuture<Long> listOffset(TopicPartition partition, long timestampMs, IsolationLevel isolation) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        eventLoop.execute(() -> reader.listOffset(partition, timestampMs, isolation, result::complete, error -> {}));
        return result;
    }

    RecordingCursor openCursor(TopicIdPartition partition, long offset) {
        return openCursor(partition, LogPosition.ofOffset(offset), IsolationLevel.READ_COMMITTED);
    }

    RecordingCursor openCursor(TopicIdPartition partition, LogPosition position, IsolationLevel isolation) {
        RecordingCursor listener = new RecordingCursor();
        listener.cursor = callOnLoop(() -> reader.openCursor(partition, position, isolation, listener));
        return listener;
    }

    @Override
    public void close() {
        eventLoop.close();
        producer.close();
        admin.close();
    }

    /** Describes records as {@code offset:value}, and other events by name. */
    static final class RecordingCursor implements LogListener {
        final Queue<String> events = new ConcurrentLinkedQueue<>();
        final Queue<LogRecord> records = new ConcurrentLinkedQueue<>();
        final Queue<LogBatch> batches = new ConcurrentLinkedQueue<>();
        final Queue<KafkaException> errors = new ConcurrentLinkedQueue<>();
        volatile LogChunk lastChunk;
        LogCursor cursor;

        void waitForEvents(String... expected) {
            waitUntil(() -> assertThat(events.size()).isGreaterThanOrEqualTo(expected.length));
            assertThat(List.copyOf(events)).isEqualTo(List.of(expected));
        }

        @Override
        public void onChunk(LogChunk chunk) {
            lastChunk = chunk;
            for (LogBatch batch : chunk.batches()) {
                batches.add(batch);
                if (batch.isMarker()) {
                    events.add(batch.baseOffset() + ":" + batch.kind());
                }
                for (LogRecord record : batch.readRecords()) {
                    records.add(record);
                    events.add(record.offset() + ":"
                            + (record.value() == null
                                    ? null
                                    : UTF_8.decode(record.value().duplicate())));
                }
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            events.add("deleted " + firstLostOffset + " to " + logStartOffset);
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            events.add("truncated " + previousOffset + " to " + divergence.offset());
        }

        @Override
        public void onError(KafkaException error) {
            errors.add(error);
        }
    }
}
