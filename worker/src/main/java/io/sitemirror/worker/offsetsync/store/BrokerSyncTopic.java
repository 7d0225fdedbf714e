package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.BufferExhaustedException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SyncTopic} in the site's Kafka cluster. It does not use {@code KafkaProducer}, whose metadata requests would
 * make brokers recreate a deleted topic with their default partition count and cleanup policy.
 */
public final class BrokerSyncTopic implements SyncTopic {
    /** Small segments bound what a restarted worker reads; the lag lets running workers read each progress batch. */
    private static final Map<String, String> TOPIC_CONFIGS = Map.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(8 << 20),
            TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
            "15000");
    /** Records carry versions, so the duplicates of a producer without idempotence are harmless. */
    private static final ProducerIdentity NO_PRODUCER = new ProducerIdentity("", -1, (short) -1);

    private static final long FLUSH_TIMEOUT_MS = 2_000;
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final Duration DELIVERY_TIMEOUT = BatchingSyncRecorder.SNAPSHOT_INTERVAL;
    private static final int MAX_BATCH_BYTES = 900_000;
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final Header[] NO_HEADERS = {};

    private record PendingRecord(
            ByteBuffer key, @Nullable ByteBuffer value, Consumer<@Nullable Exception> onCompletion) {
        int getSize() {
            return ProduceBatch.getMaxRecordSize(key.remaining() + (value == null ? 0 : value.remaining()), 0);
        }
    }

    private final Scheduler scheduler;
    private final ProduceClient client;
    private final InternalTopics internalTopics;
    private final List<PartitionQueue> queues =
            List.of(new PartitionQueue(SNAPSHOT_PARTITION), new PartitionQueue(PROGRESS_PARTITION));
    private volatile Uuid topicId = Uuid.ZERO_UUID;
    private Runnable onIdle = () -> {};

    public BrokerSyncTopic(Scheduler scheduler, ProduceClient client, InternalTopics internalTopics) {
        this.scheduler = scheduler;
        this.client = client;
        this.internalTopics = internalTopics;
    }

    @Override
    public void ensureExists(Consumer<Uuid> onReady) {
        internalTopics.ensureTopic(NAME, PARTITION_COUNT, TOPIC_CONFIGS).thenAccept(description -> {
            topicId = description.topicId();
            onReady.accept(description.topicId());
        });
    }

    @Override
    public void append(int partition, byte[] key, byte @Nullable [] value, Consumer<@Nullable Exception> onCompletion) {
        queues.get(partition)
                .addRecord(new PendingRecord(
                        ByteBuffer.wrap(key), value == null ? null : ByteBuffer.wrap(value), onCompletion));
    }

    /** Blocks another thread for a bounded time until all records have been written. */
    public void flush() {
        CompletableFuture<Boolean> idle = new CompletableFuture<>();
        scheduler.execute(() -> {
            onIdle = () -> idle.complete(true);
            notifyIfIdle();
        });
        idle.completeOnTimeout(false, FLUSH_TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
    }

    private void notifyIfIdle() {
        if (queues.stream().noneMatch(queue -> queue.sending)) {
            onIdle.run();
        }
    }

    /** Keeps one batch in flight, which preserves the order of a key's records. */
    private final class PartitionQueue implements AppendListener {
        private final int partition;
        private final Queue<PendingRecord> queued = new ArrayDeque<>();
        private final List<PendingRecord> inFlight = new ArrayList<>();
        private int queuedBytes;
        private int inFlightBytes;
        private long deadlineNanos;
        private boolean sending;

        PartitionQueue(int partition) {
            this.partition = partition;
        }

        void addRecord(PendingRecord record) {
            if (queuedBytes > MAX_QUEUED_BYTES) {
                record.onCompletion()
                        .accept(new BufferExhaustedException(queuedBytes + " bytes are queued for " + NAME));
                return;
            }
            queued.add(record);
            queuedBytes += record.getSize();
            if (!sending) {
                sending = true;
                scheduler.execute(this::startBatch);
            }
        }

        @Override
        public void onAppended(long baseOffset) {
            finishBatch(null);
        }

        @Override
        public void onRejected(KafkaException error) {
            if (deadlineNanos - scheduler.getNanoTime() > 0) {
                scheduler.schedule(RETRY_BACKOFF, this::sendBatch);
            } else {
                finishBatch(error);
            }
        }

        @Override
        public void onOutcomeUnknown(KafkaException error) {
            onRejected(error);
        }

        private void startBatch() {
            inFlightBytes = 0;
            do {
                inFlightBytes += queued.element().getSize();
                inFlight.add(queued.remove());
            } while (!queued.isEmpty() && inFlightBytes + queued.element().getSize() <= MAX_BATCH_BYTES);
            queuedBytes -= inFlightBytes;
            deadlineNanos = scheduler.getNanoTime() + DELIVERY_TIMEOUT.toNanos();
            sendBatch();
        }

        private void sendBatch() {
            ProduceBatch.Builder batch =
                    new ProduceBatch.Builder(NO_PRODUCER, -1, "none", ProduceBatch.HEADER_SIZE + inFlightBytes);
            long timestamp = scheduler.getCurrentTimeMillis();
            inFlight.forEach(record -> batch.addRecord(timestamp, record.key(), record.value(), NO_HEADERS));
            client.createAppender(new TopicIdPartition(topicId, partition, NAME))
                    .append(batch.build(), this);
        }

        private void finishBatch(@Nullable KafkaException error) {
            inFlight.forEach(record -> record.onCompletion().accept(error));
            inFlight.clear();
            sending = !queued.isEmpty();
            if (sending) {
                startBatch();
            } else {
                notifyIfIdle();
            }
        }
    }
}
