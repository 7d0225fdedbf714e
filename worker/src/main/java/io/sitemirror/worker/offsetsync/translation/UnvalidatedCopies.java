package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/** The copies in which positions wait for the origin's verdict on the copy's end, least recently queried first. */
final class UnvalidatedCopies {
    private final Map<TopicPartition, CopyTranslator> translators = new LinkedHashMap<>();

    void addCopy(TopicPartition partition, CopyTranslator translator) {
        translators.put(partition, translator);
    }

    void removeCopy(TopicPartition partition) {
        translators.remove(partition);
    }

    Map<String, List<CopyEnd>> listEnds(TopicCatalog catalog, Predicate<String> siteFilter, int maxCountPerSite) {
        Map<String, List<CopyEnd>> endsBySite = new TreeMap<>();
        new LinkedHashMap<>(translators).forEach((partition, translator) -> {
            RemoteTopic topic = catalog.remoteTopics().get(partition.topic());
            CopyEnd.Builder end = translator.describeUnvalidatedEnd();
            if (topic == null || end == null) {
                translators.remove(partition);
            } else if (siteFilter.test(topic.origin().site())) {
                List<CopyEnd> ends = endsBySite.computeIfAbsent(topic.origin().site(), unused -> new ArrayList<>());
                if (ends.size() < maxCountPerSite) {
                    ends.add(end.setTopic(topic.origin().name())
                            .setPartition(partition.partition())
                            .build());
                    translators.remove(partition);
                    translators.put(partition, translator);
                }
            }
        });
        return endsBySite;
    }
}
