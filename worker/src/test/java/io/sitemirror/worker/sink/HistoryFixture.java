package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.source.DataLaneFixture;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * One partition that the production source, sink, offset syncs and histories copy between two simulated clusters. A
 * record's timestamp is its serial number.
 */
final class HistoryFixture implements AutoCloseable {
    static final TopicPartition ORIGIN = new TopicPartition("orders", 0);
    static final TopicPartition COPY = new TopicPartition(SinkFixture.COPY, 0);

    record Backup(long endOffset, int leaderEpoch, long historiesEndOffset) {}

    final DataLaneFixture lane;
    final SinkFixture target;
    final SimulatedLog copy;
    SimulatedLog origin;
    private SinkFixture.Worker sink;
    private long recordCount;

    HistoryFixture(long seed) {
        lane = new DataLaneFixture(new Random(seed), UnaryOperator.identity());
        target = new SinkFixture(lane.simulation, new Random(seed), 1, 1);
        copy = target.getLog(0);
        target.productionSyncs = new ArrayList<>();
        target.feedFactory = process -> lane.feed;
        createTopic();
        lane.restartWithHistoryIds(() -> {});
        startSink();
    }

    @Override
    public void close() {
        lane.close();
    }

    void createTopic() {
        lane.createExportedTopic(ORIGIN.topic(), 1);
        origin = lane.getLog(ORIGIN.topic(), 0);
        OriginTopic topic = new OriginTopic("north", ORIGIN.topic(), origin.getTopicId(), 1, Map.of());
        RemoteTopic remoteTopic = new RemoteTopic(topic, COPY.topic(), copy.getTopicId(), 1, 1_000, true);
        lane.catalog.set(new TopicCatalog(true, Map.of(topic.name(), topic), Map.of(), Map.of()));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(COPY.topic(), remoteTopic), Map.of()));
    }

    void startSink() {
        if (sink == null) {
            sink = target.startOwner();
        }
        advanceSeconds(8);
    }

    void stopSink() {
        if (sink != null) {
            sink.task().close();
            sink = null;
            advanceSeconds(1);
        }
    }

    /** Replaces the sink's worker, if it runs, without a final write of its syncs. */
    void crashSinkAfter(int delayMs) {
        if (sink != null) {
            target.advanceMillis(delayMs);
            sink.process().kill();
            stopSink();
            startSink();
        }
    }

    void advanceSeconds(int seconds) {
        target.advanceMillis(1_000L * seconds);
    }

    void appendRecords(int count) {
        for (int index = 0; index < count; index++) {
            ByteBuffer key = ByteBuffer.allocate(Long.BYTES).putLong(0, recordCount);
            origin.appendRecords(List.of(new LogRecord(0, recordCount++, key, key, new Header[0])));
        }
    }

    /** Waits until the records have their history ID. */
    void appendIdentifiedRecords(int count) {
        appendRecords(count);
        advanceSeconds(11);
    }

    SimulatedLog getHistoriesLog() {
        return lane.getLog(SyncTopic.HISTORIES.topic(), 0);
    }

    Backup createBackup() {
        return new Backup(
                origin.getEndOffset(),
                origin.getLeaderEpoch(),
                getHistoriesLog().getEndOffset());
    }

    /** The restart begins the leader epoch after that of the backup, whatever the lost history has reached. */
    void restoreBackup(Backup backup) {
        lane.restartWithHistoryIds(() -> {
            origin.restoreSnapshot(backup.endOffset(), backup.leaderEpoch() + 1);
            getHistoriesLog().truncate(backup.historiesEndOffset());
        });
    }

    OffsetTranslator getOriginTranslator() {
        lane.getOffsetSyncs(1).requestUpdate();
        advanceSeconds(1);
        return lane.getOffsetSyncs(1).translator;
    }

    OffsetTranslator getCopyTranslator() {
        return target.productionSyncs.get(target.productionSyncs.size() - 1).translator;
    }

    HistoryPosition commitAtOriginEnd() {
        return convertOffset(getOriginTranslator(), ORIGIN, origin.getEndOffset());
    }

    HistoryPosition convertOffset(OffsetTranslator translator, TopicPartition partition, long offset) {
        OriginPosition position = waitForResult(() -> translator.toOrigin(partition, offset, -1));
        return waitForResult(() -> translator.identifyPosition(partition, offset, position));
    }

    LocalPosition translateInCopy(HistoryPosition position, long groupOffset) {
        return waitForResult(() -> getCopyTranslator().translatePosition(COPY, position, null, groupOffset, 0));
    }

    LocalPosition translateAtOrigin(HistoryPosition position, long groupOffset) {
        OffsetTranslator translator = getOriginTranslator();
        return waitForResult(() -> translator.translatePosition(ORIGIN, position, List.of(), groupOffset, 0));
    }

    <T> T waitForResult(Supplier<T> query) {
        for (int attempt = 0; attempt < 100 && query.get() == null; attempt++) {
            target.advanceMillis(100);
        }
        return requireNonNull(query.get());
    }

    /** Returns the copy offset of the record with {@code serialNumber}. */
    long getCopyOffset(long serialNumber) {
        return copy.getRecordHistory().stream()
                .filter(record -> record.timestamp() == serialNumber)
                .findFirst()
                .orElseThrow()
                .offset();
    }

    static List<Long> listSerialNumbers(SimulatedLog log) {
        return log.getRecordHistory().stream().map(LogRecord::timestamp).toList();
    }
}
