package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** Blocking access to the catalog topic, or another one in its format. Thread-safe. */
public final class CatalogLog {
    public static final String TOPIC = TopicNames.INTERNAL_PREFIX + "catalog";
    static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

    private final TopicAppender appender;

    CatalogLog(KafkaClients clients, String topic) {
        appender = new TopicAppender(clients, topic);
    }

    /** Writes tombstones for {@code deletions} and then {@code entries}, in order, and returns the offset after them. */
    long appendEntries(Collection<? extends CatalogEntry> entries, Collection<? extends CatalogEntry> deletions) {
        List<TopicAppender.Entry> records = new ArrayList<>();
        deletions.forEach(entry -> records.add(new TopicAppender.Entry(entry.getKey(), null)));
        entries.forEach(entry -> records.add(new TopicAppender.Entry(entry.getKey(), CatalogCodec.encodeEntry(entry))));
        return appender.appendRecords(records);
    }
}
