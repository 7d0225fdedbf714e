package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.config.MigrationConfig.AdoptionChoice;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.ForwardingLogReader;
import io.sitemirror.worker.testing.SimulatedLog.Health;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkTaskTest extends SinkScenario {
    @Test
    void statusFromBeforeARebalanceDoesNotCountAsUnchanged() {
        SinkFixture.Worker worker = fixture.startOwner();
        copyRecords(2);
        fixture.advanceMillis(5_000);
        assertThat(worker.task().getStatus().get(0).catchUp().unchangedMs()).isPositive();

        fixture.startOwner();
        worker.membership().refreshView();

        assertThat(worker.task().getStatus().get(0).catchUp().unchangedMs()).isZero();
    }

    @Test
    void subscribingDoesNotCountAsCatchingUp() {
        origin.setHeartbeatsSuspended(true);
        SinkTask task = fixture.startOwner().task();
        copyRecords(2);
        assertThat(task.getStatus().get(0).catchUp().laggingPartitionCount()).isEqualTo(2);

        origin.setHeartbeatsSuspended(false);
        fixture.advanceMillis(500);
        assertThat(task.getStatus().get(0).catchUp().laggingPartitionCount()).isZero();
    }

    @Test
    void mergesBlocksAndRecordsTheirOffsets() {
        fixture.publishCatalog(2, 100_000);
        fixture.startOwner();

        copyRecords(50);

        assertThat(getDataBatches())
                .as("the first block, and the seven that arrived during its append")
                .hasSize(2);
        assertThat(fixture.syncs.getAppends(
                        new TopicIdPartition(fixture.getLog(0).getTopicId(), 0, SinkFixture.COPY)))
                .isEqualTo(fixture.getLog(0).getRecordHistory().stream()
                        .collect(Collectors.toMap(
                                LogRecord::offset,
                                record -> SinkFixture.decodeHeader(record).offset())));
    }

    @Test
    void switchesToTheBackfillIdWithoutFencingOtherPartitions() {
        fixture.startOwner();
        copyRecords(1);

        origin.appendRecord(0, 1_000, 10);
        copyRecords(0);

        assertThat(fixture.getLog(1).getBatches(0, 100))
                .filteredOn(LogBatch::isMarker)
                .hasSize(1);
    }

    @Test
    void splitsBatchesIfBrokerLimitIsBelowCatalogLimit() {
        fixture.getLog(0).setMaxMessageBytes(300);
        fixture.startOwner();

        copyRecords(30);

        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @Test
    void keepsItsEpochIfANewLeaderStartsWithALowerHighWatermark() {
        Set<TopicIdPartition> laggingPartitions = new HashSet<>();
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public LogCursor openCursor(
                    TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
                LogCursor cursor = super.openCursor(partition, position, isolation, listener);
                if (laggingPartitions.remove(partition)) {
                    cursor.pause();
                    fixture.simulation.execute(() -> listener.onChunk(
                            new LogChunk(List.of(), position, 0, position.offset(), position.offset())));
                }
                return cursor;
            }
        };
        fixture.startOwner();
        copyRecords(2);

        laggingPartitions.add(new TopicIdPartition(fixture.getLog(0).getTopicId(), 0, SinkFixture.COPY));
        fixture.getLog(0).electLeader();
        copyRecords(2);

        assertThat(laggingPartitions).isEmpty();
        assertThat(fixture.getLog(0).getBatches(0, 100))
                .filteredOn(LogBatch::isMarker)
                .hasSize(1);
    }

    @Test
    void fencesHealthyPartitionsWhileAnotherIsBelowMinIsr() {
        fixture.getLog(0).setHealth(Health.BELOW_MIN_ISR);
        for (int takeover = 0; takeover < 2; takeover++) {
            Worker worker = fixture.startOwner();
            fixture.appendToAllPartitions(3);
            fixture.advanceMillis(200);
            fixture.assertCopyComplete(1);
            worker.process().kill();
        }
    }

    @Test
    void copiesAddedPartitionFromItsStartWithoutInterruptingOthers() {
        setRule("start: latest");
        fixture.startOwner();
        fixture.advanceMillis(200);
        origin.appendRecord(2, fixture.simulation.getCurrentTimeMillis(), 1);

        fixture.publishCatalog(3, 1_000);
        copyRecords(2);

        assertThat(origin.getSubscribeCount()).isEqualTo(3);
        assertThat(fixture.getLog(0).getBatches(0, 100))
                .filteredOn(LogBatch::isMarker)
                .hasSize(1);
    }

    @Test
    void keepsResolvedStartPositionAcrossTakeover() {
        setRule("start: latest");
        fixture.appendToAllPartitions(2);
        Worker worker = fixture.startOwner();
        fixture.advanceMillis(200);
        worker.process().kill();
        fixture.appendToAllPartitions(1);

        fixture.startOwner();
        fixture.advanceMillis(200);

        assertThat(fixture.getCopiedHeaders(0)).extracting(OriginHeader::offset).containsExactly(2L);
    }

    @Test
    void pausesAndResumesWithConfiguration() {
        fixture.startOwner();
        copyRecords(1);

        setRule("paused: true");
        fixture.appendToAllPartitions(4);
        fixture.advanceMillis(2_000);
        assertThat(fixture.getCopiedHeaders(0)).hasSize(1);

        setRule("paused: false");
        copyRecords(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"earliest", "latest"})
    void appendsRecreatedOriginTopicToSameCopy(String start) {
        setRule("start: " + start);
        fixture.startOwner();
        fixture.advanceMillis(200);
        copyRecords(5);
        List<OriginHeader> expected = new ArrayList<>(fixture.getExpectedHeaders(0));

        origin.recreateTopic();
        fixture.appendToAllPartitions(2);
        fixture.publishCatalog(2, 1_000);
        fixture.advanceMillis(200);

        expected.addAll(fixture.getExpectedHeaders(0));
        assertThat(fixture.getCopiedHeaders(0)).isEqualTo(expected);
        assertThat(fixture.problems.getProblems())
                .extracting(Problem::kind)
                .containsOnly(PartitionProblems.ORIGIN_RECREATED);
    }

    @Test
    void treatsMalformedRetentionOfOriginAsUnlimited() {
        OriginTopic topic =
                new OriginTopic("north", "orders", origin.getTopicId(), 1, Map.of("retention.ms", "1 week"));
        RemoteTopic copy = new RemoteTopic(topic, SinkFixture.COPY, origin.getTopicId(), 1, 1_000, true);

        assertThat(CopySettings.create(copy, true, false, StartPosition.EARLIEST, AdoptionChoice.WAIT)
                        .retentionMs())
                .isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void defersCopyingForAPendingImportButNotIndefinitely() {
        fixture.startOwner().task().deferCopyingWhile(() -> true);
        fixture.advanceMillis(1_500);
        assertThat(origin.getSubscribeCount()).isZero();

        copyRecords(1);
    }

    @Test
    void refillsRecreatedCopy() {
        fixture.startOwner();
        copyRecords(5);

        fixture.cluster.createTopic(SinkFixture.COPY, 2);
        fixture.publishCatalog(2, 1_000);

        copyRecords(1);
    }

    @Test
    void resumesFromOffsetSyncsIfTailIsGone() {
        Worker worker = fixture.startOwner();
        copyRecords(5);
        worker.process().kill();
        fixture.getLog(0).deleteRecordsBefore(Long.MAX_VALUE);

        fixture.startOwner();

        copyRecords(1);
    }

    @Test
    void refillsTruncatedIdlePartition() {
        fixture.startOwner();
        copyRecords(2);
        copyRecords(8);

        fixture.getLog(0).truncate(3);
        copyRecords(0);

        assertOnlyProblem(PartitionProblems.COPY_TRUNCATED, "offsets 3 to 10");
    }

    @Test
    void skipsNothingIfTruncatedLogAcceptsLaterBatch() {
        fixture.startOwner();
        copyRecords(3);
        fixture.cluster.freezeLeaderEpochs();
        fixture.getLog(0).truncate(0);

        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(2_000);

        assertThat(fixture.getCopiedHeaders(0)).extracting(OriginHeader::offset).containsExactly(3L, 0L, 1L, 2L, 3L);
        assertThat(fixture.problems.getProblems())
                .extracting(Problem::kind)
                .contains(PartitionProblems.DUPLICATE_RECORDS);
    }

    @Test
    void renewsFenceOfIdlePartition() {
        fixture.cluster.setProducerExpiration(Duration.ofMinutes(1));
        ProduceBatch zombieBatch = takeOverFromZombie();

        fixture.simulation.scheduleRepeatedly(Duration.ofSeconds(1), fixture.cluster::expireProducers);
        fixture.advanceMillis(300_000);

        assertThatThrownBy(() -> fixture.getLog(0).appendBatch(zombieBatch))
                .isInstanceOf(InvalidProducerEpochException.class);
        copyRecords(1);
    }

    @Test
    void reportsZombieBatchThatBrokerAccepted() {
        ProduceBatch zombieBatch = takeOverFromZombie();
        fixture.cluster.setProducerExpiration(Duration.ZERO);
        fixture.cluster.expireProducers();
        fixture.cluster.setProducerExpiration(Duration.ofDays(1));
        long offset = fixture.getLog(0).appendBatch(zombieBatch);

        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(2_000);

        assertOnlyProblem(PartitionProblems.DUPLICATE_RECORDS, "offset " + offset);
    }

    private ProduceBatch takeOverFromZombie() {
        Worker zombie = fixture.startOwner();
        copyRecords(1);
        zombie.process().pause();
        LogBatch batch = getDataBatches().get(0);
        fixture.startOwner();
        fixture.advanceMillis(200);
        ProduceBatch.Builder builder = new ProduceBatch.Builder(
                new ProducerIdentity("", batch.producerId(), batch.producerEpoch()), 1, "none", 100);
        builder.addRecord(1, null, null, new Header[0]);
        return builder.build();
    }

    private List<LogBatch> getDataBatches() {
        return fixture.getLog(0).getBatches(0, 100).stream()
                .filter(batch -> !batch.isMarker())
                .toList();
    }

    @Test
    void copyStaysEmptyWhileItsAclsAreMissing() {
        TopicCatalog catalog = fixture.catalog.get();
        RemoteTopic copy = catalog.remoteTopics().get(SinkFixture.COPY).withAclsMissing(true);
        fixture.catalog.set(new TopicCatalog(true, Map.of(), Map.of(copy.name(), copy), Map.of()));
        SinkTask task = fixture.startOwner().task();
        fixture.appendToAllPartitions(5);
        fixture.advanceMillis(5_000);
        assertThat(task.getStatus())
                .singleElement()
                .extracting(FlowStatus::copiedRecords)
                .isEqualTo(0L);

        fixture.catalog.set(catalog);
        copyRecords(5);
    }

    @Test
    void heldCopyStaysEmptyUntilItIsReleased() {
        AtomicBoolean held = new AtomicBoolean(true);
        SinkTask task = fixture.startOwner().task();
        task.holdCopiesWhile(copy -> held.get());
        fixture.appendToAllPartitions(5);
        fixture.advanceMillis(5_000);
        assertThat(task.getStatus())
                .singleElement()
                .extracting(FlowStatus::copiedRecords)
                .isEqualTo(0L);

        held.set(false);

        copyRecords(5);
    }
}
