package io.sitemirror.gateway.site;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.runtime.DaemonThreads;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an internal topic from its start, on a thread of its own. A topic that does not exist counts as empty. */
public final class TopicTail implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TopicTail.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    /** A poll does not fail while the site is down. A request at this interval does, so that a restored site is read again. */
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);

    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private final KafkaClients clients;
    private final String site;
    private final String topic;
    private final Consumer<ConsumerRecord<byte[], byte[]>> onRecord;
    private final Runnable onCurrent;

    private volatile boolean closed;
    private volatile boolean current;
    private boolean failing;

    /**
     * Starts reading. After a failure it starts again, so {@code onRecord} can receive a record repeatedly.
     *
     * @param onRecord if it throws, the record is logged and ignored
     * @param onCurrent runs after each poll, once the records that existed at the start have been read
     */
    public TopicTail(
            KafkaClients clients,
            String site,
            String topic,
            Consumer<ConsumerRecord<byte[], byte[]>> onRecord,
            Runnable onCurrent) {
        this.clients = clients;
        this.site = site;
        this.topic = topic;
        this.onRecord = onRecord;
        this.onCurrent = onCurrent;
        DaemonThreads.createThread("gateway-tail-" + site + "-" + topic, this::readUntilClosed)
                .start();
    }

    /** Returns a new future that completes when all of {@code tails} are {@linkplain #getLoaded loaded}. */
    public static CompletableFuture<Void> awaitLoaded(Collection<TopicTail> tails) {
        return CompletableFuture.allOf(tails.stream().map(TopicTail::getLoaded).toArray(CompletableFuture[]::new));
    }

    /** Completes when the records that existed at the start have been read. */
    public CompletableFuture<Void> getLoaded() {
        return loaded;
    }

    /** Returns false from a failure until the topic has been read again, while {@code onRecord} gets outdated records. */
    public boolean isCurrent() {
        return current;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void readUntilClosed() {
        while (!closed) {
            try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer(
                    "gateway", IsolationLevel.READ_COMMITTED, Map.of(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, (int)
                            POLL_TIMEOUT.toMillis()))) {
                readTopic(consumer);
                current = false;
            } catch (KafkaException e) {
                current = false;
                if (!failing && !closed) {
                    LOG.warn("Cannot read {} at {}: {}", topic, site, e.toString());
                }
                failing = true;
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
            }
        }
    }

    /** Returns if the topic's partitions have changed. */
    private void readTopic(KafkaConsumer<byte[], byte[]> consumer) {
        List<TopicPartition> partitions = listPartitions(consumer);
        while (partitions.isEmpty() && !closed) {
            current = true;
            loaded.complete(null);
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            partitions = listPartitions(consumer);
        }
        current = false;
        consumer.assign(partitions);
        Map<TopicPartition, Long> unreachedEnds = new HashMap<>(consumer.endOffsets(partitions, REQUEST_TIMEOUT));
        failing = false;
        long checkTimeNanos = System.nanoTime();
        while (!closed) {
            unreachedEnds
                    .entrySet()
                    .removeIf(end -> consumer.position(end.getKey(), REQUEST_TIMEOUT) >= end.getValue());
            if (unreachedEnds.isEmpty()) {
                current = true;
                onCurrent.run();
                loaded.complete(null);
            }
            if (System.nanoTime() - checkTimeNanos > CHECK_INTERVAL.toNanos()) {
                checkTimeNanos = System.nanoTime();

                if (consumer.endOffsets(partitions, REQUEST_TIMEOUT).size()
                        != listPartitions(consumer).size()) {
                    return;
                }
            }
            // A poll also waits after it has passed markers, which can be the last entries.
            consumer.poll(unreachedEnds.isEmpty() ? POLL_TIMEOUT : Duration.ofMillis(20))
                    .forEach(this::applyRecord);
        }
    }

    private List<TopicPartition> listPartitions(KafkaConsumer<byte[], byte[]> consumer) {
        return consumer.partitionsFor(topic, REQUEST_TIMEOUT).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList();
    }

    private void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        try {
            onRecord.accept(record);
        } catch (RuntimeException e) {
            LOG.error(
                    "Ignoring offset {} of {}-{} at {}: {}",
                    record.offset(),
                    topic,
                    record.partition(),
                    site,
                    e.toString());
        }
    }
}
