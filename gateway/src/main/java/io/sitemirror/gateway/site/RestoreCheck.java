package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.RecordBatches;
import io.sitemirror.worker.route.Route;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/**
 * Finds evidence at a site itself that it was not restored since an operator last switched a route. A restore restarts all
 * brokers, which starts a leader epoch in {@link Route#TOPIC}. Thread-safe.
 */
final class RestoreCheck {
    private final BrokerAccess brokers;
    private final ProvenanceFactory provenances;
    private CompletableFuture<Boolean> lastCheck = completedFuture(false);

    RestoreCheck(BrokerAccess brokers, ProvenanceFactory provenances) {
        this.brokers = brokers;
        this.provenances = provenances;
    }

    /** Returns whether the last record of the routes has its partition's current leader epoch. */
    synchronized CompletableFuture<Boolean> isUninterrupted() {
        if (lastCheck.isDone()) {
            lastCheck = brokers.fetchMetadata().thenCompose(this::checkLastRecord);
        }
        return lastCheck;
    }

    private CompletableFuture<Boolean> checkLastRecord(MetadataResponseData metadata) {
        MetadataResponseTopic topic = metadata.topics().find(Route.TOPIC);
        if (topic == null || topic.partitions().isEmpty()) {
            return completedFuture(false);
        }
        MetadataResponsePartition state = topic.partitions().get(0);
        TopicIdPartition partition = new TopicIdPartition(topic.topicId(), state.partitionIndex(), topic.name());
        PartitionLog log = new PartitionLog(
                partition,
                false,
                state.leaderId(),
                state.leaderEpoch(),
                new AtomicInteger(),
                () -> provenances.createProvenance(partition, state.leaderEpoch()));
        return brokers.fetchHighWatermark(log)
                .thenCompose(endOffset -> brokers.readBatches(log, Math.max(0, endOffset - 1)))
                .thenApply(batches -> {
                    ByteBuffer batch = RecordBatches.sliceBatch(batches, 0);
                    return batch != null && RecordBatches.getLeaderEpoch(batch) == state.leaderEpoch();
                });
    }
}
