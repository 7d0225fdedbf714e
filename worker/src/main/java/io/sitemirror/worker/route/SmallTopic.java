package io.sitemirror.worker.route;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** A compacted internal topic with one partition, which is read as a whole. Its calls block, and throw {@link KafkaException}. */
public final class SmallTopic implements AutoCloseable {
    private static final long CREATION_TIMEOUT_SECONDS = 20;

    private final TopicPartition partition;
    private final KafkaClients clients;
    private final InternalTopics internalTopics;
    private @Nullable CompletableFuture<?> creation;
    private @Nullable RangeReader reader;

    public SmallTopic(String name, KafkaClients clients, InternalTopics internalTopics) {
        partition = new TopicPartition(name, 0);
        this.clients = clients;
        this.internalTopics = internalTopics;
    }

    /** Returns the last value of each key. */
    Map<String, byte[]> readValues() {
        Map<String, byte[]> values = new HashMap<>();
        try {
            ensureTopic();
            if (reader == null) {
                reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED);
            }
            reader.readRanges(reader.getLogRanges(List.of(partition)), (unused, record) -> {
                ByteBuffer key = record.key();
                ByteBuffer value = record.value();
                if (key != null) {
                    values.compute(
                            new String(copyBytes(key), UTF_8),
                            (sameKey, previous) -> value == null ? null : copyBytes(value));
                }
                return true;
            });
        } catch (KafkaException e) {
            close();
            throw e;
        }
        return values;
    }

    public void appendRecords(List<TopicAppender.Entry> entries) {
        if (!entries.isEmpty()) {
            // The producer could make the brokers create a deleted topic with their defaults.
            forgetCreation();
            ensureTopic();
            new TopicAppender(clients, partition.topic()).appendRecords(entries);
        }
    }

    /** Releases the reader. The next call starts another, and creates the topic if that has been deleted. */
    @Override
    public void close() {
        forgetCreation();
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private static byte[] copyBytes(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.duplicate().get(bytes);
        return bytes;
    }

    private void forgetCreation() {
        if (creation != null && creation.isDone()) {
            creation = null;
        }
    }

    private void ensureTopic() {
        if (creation == null) {
            creation = internalTopics.ensureTopic(
                    partition.topic(), 1, Map.of(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1"));
        }
        if (TopicAdmin.getResult(creation.thenApply(unused -> false)
                .completeOnTimeout(true, CREATION_TIMEOUT_SECONDS, TimeUnit.SECONDS))) {
            throw new TimeoutException("Cannot create or describe " + partition.topic());
        }
    }
}
