package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.metadata.TopicLister;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.BufferExhaustedException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SyncTopic} in the site's Kafka cluster. It does not use {@code KafkaProducer}, whose metadata requests would
 * make brokers recreate a deleted topic with their default partition count and cleanup policy.
 */
public final class BrokerSyncTopic implements SyncTopic {
    /** Small segments bound what a restarted worker reads. */
    private static final int SEGMENT_BYTES = 1 << 20;

    /** Lets running workers read each progress batch. */
    private static final String COMPACTION_LAG_MS = "15000";

    /** Records carry versions, so the duplicates of a producer without idempotence are harmless. */
    private static final ProducerIdentity NO_PRODUCER = ProducerIdentity.NONE;

    private static final long FLUSH_TIMEOUT_MS = 2_000;
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);
    private static final Duration DELIVERY_TIMEOUT = BatchingSyncRecorder.SNAPSHOT_INTERVAL;
    private static final int MAX_BATCH_BYTES = 900_000;
    private static final int MAX_QUEUED_BYTES = 2 << 20;
    private static final Header[] NO_HEADERS = {};

    private record PendingRecord(
            ByteBuffer key, @Nullable ByteBuffer value, Consumer<@Nullable Exception> onCompletion) {
        int getSize() {
            return ProduceBatch.getMaxRecordSize(key.remaining() + (value == null ? 0 : value.remaining()), 0);
        }
    }

    private final KafkaEventLoop scheduler;
    private final ProduceClient client;
    private final InternalTopics internalTopics;
    private final Map<TopicPartition, PartitionQueue> queues = new HashMap<>();
    private final Map<String, Uuid> topicIds = new ConcurrentHashMap<>();
    private Runnable onIdle = () -> {};

    public BrokerSyncTopic(KafkaEventLoop scheduler, ProduceClient client, InternalTopics internalTopics) {
        this.scheduler = scheduler;
        this.client = client;
        this.internalTopics = internalTopics;
    }

    @Override
    public void findTopic(String name, boolean create, Consumer<@Nullable Uuid> onResult) {
        if (!create) {
            FaultHandler.guardStage(new TopicLister(scheduler).listTopics().whenComplete((topics, failure) -> {
                if (failure == null) {
                    onResult.accept(topics.containsKey(name) ? topics.get(name).topicId() : null);
                } else {
                    scheduler.schedule(RETRY_BACKOFF, () -> findTopic(name, false, onResult));
                }
            }));
            return;
        }
        Map<String, String> configs = name.equals(GAPS.topic()) || name.equals(HISTORIES.topic())
                ? Map.of(
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        Integer.toString(SEGMENT_BYTES),
                        TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
                        "1")
                : Map.of(
                        TopicConfig.SEGMENT_BYTES_CONFIG,
                        Integer.toString(SEGMENT_BYTES),
                        TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG,
                        COMPACTION_LAG_MS);
        FaultHandler.guardStage(internalTopics
                .ensureTopic(name, SyncTopic.getPartitionCount(name), configs)
                .thenAccept(description -> {
                    topicIds.put(name, description.topicId());
                    onResult.accept(description.topicId());
                }));
    }

    @Override
    public void append(
            TopicPartition partition, byte[] key, byte @Nullable [] value, Consumer<@Nullable Exception> onCompletion) {
        queues.computeIfAbsent(partition, PartitionQueue::new)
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
        if (queues.values().stream().noneMatch(queue -> queue.sending)) {
            onIdle.run();
        }
    }

    /** Keeps one batch in flight, which preserves the order of a key's records. */
    private final class PartitionQueue implements AppendListener {
        private final TopicPartition partition;
        private final Queue<PendingRecord> queued = new ArrayDeque<>();
        private final List<PendingRecord> inFlight = new ArrayList<>();
        private int queuedBytes;
        private int inFlightBytes;
        private long deadlineNanos;
        private boolean sending;

        PartitionQueue(TopicPartition partition) {
            this.partition = partition;
        }

        void addRecord(PendingRecord record) {
            if (queuedBytes > MAX_QUEUED_BYTES) {
                record.onCompletion()
                        .accept(new BufferExhaustedException(queuedBytes + " bytes are queued for " + partition));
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
            Uuid topicId = topicIds.get(partition.topic());
            if (topicId == null) {
                onRejected(new UnknownTopicOrPartitionException("Topic " + partition.topic() + " is being created"));
                return;
            }
            ProduceBatch.Builder batch =
                    new ProduceBatch.Builder(NO_PRODUCER, -1, "none", ProduceBatch.HEADER_SIZE + inFlightBytes);
            long timestamp = scheduler.getCurrentTimeMillis();
            inFlight.forEach(record -> batch.addRecord(timestamp, record.key(), record.value(), NO_HEADERS));
            client.createAppender(new TopicIdPartition(topicId, partition)).append(batch.build(), this);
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
