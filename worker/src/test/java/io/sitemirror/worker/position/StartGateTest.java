package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The single assessment behind {@code /ready?group=} and a dry run, with the production client and translator. */
class StartGateTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");

    @BeforeEach
    void createTopic() {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(30);
        assertThat(mesh.sites).allMatch(site -> site.findLog(PARTITION).getEndIndex() > 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 17})
    void seesADeletionDirectlyBeforeTheQuery(int delaySeconds) throws Exception {
        commitIndex(north, 5);
        mesh.advanceSeconds(delaySeconds);
        assertThat(queryState(east)).isEqualTo(State.READY);
        mesh.advanceSeconds(1);

        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.toOffset(10));

        assertThat(queryState(east)).isIn(State.WOULD_SKIP, State.CHECKPOINT_PENDING);
        mesh.advanceSeconds(2);
        assertThat(queryState(east)).isEqualTo(State.WOULD_SKIP);
    }

    /** The lookups of an earlier command precede the deletion. */
    @Test
    void pageOfALargeQuerySeesADeletionDirectlyBeforeItsFirstRequest() throws Exception {
        commitIndex(north, 5);
        mesh.advanceSeconds(15);
        assertThat(queryState(east)).isEqualTo(State.READY);
        mesh.advanceSeconds(1);
        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.toOffset(10));
        SimulatedCommands commands = new SimulatedCommands(mesh);
        PositionsRequest.Builder request = PositionsRequest.newBuilder().setGroupPattern(GROUP);

        commands.sendRequest(east, request.setQueryAgeMs(100).build());
        mesh.simulation.advanceTime(Duration.ofMillis(500));
        PositionsResponse page =
                commands.sendRequest(east, request.setQueryAgeMs(700).build());

        assertThat(new FailoverRun(east.name, SimulatedCommands.createRequest(MoveRequest.Mode.PREVIEW, GROUP, null))
                        .applyResponse(page, 0, Long.MAX_VALUE)
                        .isReady())
                .isFalse();
    }

    @Test
    void admitsFurtherInstancesAtAClampedPositionWhileTheSourceIsDark() throws Exception {
        east.feedStalled = true;
        mesh.advanceSeconds(10);
        commitIndex(north, north.findLog(PARTITION).getEndIndex());
        mesh.advanceSeconds(5);
        mesh.isolateSite(north);
        mesh.advanceSeconds(20);
        assertThat(queryState(east)).isEqualTo(State.SOURCE_UNREACHABLE);

        joinAtEast();

        assertThat(queryState(east)).isEqualTo(State.SOURCE_UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sourceIsDarkOnlyAfterTheRunningTargetHasObservedItsSilence(boolean targetPaused) throws Exception {
        commitIndex(north, 5);
        mesh.advanceSeconds(5);
        if (targetPaused) {
            east.workers.forEach(worker -> worker.process.pause());
        } else {
            east.killWorkers();
        }
        mesh.advanceSeconds(12);
        north.killWorkers();
        mesh.getSite("harbor").killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(2);

        assertThat(queryState(east)).isEqualTo(State.CHECKPOINT_PENDING);

        mesh.advanceSeconds(12);
        assertThat(queryState(east)).isEqualTo(State.SOURCE_UNREACHABLE);
    }

    @Test
    void furtherInstancesAtARaisedPositionGetTheStateOfTheFirst() throws Exception {
        commitIndex(north, 5);
        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.toOffset(10));
        mesh.advanceSeconds(20);

        joinAtEast();
        commitIndex(north, 6);
        mesh.advanceSeconds(60);

        assertThat(queryState(east)).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void markerOfATakeoverAfterAnIdlePositionBlocksNoInstance() throws Exception {
        east.feedStalled = true;
        mesh.advanceSeconds(5);
        NumberedLog copy = east.findLog(PARTITION);
        commitIndex(north, copy.getEndIndex());
        mesh.advanceSeconds(20);
        joinAtEast();
        long endOffset = copy.log.getEndOffset();

        east.killWorkers();
        east.restoreWorkers();
        east.feedStalled = false;
        mesh.advanceSeconds(20);

        assertThat(copy.toOffset(copy.toIndex(endOffset) + 1)).isGreaterThan(endOffset + 1);
        assertThat(queryState(east)).isEqualTo(State.READY);
    }

    @Test
    void reportsAPositionThatAnOpenTransactionWithholds() {
        commitIndex(north, 5);
        NumberedLog origin = north.findLog(PARTITION);
        Consumer<Boolean> endTransaction = north.coordinator.commitInTransaction(
                GROUP, origin.partition, new OffsetAndMetadata(origin.toOffset(6)));
        mesh.advanceSeconds(30);
        assertThat(north.getProblemKinds(GROUP)).isEmpty();

        commitIndex(east, 20);
        mesh.advanceSeconds(10);
        assertThat(north.getProblemKinds(GROUP)).containsExactly("position_withheld");

        endTransaction.accept(false);
        mesh.advanceSeconds(10);
        assertThat(north.getProblemKinds(GROUP)).isEmpty();
        assertThat(origin.toIndex(
                        north.coordinator.fetchOffset(GROUP, origin.partition).offset()))
                .isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 18})
    void positionsAreTranslatedAfterTheStoredHistoriesAreDeleted(int index) throws Exception {
        commitIndex(north, 10);
        mesh.advanceSeconds(15);
        east.cluster.createTopic(SyncTopic.HISTORIES.topic(), 1);
        mesh.advanceSeconds(12);

        commitIndex(north, index);
        mesh.advanceSeconds(10);

        NumberedLog copy = east.findLog(PARTITION);
        assertThat(copy.toIndex(
                        east.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isEqualTo(index);
        assertThat(queryState(east)).isEqualTo(State.READY);
    }

    private void joinAtEast() {
        east.coordinator.setSubscribedTopics(GROUP, List.of("north.orders"));
        mesh.advanceSeconds(3);
    }

    private State queryState(CopyingSite target) throws IOException, InterruptedException {
        return new SimulatedCommands(mesh)
                .createClient(target)
                .planFailover(SimulatedCommands.createRequest(MoveRequest.Mode.START_GATE, GROUP, null))
                .groups()
                .get(0)
                .state();
    }

    private static void commitIndex(CopyingSite site, int index) {
        NumberedLog log = site.findLog(PARTITION);
        site.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
    }
}
