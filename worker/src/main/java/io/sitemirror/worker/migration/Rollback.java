package io.sitemirror.worker.migration;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.MirrorMakerConnector;
import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.store.StoredMapReader;
import io.sitemirror.worker.offsetsync.store.SyncIndex;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Stores the progress of a site's stopped workers as that of MirrorMaker 2. */
public final class Rollback {
    /**
     * The partitions of the copies whose flow has an offset topic.
     *
     * @param unconfirmedPartitions those whose progress is unchanged, because the copy does not end as its offset map says
     */
    public record Report(int storedPartitionCount, List<String> unconfirmedPartitions) {}

    private Rollback() {}

    /** Throws {@link IOException}, and changes nothing, while a worker or one of the flows is running. */
    public static Report storeProgress(
            Admin admin,
            KafkaClients clients,
            TopicCatalog catalog,
            Function<String, MirrorMakerConnector> connectorsByOrigin)
            throws IOException {
        List<RemoteTopic> topics =
                selectTopics(new BrokerTargetCluster(admin, clients, connectorsByOrigin), catalog, connectorsByOrigin);
        List<ResumeOffsets.Copy> copies = new ArrayList<>();
        Map<TopicPartition, Long> offsets;
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            SyncIndex maps = StoredMapReader.readMaps(reader);
            for (RemoteTopic topic : topics) {
                for (int index = 0;
                        index < Math.min(topic.partitionCount(), topic.origin().partitionCount());
                        index++) {
                    OffsetMap map = maps.getMap(new CopyId(topic.topicId(), index));
                    copies.add(new ResumeOffsets.Copy(new TopicPartition(topic.name(), index), map, topic.origin()));
                }
            }
            offsets = ResumeOffsets.findOffsets(reader, copies);
        }
        Map<String, Object> properties = clients.createProperties("rollback");
        try (KafkaProducer<byte[], byte[]> producer = clients.createProducer(properties, new ByteArraySerializer())) {
            List<Future<RecordMetadata>> results = new ArrayList<>();
            offsets.forEach((partition, offset) -> {
                OriginTopic origin = requireNonNull(catalog.remoteTopics().get(partition.topic()))
                        .origin();
                results.add(producer.send(StoredProgress.createRecord(
                        connectorsByOrigin.apply(origin.site()),
                        new TopicPartition(origin.name(), partition.partition()),
                        offset)));
            });
            results.forEach(result -> TopicAdmin.getResult(result));
        }
        return new Report(
                offsets.size(),
                copies.stream()
                        .map(ResumeOffsets.Copy::partition)
                        .filter(partition -> !offsets.containsKey(partition))
                        .map(TopicPartition::toString)
                        .sorted()
                        .toList());
    }

    private static List<RemoteTopic> selectTopics(
            BrokerTargetCluster cluster,
            TopicCatalog catalog,
            Function<String, MirrorMakerConnector> connectorsByOrigin)
            throws IOException {
        if (cluster.hasMembers(GroupMembership.GROUP_ID)) {
            throw new IOException(
                    "Nothing was changed, because a worker of this site is running. Stop all of them with SIGTERM.");
        }
        Set<String> origins = catalog.remoteTopics().values().stream()
                .map(topic -> topic.origin().site())
                .distinct()
                .filter(origin -> !cluster.listPartitions(
                                connectorsByOrigin.apply(origin).offsetTopic())
                        .isEmpty())
                .collect(Collectors.toSet());
        if (origins.isEmpty()) {
            throw new IOException(
                    "Nothing was changed, because no copy at this site has a MirrorMaker 2 offset topic. Check migration.connectors.");
        }
        for (String origin : origins) {
            if (cluster.isMirrorMakerRunning(origin)) {
                throw new IOException("Nothing was changed, because MirrorMaker 2's flow from " + origin
                        + " is running. Stop it first.");
            }
        }
        return catalog.remoteTopics().values().stream()
                .filter(topic -> origins.contains(topic.origin().site()))
                .toList();
    }
}
