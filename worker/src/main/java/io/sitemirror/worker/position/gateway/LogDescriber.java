package io.sitemirror.worker.position.gateway;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.LogDescription;
import io.sitemirror.worker.proto.LogQuery;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.net.ProtocolException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/** Describes a local partition's history and offset map, from which a gateway numbers its records. */
public record LogDescriber(
        Scheduler scheduler,
        ObservableValue<TopicCatalog> catalog,
        OriginHistories histories,
        OffsetTranslator offsets) {
    /** The most offsets that one query may convert. */
    public static final int MAX_OFFSET_COUNT = 64;

    /** Calls {@code onAnswer} once, on the scheduler and within about a second. */
    void describeLog(LogQuery query, Consumer<GatewayAnswer.Builder> onAnswer) throws ProtocolException {
        List<HistoryEntry> knownEntries = HistoryCodec.decodePeerEntries(query.getKnownEntries());
        if (query.getPartition() < 0
                || query.getOffsetsCount() > MAX_OFFSET_COUNT
                || query.getOffsetsList().stream().anyMatch(offset -> offset < 0)) {
            throw new ProtocolException(
                    "A log query has a negative partition or offset, or over " + MAX_OFFSET_COUNT + " offsets");
        }
        Uuid topicId = TopicIds.fromProto(query.getTopicId());
        TopicIdPartition partition = new TopicIdPartition(topicId, query.getPartition(), query.getTopic());
        TopicCatalog topics = catalog.get();
        OriginTopic origin = topics.exportedTopics().get(query.getTopic());
        RemoteTopic copy = topics.remoteTopics().get(query.getTopic());
        String exclusion = topics.excludedTopics().get(query.getTopic());
        if (origin != null && origin.topicId().equals(topicId) && query.getPartition() < origin.partitionCount()) {
            if (query.getLeaderEpoch() < 0) {
                onAnswer.accept(describeStoredHistory(partition));
            } else {
                describeOrigin(partition, query.getLeaderEpoch(), knownEntries, onAnswer);
            }
        } else if (copy != null && copy.topicId().equals(topicId) && query.getPartition() < copy.partitionCount()) {
            onAnswer.accept(describeCopy(partition, copy, query.getOffsetsList()));
        } else {
            onAnswer.accept(createFailure(
                    partition,
                    exclusion != null
                            ? "is not mirrored, so its records have no history: " + exclusion
                            : "is not in the workers' catalog yet"));
        }
    }

    /** The gateway counts as a target, so a restored origin raises its incarnation before it answers. */
    private void describeOrigin(
            TopicIdPartition partition,
            int leaderEpoch,
            List<HistoryEntry> knownEntries,
            Consumer<GatewayAnswer.Builder> onAnswer) {
        CompletableFuture<OriginHistory> firstResult = new CompletableFuture<>();
        histories.requireEpoch(partition, leaderEpoch);
        Cancellable watch = histories.watchHistory(partition, knownEntries, scheduler, history -> {
            if (firstResult.complete(history)) {
                onAnswer.accept(GatewayAnswer.newBuilder()
                        .setLog(LogDescription.newBuilder().setHistory(HistoryCodec.encodeHistory(history))));
            }
        });
        firstResult.thenRun(watch::cancel);
    }

    /** Without a leader, no record is served. An incarnation that a restore raises later only lowers a position. */
    private GatewayAnswer.Builder describeStoredHistory(TopicIdPartition partition) {
        OriginHistory history = offsets.findHistory(partition.topicPartition());
        return history == null
                ? createFailure(partition, "has a history that is still being loaded")
                : GatewayAnswer.newBuilder()
                        .setLog(LogDescription.newBuilder().setHistory(HistoryCodec.encodeHistory(history)));
    }

    private GatewayAnswer.Builder describeCopy(TopicIdPartition partition, RemoteTopic copy, List<Long> localOffsets) {
        OriginHistory history = offsets.findHistory(partition.topicPartition());
        LogDescription.Builder result = offsets.describeMap(partition.topicPartition());
        if (history == null || result == null) {
            return createFailure(partition, "has a history or an offset map that is still being loaded");
        }
        result.setHistory(HistoryCodec.encodeHistory(history));
        AdoptedPrefix prefix = copy.adoptedPrefixes().get(partition.partition());
        if (prefix != null) {
            result.setAdoptedEndOffset(prefix.copyEndOffset())
                    .setAdoptedOriginEnd(HistoryCodec.encodePosition(prefix.originEnd()));
        }
        if (copy.exported()) {
            result.setOriginTopicId(TopicIds.toProto(copy.origin().topicId()));
        }
        for (long offset : localOffsets) {
            ConvertedCommit commit =
                    offsets.convertCommit(partition.topicPartition(), offset, OriginPosition.UNKNOWN_EPOCH, 0);
            LogDescription.Conversion.Builder conversion = result.addConversionsBuilder();
            if (commit != null) {
                conversion
                        .setPosition(HistoryCodec.encodePosition(commit.position()))
                        .setExact(commit.exact());
            }
        }
        return GatewayAnswer.newBuilder().setLog(result);
    }

    private static GatewayAnswer.Builder createFailure(TopicIdPartition partition, String predicate) {
        return GatewayAnswer.newBuilder().setFailure(partition.topicPartition() + " " + predicate);
    }
}
