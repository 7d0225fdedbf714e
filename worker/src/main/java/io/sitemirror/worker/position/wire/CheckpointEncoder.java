package io.sitemirror.worker.position.wire;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.proto.HistoryEntries;
import io.sitemirror.worker.proto.ReplicatedGroup;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/** Encodes the checkpoints of one connection as {@link CheckpointUpdate}s; {@link CheckpointDecoder} is its inverse. */
public final class CheckpointEncoder {
    private static final int MAX_ROWS_PER_UPDATE = 30_000;
    private static final int MAX_TEXT_LENGTH_PER_UPDATE = 512 << 10;

    /** The keys of {@code positions} combine the topic index and the partition. */
    private record SentGroup(int index, Long2ObjectMap<SentPosition> positions) {}

    /** The positions with equal versions share this instance. */
    private record SentVersion(int index, WireVersion version) {}

    private record TopicKey(String site, String name, Uuid id) {}

    private static final class SentPosition extends WireCell {
        final int index;

        SentPosition(int index, WireCheckpoint checkpoint) {
            super(checkpoint);
            this.index = index;
        }
    }

    private final Map<String, SentGroup> groups = new HashMap<>();
    private final Map<TopicKey, Integer> topics = new HashMap<>();
    private final Map<WireVersion, SentVersion> versions = new HashMap<>();
    private final LongSet sentHistoryIds = new LongOpenHashSet();
    private final Map<Long, HistoryEntries> unsentHistories = new HashMap<>();
    private CheckpointUpdate.Builder update = CheckpointUpdate.newBuilder().setReset(true);
    private DeltaColumns columns = new DeltaColumns();
    private long transactionTimeMs;
    private int textLength;
    private int positionCount;
    private long metadataLength;

    /** Returns the number of table entries, which only grows. */
    public int getTableSize() {
        return positionCount + topics.size() + versions.size() + sentHistoryIds.size();
    }

    /** Returns the heap use of the tables, without the metadata, which they share with the positions. */
    public long getSizeBytes() {
        return (long) WireCell.SIZE_BYTES * (positionCount + 2L * groups.size() + versions.size());
    }

    public long getMetadataLength() {
        return metadataLength;
    }

    public boolean isFull() {
        return update.getOffsetDeltasCount() >= MAX_ROWS_PER_UPDATE || textLength >= MAX_TEXT_LENGTH_PER_UPDATE;
    }

    public void addCheckpoint(String group, OriginPartition partition, WireCheckpoint checkpoint) {
        SentGroup sentGroup = findOrAddGroup(group);
        int topicIndex = findOrAddTopic(new TopicKey(
                partition.site(), partition.topic(), checkpoint.position().topicId()));
        long key = ((long) topicIndex << Integer.SIZE) | partition.partition();
        SentPosition sent = sentGroup.positions().get(key);
        if (sent == null || !sent.equalsExceptOffset(checkpoint)) {
            SentVersion version = findOrAddVersion(checkpoint.version());
            addDetails(sentGroup.index(), topicIndex, partition.partition(), version.index(), checkpoint);
            metadataLength += checkpoint.metadata().length() - (sent == null ? 0 : sent.getMetadataLength());
            if (sent == null) {
                sent = new SentPosition(positionCount++, checkpoint);
                sentGroup.positions().put(key, sent);
            }
            sent.setDetails(version.version(), checkpoint);
        }
        if (checkpoint.transactionTimeMs() != 0) {
            update.addTransactionRowDeltas(columns.transactionRow.encode(update.getOffsetDeltasCount()))
                    .addTransactionTimeDeltas(checkpoint.transactionTimeMs() - transactionTimeMs);
            transactionTimeMs = checkpoint.transactionTimeMs();
        }
        update.addPositionIndexDeltas(columns.position.encode(sent.index));
        update.addOffsetDeltas(checkpoint.position().offset() - sent.getOffset());
        sent.setOffset(checkpoint.position().offset());
    }

    /** Returns whether the connection has yet to send the chain of {@code historyId}. */
    public boolean lacksHistory(long historyId) {
        return historyId != 0 && !sentHistoryIds.contains(historyId);
    }

    /** Sends {@code chain} with the next checkpoint that has {@code historyId}, and a change besides its offset. */
    public void addHistory(long historyId, HistoryEntries chain) {
        unsentHistories.put(historyId, chain);
    }

    public void addFacts(ReplicatedGroup facts) {
        update.addFacts(facts);
        textLength += facts.getSerializedSize();
    }

    /** Returns the rows that were added since the last call. */
    public CheckpointUpdate.Builder finishUpdate() {
        CheckpointUpdate.Builder finished = update;
        update = CheckpointUpdate.newBuilder();
        columns = new DeltaColumns();
        textLength = 0;
        transactionTimeMs = 0;
        return finished;
    }

    private SentGroup findOrAddGroup(String group) {
        return groups.computeIfAbsent(group, name -> {
            update.addGroups(name);
            textLength += name.length();
            return new SentGroup(groups.size(), new Long2ObjectOpenHashMap<>(1));
        });
    }

    private int findOrAddTopic(TopicKey key) {
        return topics.computeIfAbsent(key, topic -> {
            update.addTopics(CheckpointUpdate.Topic.newBuilder()
                    .setOriginSite(topic.site())
                    .setName(topic.name())
                    .setId(TopicIds.toProto(topic.id())));
            textLength += topic.name().length();
            return topics.size();
        });
    }

    private SentVersion findOrAddVersion(WireVersion key) {
        return versions.computeIfAbsent(key, version -> {
            update.addGenerations(version.toProto());
            return new SentVersion(versions.size(), version);
        });
    }

    private void addDetails(
            int groupIndex, int topicIndex, int partition, int versionIndex, WireCheckpoint checkpoint) {
        textLength += checkpoint.metadata().length();
        boolean longMetadata = WireCheckpoint.isLongMetadata(checkpoint.metadata());
        if (longMetadata) {
            update.putLongMetadata(update.getMetadataCount(), checkpoint.metadata());
        }
        if (checkpoint.historyId() != 0) {
            update.addHistoryIds(CheckpointUpdate.HistoryId.newBuilder()
                    .setMetadataIndex(update.getMetadataCount())
                    .setId(checkpoint.historyId()));
            HistoryEntries chain = unsentHistories.isEmpty() ? null : unsentHistories.remove(checkpoint.historyId());
            if (chain != null) {
                update.putHistories(update.getMetadataCount(), chain);
                textLength += chain.getSerializedSize();
                sentHistoryIds.add(checkpoint.historyId());
            }
        }
        update.addDetailRowDeltas(columns.detailRow.encode(update.getOffsetDeltasCount()))
                .addGroupIndexDeltas(columns.group.encode(groupIndex))
                .addTopicIndexDeltas(columns.topic.encode(topicIndex))
                .addPartitionDeltas(columns.partition.encode(partition))
                .addGenerationIndexDeltas(columns.version.encode(versionIndex))
                .addLeaderEpochs(checkpoint.position().leaderEpoch())
                .addMetadata(longMetadata ? "" : checkpoint.metadata());
    }
}
