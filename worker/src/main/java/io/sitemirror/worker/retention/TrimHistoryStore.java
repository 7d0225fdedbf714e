package io.sitemirror.worker.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.proto.TrimRecord;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps each {@link TrimHistory} in an internal topic, so that a change of leader does not restart the delays. */
final class TrimHistoryStore {
    static final String TOPIC = TopicNames.INTERNAL_PREFIX + "log-starts";

    private static final Logger LOG = LoggerFactory.getLogger(TrimHistoryStore.class);
    private static final String KEY_PREFIX = "v1/";

    private final Map<String, TrimHistory> historiesByKey = new HashMap<>();
    private final Set<String> changedKeys = new HashSet<>();
    private final KafkaClients clients;
    private final InternalTopics internalTopics;
    private boolean loaded;

    TrimHistoryStore(KafkaClients clients, InternalTopics internalTopics) {
        this.clients = clients;
        this.internalTopics = internalTopics;
    }

    /** Reads the topic at the first call, and removes the histories of copies other than {@code topicIds}. */
    void loadHistories(Set<Uuid> topicIds) {
        if (!loaded) {
            ensureTopic();
            try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
                reader.readRanges(reader.getLogRanges(List.of(new TopicPartition(TOPIC, 0))), (partition, record) -> {
                    applyRecord(record);
                    return true;
                });
            }
            loaded = true;
        }
        Set<String> prefixes =
                topicIds.stream().map(topicId -> KEY_PREFIX + topicId).collect(Collectors.toSet());
        List.copyOf(historiesByKey.keySet()).stream()
                .filter(key -> !prefixes.contains(StringUtils.substringBeforeLast(key, "/")))
                .forEach(key -> setHistory(key, TrimHistory.EMPTY));
    }

    TrimHistory getHistory(CopyId copy) {
        return historiesByKey.getOrDefault(toKey(copy), TrimHistory.EMPTY);
    }

    void setHistory(CopyId copy, TrimHistory history) {
        setHistory(toKey(copy), history);
    }

    /** Writes the histories that have changed since the last successful call. */
    void storeChanges() {
        if (changedKeys.isEmpty()) {
            return;
        }
        ensureTopic();
        new TopicAppender(clients, TOPIC)
                .appendRecords(changedKeys.stream()
                        .map(key -> new TopicAppender.Entry(key, encodeHistory(historiesByKey.get(key))))
                        .toList());
        changedKeys.clear();
    }

    private void setHistory(String key, TrimHistory history) {
        if (history.isEmpty()
                ? historiesByKey.remove(key) != null
                : !history.equals(historiesByKey.put(key, history))) {
            changedKeys.add(key);
        }
    }

    private void ensureTopic() {
        TopicAdmin.getResult(internalTopics.ensureTopic(TOPIC, 1, Map.of()));
    }

    private static String toKey(CopyId copy) {
        return KEY_PREFIX + copy.topicId() + "/" + copy.partition();
    }

    private void applyRecord(LogRecord record) {
        String key = record.key() == null
                ? ""
                : UTF_8.decode(record.key().duplicate()).toString();
        historiesByKey.remove(key);
        if (record.value() != null && key.startsWith(KEY_PREFIX)) {
            try {
                historiesByKey.put(
                        key, decodeHistory(TrimRecord.parseFrom(record.value().duplicate())));
            } catch (InvalidProtocolBufferException e) {
                LOG.warn("Skipping offset {} of {}: {}", record.offset(), TOPIC, e.getMessage());
            }
        }
    }

    private static TrimHistory decodeHistory(TrimRecord message) {
        return new TrimHistory(
                TopicIds.fromProto(message.getOriginTopicId()),
                message.getLogStartsList().stream()
                        .map(start -> new TrimHistory.LogStart(start.getTimeMs(), start.getOriginOffset()))
                        .toList(),
                message.getReplacementsList().stream()
                        .map(entry -> new TrimHistory.Replacement(
                                entry.getTimeMs(), entry.getCopyEndOffset(), entry.getRetentionMs()))
                        .toList());
    }

    private static byte @Nullable [] encodeHistory(@Nullable TrimHistory history) {
        if (history == null) {
            return null;
        }
        TrimRecord.Builder message =
                TrimRecord.newBuilder().setOriginTopicId(TopicIds.toProto(history.originTopicId()));
        history.logStarts()
                .forEach(start ->
                        message.addLogStartsBuilder().setTimeMs(start.timeMs()).setOriginOffset(start.originOffset()));
        history.replacements()
                .forEach(entry -> message.addReplacementsBuilder()
                        .setTimeMs(entry.timeMs())
                        .setCopyEndOffset(entry.copyEndOffset())
                        .setRetentionMs(entry.retentionMs()));
        return message.build().toByteArray();
    }
}
