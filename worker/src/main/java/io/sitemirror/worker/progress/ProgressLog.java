package io.sitemirror.worker.progress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Follows the progress topic, and stores the times of this worker's shards. Nothing waits for it. */
public final class ProgressLog {
    private static final String TOPIC = TopicNames.INTERNAL_PREFIX + "progress";
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final Map<String, String> CONFIGS =
            Map.of(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(1 << 20));

    private final Map<String, Long> storedTimes = new ConcurrentHashMap<>();
    private final Listener listener = new Listener();
    private final KafkaEventLoop eventLoop;
    private final InternalTopics internalTopics;
    private final Supplier<WorkerSample> sampler;
    private final ProgressTracker tracker;
    private volatile boolean loaded;
    private Runnable topicOpener = () -> {};
    private Cancellable cursor = () -> {};
    private @Nullable PartitionAppender appender;
    private boolean appendPending;

    private ProgressLog(
            String site,
            KafkaEventLoop eventLoop,
            InternalTopics internalTopics,
            Membership membership,
            Supplier<WorkerSample> sampler) {
        this.eventLoop = eventLoop;
        this.internalTopics = internalTopics;
        this.sampler = sampler;
        tracker = new ProgressTracker(
                site, membership, key -> loaded ? storedTimes.getOrDefault(key.encodeKey(), Long.MAX_VALUE) : null);
    }

    public static ProgressLog start(
            String site,
            LogClients clients,
            InternalTopics internalTopics,
            Membership membership,
            Supplier<WorkerSample> sampler) {
        KafkaEventLoop eventLoop = clients.eventLoop();
        ProgressLog log = new ProgressLog(site, eventLoop, internalTopics, membership, sampler);
        eventLoop.execute(() -> {
            log.topicOpener = () -> log.openTopic(clients.reader(), clients.producer());
            log.topicOpener.run();
            eventLoop.scheduleRepeatedly(INTERVAL, log::storeTimes);
        });
        return log;
    }

    /** Returns the worker's sample, with lags and ages that include the time before its takeovers. Thread-safe. */
    public WorkerSample createSample() {
        return tracker.adjustSample(sampler.get(), eventLoop.getCurrentTimeMillis());
    }

    private void openTopic(LogReader reader, ProduceClient producer) {
        cursor.cancel();
        appender = null;
        FaultHandler.guardStage(internalTopics
                .ensureTopic(TOPIC, 1, CONFIGS)
                .thenAcceptAsync(
                        topic -> {
                            TopicIdPartition partition = new TopicIdPartition(topic.topicId(), 0, TOPIC);
                            appender = producer.createAppender(partition);
                            cursor = reader.openCursor(
                                    partition, LogPosition.ofOffset(0), IsolationLevel.READ_UNCOMMITTED, listener);
                        },
                        eventLoop));
    }

    /** A failed append is not retried, because the next one replaces it. */
    private void storeTimes() {
        createSample();
        Map<ProgressKey, Long> times = tracker.getCompleteTimes();
        if (appender == null || appendPending || times.isEmpty()) {
            return;
        }
        ProduceBatch.Builder batch = new ProduceBatch.Builder(ProducerIdentity.NONE, -1, "none", 0);
        times.forEach((key, timeMs) -> batch.addRecord(
                eventLoop.getCurrentTimeMillis(),
                UTF_8.encode(key.encodeKey()),
                ByteBuffer.allocate(Long.BYTES).putLong(0, timeMs),
                new Header[0]));
        appendPending = true;
        appender.append(batch.build(), listener);
    }

    private final class Listener implements LogListener, AppendListener {
        @Override
        public void onChunk(LogChunk chunk) {
            for (LogBatch batch : chunk.batches()) {
                for (LogRecord record : batch.readRecords()) {
                    if (record.key() != null
                            && record.value() != null
                            && record.value().remaining() == Long.BYTES) {
                        storedTimes.put(
                                UTF_8.decode(record.key().duplicate()).toString(),
                                record.value().duplicate().getLong());
                    }
                }
            }
            if (chunk.nextPosition().offset() >= chunk.highWatermark()) {
                loaded = true;
            }
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {}

        @Override
        public void onError(KafkaException error) {
            if (error instanceof UnknownTopicIdException) {
                topicOpener.run();
            }
        }

        @Override
        public void onAppended(long baseOffset) {
            appendPending = false;
        }

        @Override
        public void onRejected(KafkaException error) {
            appendPending = false;
        }

        @Override
        public void onOutcomeUnknown(KafkaException error) {
            appendPending = false;
        }
    }
}
