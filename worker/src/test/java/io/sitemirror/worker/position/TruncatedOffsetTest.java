package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Offsets without a leader epoch in a log that is truncated below them after their commit. */
class TruncatedOffsetTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);
    private static final int RETAINED_COUNT = 10;
    private static final int READ_COUNT = 40;

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");
    private final CopyingSite harbor = mesh.getSite("harbor");
    private int recordCount;

    /** East's copy has three markers after the retained records. */
    @BeforeEach
    void writeRecords() {
        mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
        produceRecords(RETAINED_COUNT);
        while (recordCount < READ_COUNT) {
            east.killWorkers();
            east.restoreWorkers();
            produceRecords(10);
        }
    }

    @Test
    void originReturnsItsCommitToThePointOfDivergence() {
        runConsumer(north, READ_COUNT);

        truncateLog(north);
        produceRecords(50);

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT);
    }

    @Test
    void failbackReplacesTheCommitInALostTail() {
        runConsumer(north, READ_COUNT);
        truncateLog(north);
        produceRecords(50);

        runConsumer(east, READ_COUNT + 5);

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT + 5);
    }

    /** The replacing records have earlier timestamps than the commit, so only the returned checkpoint shows the loss. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void successorAtTheOriginDoesNotConvertAnUnstoredCommitAgain(boolean replacedBeforeStart, boolean firstRun) {
        if (!firstRun) {
            runConsumer(north, RETAINED_COUNT);
        }
        runAndLoseState(north, north);

        truncateLog(north);
        appendRecords(replacedBeforeStart ? 50 : 0);
        north.restoreWorkers();
        mesh.advanceSeconds(15);
        produceRecords(replacedBeforeStart ? 0 : 50);

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT);
    }

    @Test
    void isolatedOriginDoesNotConvertAnUnstoredCommitInAReplacementWithEarlierTimestamps() {
        runConsumer(north, RETAINED_COUNT);
        runAndLoseState(north, north);
        mesh.isolateSite(north);
        truncateLog(north);
        appendRecords(50);
        north.restoreWorkers();
        mesh.advanceSeconds(30);

        mesh.restoreAll();
        mesh.advanceSeconds(30);

        KnownBug.expectFailure(
                "truncated-offsets",
                "but was: 70",
                () -> assertThat(fetchNextIndex(east)).isEqualTo(READ_COUNT));
    }

    @Test
    void refilledCopyTranslatesItsOwnCommitAgain() {
        runConsumer(east, READ_COUNT);

        truncateLog(east);
        produceRecords(10);

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"north, false", "north, true", "east, false", "east, true"})
    void successorTrustsNoUnstoredOffsetInARefilledCopy(String consumerSite, boolean firstRun) {
        if (!firstRun) {
            runConsumer(north, RETAINED_COUNT);
        }
        runAndLoseState(mesh.getSite(consumerSite), east);
        mesh.cutLink(east, harbor);

        restartWithRefilledCopy();

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT);
    }

    /** The group's members have died, and their sessions have not ended. */
    @Test
    void startIsNotLocalWhileMembersKeepATruncatedCommit() {
        runConsumer(east, READ_COUNT);
        east.coordinator.setSubscribedTopics(GROUP, List.of("north.orders"));
        mesh.advanceSeconds(1);

        truncateLog(east);
        produceRecords(10);

        PositionsRequest request = PositionsRequest.newBuilder().setGroup(GROUP).build();
        assertThat(east.queryShards("east", request))
                .map(GroupSummary::getWithheldPositionCount)
                .containsExactly(1);
    }

    @Test
    void firstCommitThatNoWorkerHasSeenCountsUpToTheTruncation() {
        east.stopSite();
        runConsumer(east, READ_COUNT);

        restartWithRefilledCopy();

        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(RETAINED_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void electionWithoutALossChangesNoOffset(String siteName) {
        CopyingSite site = mesh.getSite(siteName);
        site.findLog(PARTITION).log.electLeader();
        produceRecords(10);
        site.stopSite();
        runConsumer(site, recordCount - 5);
        long offset = fetchOffset(site);

        site.restoreWorkers();
        mesh.advanceSeconds(30);

        assertThat(fetchOffset(site)).isEqualTo(offset);
        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(recordCount - 5);
    }

    /** Stops {@code stoppedSite} after the group's run has reached all sites, without the state that it has stored since. */
    private void runAndLoseState(CopyingSite consumerSite, CopyingSite stoppedSite) {
        SimulatedLog stateLog = stoppedSite.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        long stateEndOffset = stateLog.getEndOffset();
        runConsumer(consumerSite, READ_COUNT);
        assertThat(mesh.sites).map(this::fetchNextIndex).containsOnly(READ_COUNT);
        stoppedSite.stopSite();
        stateLog.truncate(stateEndOffset);
    }

    /** The copy is refilled while the shard's state is unreadable. */
    private void restartWithRefilledCopy() {
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        truncateLog(east);
        east.restoreWorkers();
        produceRecords(10);
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        mesh.advanceSeconds(30);
    }

    private void truncateLog(CopyingSite site) {
        site.findLog(PARTITION).log.truncate(findEndOffset(site, RETAINED_COUNT));
    }

    /** The records' timestamps precede every commit, on each site's clock. */
    private void appendRecords(int count) {
        long timestampMs =
                mesh.simulation.getCurrentTimeMillis() - Duration.ofHours(2).toMillis();
        for (int endIndex = recordCount + count; recordCount < endIndex; recordCount++) {
            ByteBuffer value = ByteBuffer.allocate(Integer.BYTES).putInt(0, recordCount);
            north.findLog(PARTITION)
                    .log
                    .appendRecords(List.of(new LogRecord(0, timestampMs, null, value, new Header[0])));
        }
    }

    private void produceRecords(int count) {
        appendRecords(count);
        mesh.advanceSeconds(30);
    }

    private void runConsumer(CopyingSite site, int endIndex) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.setSubscribedTopics(GROUP, List.of(log.partition.topic()));
        mesh.advanceSeconds(1);
        site.coordinator.commitOffset(GROUP, log.partition, new OffsetAndMetadata(findEndOffset(site, endIndex)));
        mesh.advanceSeconds(1);
        site.coordinator.setSubscribedTopics(GROUP, List.of());
        mesh.advanceSeconds(30);
    }

    /** Returns the offset after the record {@code endIndex - 1}. */
    private static long findEndOffset(CopyingSite site, int endIndex) {
        return site.findLog(PARTITION).log.getRecordHistory().stream()
                .filter(record -> NumberedLog.decodeIndex(record) == endIndex - 1)
                .mapToLong(record -> record.offset() + 1)
                .findFirst()
                .orElseThrow();
    }

    private long fetchOffset(CopyingSite site) {
        return site.coordinator
                .fetchOffset(GROUP, site.findLog(PARTITION).partition)
                .offset();
    }

    /** Returns the index of the first record that the group would receive at {@code site}. */
    private int fetchNextIndex(CopyingSite site) {
        long offset = fetchOffset(site);
        List<LogRecord> records = site.findLog(PARTITION).log.getRecordHistory();
        return records.stream()
                .filter(record -> record.offset() >= offset)
                .map(NumberedLog::decodeIndex)
                .findFirst()
                .orElse(recordCount);
    }
}
