package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves in which origin offsets alone do not order the sites' commits. The workers run the production translator. */
class CopyGapMoveTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");
    private final CopyingSite harbor = mesh.getSite("harbor");

    @BeforeEach
    void createTopic() {
        north.addPartition(PARTITION.topic());
        mesh.advanceSeconds(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void formerSiteFollowsAGroupThatReadsACopyWithAnOldGap(String formerName) {
        CopyingSite former = mesh.getSite(formerName);

        int endIndex = moveToHarborAfterAGap(former);
        mesh.advanceSeconds(10);

        assertThat(fetchIndex(former)).isEqualTo(endIndex);
    }

    @Test
    void memberAtTheFormerSiteBlocksAFailbackFromACopyWithAnOldGap() {
        east.coordinator.setSubscribedTopics(GROUP, List.of("north.orders"));

        moveToHarborAfterAGap(east);

        assertThat(runFailover(east)).isEqualTo(FailoverReport.State.ACTIVE_AT_TARGET);
    }

    @Test
    void recordsThatWereDeletedBeforeTheirOffsetSyncsWereStoredAreASkip() {
        mesh.isolateSite(east);
        mesh.advanceSeconds(20);
        NumberedLog copy = east.findLog(PARTITION);
        int position = copy.getEndIndex() + 2;
        mesh.restoreAll();
        while (copy.getEndIndex() < position + 3) {
            mesh.simulation.advanceTime(Duration.ofMillis(1));
        }

        east.killWorkers();
        copy.log.deleteRecordsBefore(copy.toOffset(position + 2));
        commitIndex(north, position, 0);
        east.restoreWorkers();

        assertThat(runFailover(east)).isEqualTo(FailoverReport.State.WOULD_SKIP);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 12, 14})
    void recordsThatWereDeletedDirectlyBeforeTheCommandAreASkip(int delaySeconds) {
        commitIndex(north, 1, 0);
        mesh.advanceSeconds(delaySeconds);

        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.log.getEndOffset() - 1);

        assertThat(new SimulatedCommands(mesh).runFailover(east, GROUP, Duration.ofSeconds(15)))
                .isFalse();
    }

    /** North's commit has a past leader epoch, which makes Harbor's lower commit the furthest that East can translate. */
    @Test
    void furtherCommitThatCannotBeTranslatedIsNoExactMove() {
        commitIndex(north, 1, 0);
        mesh.advanceSeconds(10);
        north.killWorkers();
        north.findLog(PARTITION).log.electLeader();
        mesh.advanceSeconds(20);
        north.restoreWorkers();
        mesh.advanceSeconds(10);
        int endIndex = harbor.findLog(PARTITION).getEndIndex();

        commitIndex(north, endIndex, 0);
        commitIndex(harbor, endIndex - 5, 0);

        assertThat(runFailover(east)).isEqualTo(FailoverReport.State.INEXACT);
        assertThat(fetchIndex(east)).isEqualTo(endIndex - 5);
    }

    /** East's successor loads North's checkpoint 10, although it replays the translation of 30. */
    @Test
    void retentionPastAStoredCheckpointCausesNoGapAfterATakeover() {
        mesh.advanceSeconds(50);
        commitIndex(north, 10, 0);
        mesh.advanceSeconds(15);
        assertThat(fetchIndex(east)).isEqualTo(10);
        SimulatedLog stateLog = east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
        stateLog.setHealth(SimulatedLog.Health.LEADERLESS);
        commitIndex(north, 30, 0);
        mesh.advanceSeconds(3);
        east.killWorkers();
        stateLog.setHealth(SimulatedLog.Health.WRITABLE);
        NumberedLog copy = east.findLog(PARTITION);
        copy.log.deleteRecordsBefore(copy.toOffset(20));
        commitIndex(east, 40, 0);
        commitIndex(east, 35, 0);

        mesh.isolateSite(east);
        east.restoreWorkers();
        mesh.advanceSeconds(5);
        mesh.restoreAll();
        mesh.advanceSeconds(15);

        assertThat(fetchIndex(harbor)).isEqualTo(35);
    }

    private int moveToHarborAfterAGap(CopyingSite former) {
        harbor.feedStalled = true;
        mesh.advanceSeconds(10);
        NumberedLog origin = north.findLog(PARTITION);
        origin.log.deleteRecordsBefore(origin.log.getEndOffset() - 3);
        harbor.feedStalled = false;
        mesh.advanceSeconds(15);
        commitIndex(former, former.findLog(PARTITION).getEndIndex(), 0);
        mesh.advanceSeconds(15);
        north.producedTopics.clear();
        mesh.advanceSeconds(3);
        commitOffset(harbor, harbor.findLog(PARTITION).log.getEndOffset(), 0);
        return origin.getEndIndex();
    }

    private FailoverReport.State runFailover(CopyingSite target) {
        mesh.advanceSeconds(10);
        List<FailoverReport> reports = new ArrayList<>();
        new SimulatedCommands(mesh, reports::add).runFailover(target, GROUP, Duration.ofSeconds(15));
        return reports.get(reports.size() - 1).groups().get(0).state();
    }

    private int fetchIndex(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        return log.toIndex(site.coordinator.fetchOffset(GROUP, log.partition).offset());
    }

    private void commitIndex(CopyingSite site, int index, int leaderEpoch) {
        commitOffset(site, site.findLog(PARTITION).toOffset(index), leaderEpoch);
    }

    private void commitOffset(CopyingSite site, long offset, int leaderEpoch) {
        site.coordinator.commitOffset(
                GROUP, site.findLog(PARTITION).partition, new OffsetAndMetadata(offset, Optional.of(leaderEpoch), ""));
    }
}
