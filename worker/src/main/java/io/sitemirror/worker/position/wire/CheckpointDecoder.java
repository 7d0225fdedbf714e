package io.sitemirror.worker.position.wire;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.CheckpointUpdate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Decodes and validates the {@link CheckpointUpdate}s of one connection. */
public final class CheckpointDecoder {
    private static final int MAX_TABLE_SIZE = 10_000_000;
    private static final int MAX_TOPIC_NAME_LENGTH = 249;
    private static final int MAX_SITE_COUNT = 256;

    /** A checkpoint of {@code group} for a partition under its local name, and any new entries of its history. */
    public record Row(String group, TopicPartition partition, WireCheckpoint checkpoint, List<HistoryEntry> history) {}

    private record Topic(String localName, Uuid id) {}

    private static final class ReceivedPosition extends WireCell {
        final String group;
        final TopicPartition partition;

        ReceivedPosition(String group, TopicPartition partition, WireCheckpoint checkpoint) {
            super(checkpoint);
            this.group = group;
            this.partition = partition;
        }
    }

    private final List<ReceivedPosition> positions = new ArrayList<>();
    private final List<String> groups = new ArrayList<>();
    private final List<Topic> topics = new ArrayList<>();
    private final List<WireVersion> versions = new ArrayList<>();
    private final String localSite;
    private final String peerSite;
    private final Function<CheckpointGeneration, WireVersion> versionDecoder;
    private long textLength;

    public CheckpointDecoder(
            String localSite, String peerSite, Function<CheckpointGeneration, WireVersion> versionDecoder) {
        this.versionDecoder = versionDecoder;
        this.localSite = localSite;
        this.peerSite = peerSite;
    }

    /**
     * Returns the rows of {@code update}.
     *
     * @throws IOException if the update is malformed, after which this decoder must not be used
     */
    public List<Row> decodeUpdate(CheckpointUpdate update) throws IOException {
        extendTables(update);
        try {
            return decodeRows(update);
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    "Checkpoint update from " + peerSite + " has an invalid history: " + e.getMessage(), e);
        } catch (IndexOutOfBoundsException e) {
            throw new IOException("Checkpoint update from " + peerSite + " has an invalid index: " + e.getMessage(), e);
        }
    }

    /** Returns the heap use of the tables. */
    public long getSizeBytes() {
        return (long) WireCell.SIZE_BYTES * (positions.size() + groups.size() + versions.size()) + textLength;
    }

    private void extendTables(CheckpointUpdate update) throws IOException {
        if (update.getReset()) {
            Stream.of(positions, groups, topics, versions).forEach(List::clear);
            textLength = 0;
        }
        checkField(
                positions.size() + update.getDetailRowDeltasCount() + groups.size() + topics.size() + versions.size()
                        <= MAX_TABLE_SIZE,
                "table size");
        for (int index = 0; index < update.getGroupsCount(); index++) {
            checkField(update.getGroupsBytes(index).size() <= Short.MAX_VALUE, "group name length");
            groups.add(update.getGroups(index));
            textLength += update.getGroups(index).length();
        }
        for (CheckpointUpdate.Topic topic : update.getTopicsList()) {
            checkField(
                    Math.max(topic.getName().length(), topic.getOriginSite().length()) <= MAX_TOPIC_NAME_LENGTH,
                    "topic name length");
            String localName = new OriginPartition(topic.getOriginSite(), topic.getName(), 0)
                    .toLocalPartition(localSite)
                    .topic();
            topics.add(new Topic(localName.intern(), TopicIds.fromProto(topic.getId())));
        }
        for (CheckpointGeneration version : update.getGenerationsList()) {
            checkField(
                    version.containsCounters(version.getSite()) && version.getCountersCount() <= MAX_SITE_COUNT,
                    "version");
            versions.add(versionDecoder.apply(version));
        }
    }

    private List<Row> decodeRows(CheckpointUpdate update) throws IOException {
        DeltaColumns columns = new DeltaColumns();
        int[] detailRows = update.getDetailRowDeltasList().stream()
                .mapToInt(columns.detailRow::decode)
                .toArray();
        int[] transactionRows = update.getTransactionRowDeltasList().stream()
                .mapToInt(columns.transactionRow::decode)
                .toArray();
        long[] historyIds = new long[detailRows.length];
        for (CheckpointUpdate.HistoryId entry : update.getHistoryIdsList()) {
            historyIds[entry.getMetadataIndex()] = entry.getId();
        }
        int detailIndex = 0;
        int transactionIndex = 0;
        long transactionTimeMs = 0;
        List<Row> rows = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < update.getOffsetDeltasCount(); rowIndex++) {
            int index = columns.position.decode(update.getPositionIndexDeltas(rowIndex));
            boolean isNew = index == positions.size();
            long offset = update.getOffsetDeltas(rowIndex)
                    + (isNew ? 0 : positions.get(index).getOffset());
            checkField(offset >= 0, "offset");
            List<HistoryEntry> history = List.of();
            if (detailIndex < detailRows.length && detailRows[detailIndex] == rowIndex) {
                if (update.containsHistories(detailIndex)) {
                    history = HistoryCodec.decodeEntries(update.getHistoriesOrThrow(detailIndex));
                }
                ReceivedPosition detailed =
                        decodeDetails(update, detailIndex, columns, offset, historyIds[detailIndex]);
                detailIndex++;
                textLength += detailed.getMetadataLength();
                if (isNew) {
                    positions.add(detailed);
                } else {
                    textLength -= positions.set(index, detailed).getMetadataLength();
                }
            }
            ReceivedPosition position = positions.get(index);
            position.setOffset(offset);
            boolean transactional =
                    transactionIndex < transactionRows.length && transactionRows[transactionIndex] == rowIndex;
            transactionTimeMs += transactional ? update.getTransactionTimeDeltas(transactionIndex++) : 0;
            rows.add(new Row(
                    position.group,
                    position.partition,
                    position.getCheckpoint(transactional ? transactionTimeMs : 0),
                    history));
        }
        return rows;
    }

    private ReceivedPosition decodeDetails(
            CheckpointUpdate update, int index, DeltaColumns columns, long offset, long historyId) throws IOException {
        Topic topic = topics.get(columns.topic.decode(update.getTopicIndexDeltas(index)));
        int partition = columns.partition.decode(update.getPartitionDeltas(index));
        checkField(partition >= 0, "partition");
        checkField(update.getMetadata(index).length() <= WireCheckpoint.MAX_METADATA_LENGTH, "metadata length");
        String metadata = update.getLongMetadataMap().getOrDefault(index, update.getMetadata(index));
        checkField(metadata.length() <= WireCheckpoint.MAX_LONG_METADATA_LENGTH, "long_metadata length");
        return new ReceivedPosition(
                groups.get(columns.group.decode(update.getGroupIndexDeltas(index))),
                PartitionMaps.internPartition(new TopicPartition(topic.localName(), partition)),
                new WireCheckpoint(
                        versions.get(columns.version.decode(update.getGenerationIndexDeltas(index))),
                        new OriginPosition(topic.id(), update.getLeaderEpochs(index), offset),
                        metadata,
                        historyId,
                        0));
    }

    private void checkField(boolean isValid, String field) throws IOException {
        if (!isValid) {
            throw new IOException("Checkpoint update from " + peerSite + " has an invalid " + field);
        }
    }
}
