package io.sitemirror.worker.checkpoint;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.CheckpointUpdate;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Encodes the checkpoints of one connection as {@link CheckpointUpdate}s; {@link CheckpointDecoder} is its inverse. */
final class CheckpointEncoder {
    private static final int MAX_ROWS_PER_UPDATE = 30_000;
    private static final int MAX_TEXT_LENGTH_PER_UPDATE = 512 << 10;

    private record PositionKey(String group, OriginPartition partition) {}

    private record TopicKey(String site, String name, Uuid id) {}

    private static final class SentPosition {
        final int index;

        @Nullable
        Checkpoint checkpoint;

        SentPosition(int index) {
            this.index = index;
        }
    }

    private final Map<PositionKey, SentPosition> positions = new HashMap<>();
    private final Map<String, Integer> groups = new HashMap<>();
    private final Map<TopicKey, Integer> topics = new HashMap<>();
    private final Map<Generation, Integer> generations = new HashMap<>();
    private CheckpointUpdate.Builder update = CheckpointUpdate.newBuilder().setReset(true);
    private DeltaColumns columns = new DeltaColumns();
    private int textLength;

    /** Returns the number of table entries, which only grows. */
    int getTableSize() {
        return positions.size() + topics.size() + generations.size();
    }

    boolean isFull() {
        return update.getOffsetDeltasCount() >= MAX_ROWS_PER_UPDATE || textLength >= MAX_TEXT_LENGTH_PER_UPDATE;
    }

    void addCheckpoint(String group, OriginPartition partition, Checkpoint checkpoint) {
        SentPosition sent = positions.computeIfAbsent(
                new PositionKey(group, partition), unused -> new SentPosition(positions.size()));
        Checkpoint previous = sent.checkpoint;
        sent.checkpoint = checkpoint;
        OriginPosition position = checkpoint.position();
        if (previous == null || !previous.withOffset(position.offset()).equals(checkpoint)) {
            addDetails(group, partition, checkpoint);
        }
        update.addPositionIndexDeltas(columns.position.encode(sent.index));
        update.addOffsetDeltas(
                position.offset() - (previous == null ? 0 : previous.position().offset()));
    }

    /** Returns the rows that were added since the last call. */
    CheckpointUpdate.Builder finishUpdate() {
        CheckpointUpdate.Builder finished = update;
        update = CheckpointUpdate.newBuilder();
        columns = new DeltaColumns();
        textLength = 0;
        return finished;
    }

    private void addDetails(String group, OriginPartition partition, Checkpoint checkpoint) {
        int groupIndex = groups.computeIfAbsent(group, name -> {
            update.addGroups(name);
            textLength += name.length();
            return groups.size();
        });
        int topicIndex = topics.computeIfAbsent(
                new TopicKey(
                        partition.site(),
                        partition.topic(),
                        checkpoint.position().topicId()),
                topic -> {
                    update.addTopics(CheckpointUpdate.Topic.newBuilder()
                            .setOriginSite(topic.site())
                            .setName(topic.name())
                            .setId(TopicIds.toProto(topic.id())));
                    textLength += topic.name().length();
                    return topics.size();
                });
        int generationIndex = generations.computeIfAbsent(checkpoint.generation(), generation -> {
            update.addGenerations(generation.toProto());
            return generations.size();
        });
        textLength += checkpoint.metadata().length();
        update.addDetailRowDeltas(columns.detailRow.encode(update.getOffsetDeltasCount()))
                .addGroupIndexDeltas(columns.group.encode(groupIndex))
                .addTopicIndexDeltas(columns.topic.encode(topicIndex))
                .addPartitionDeltas(columns.partition.encode(partition.partition()))
                .addGenerationIndexDeltas(columns.generation.encode(generationIndex))
                .addLeaderEpochs(checkpoint.position().leaderEpoch())
                .addMetadata(checkpoint.metadata());
    }
}
