package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.offsetsync.search.AdoptedPositionSearch;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The copies in which positions wait for the origin's description of an adopted record, least recently queried first. */
final class AdoptedCopies {
    private final Map<TopicPartition, AdoptedPositionSearch> searches = new LinkedHashMap<>();

    void addCopy(TopicPartition partition, @Nullable AdoptedPositionSearch search) {
        if (search != null && search.hasQueries()) {
            searches.put(partition, search);
        }
    }

    void removeCopy(TopicPartition partition) {
        searches.remove(partition);
    }

    Map<String, List<AdoptedRecord>> listPositions(
            TopicCatalog catalog, Predicate<String> siteFilter, int maxCountPerSite) {
        Map<String, List<AdoptedRecord>> queriesBySite = new TreeMap<>();
        new LinkedHashMap<>(searches).forEach((partition, search) -> {
            RemoteTopic topic = catalog.remoteTopics().get(partition.topic());
            if (topic == null || !topic.exported() || !search.hasQueries()) {
                searches.remove(partition);
            } else if (siteFilter.test(topic.origin().site())) {
                List<AdoptedRecord> queries =
                        queriesBySite.computeIfAbsent(topic.origin().site(), unused -> new ArrayList<>());
                if (queries.size() < maxCountPerSite) {
                    searches.remove(partition);
                    searches.put(partition, search);
                }
                search.streamQueries()
                        .limit(maxCountPerSite - queries.size())
                        .forEach(query ->
                                queries.add(query.setTopic(topic.origin().name())
                                        .setPartition(partition.partition())
                                        .build()));
            }
        });
        return queriesBySite;
    }

    void locateRecords(String originSite, List<AdoptedRecord> records) {
        for (AdoptedRecord record : records) {
            String topic = OriginPartition.getRemoteTopicName(originSite, record.getTopic());
            AdoptedPositionSearch search = searches.get(new TopicPartition(topic, record.getPartition()));
            if (search != null) {
                search.applyAnswer(record);
            }
        }
    }
}
