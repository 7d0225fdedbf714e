package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Checkpoints that change without a commit. */
class CheckpointUpdateTest extends CommitScenario {
    private static final String TWO_SITES = """
                sites:
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                  north: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]}
                tls: {enabled: false}
                """;

    @Test
    void rebuiltSiteGetsThePositionOfARemovedSite() {
        removeHarborAfterItsCommit();

        east.stopSite();
        east.coordinator.truncateLog(GROUP, 0);
        east.coordinator.getLog(ShardId.STATE_TOPIC, GROUP).truncate(0);
        east.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(300, 300, 300);
    }

    @Test
    void adoptedPositionDoesNotHoldBackALaterCommit() {
        removeHarborAfterItsCommit();

        commitAndWait(east, 400);
        restartWorkers(north);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, 300);
    }

    @Test
    void checkpointGetsTheDivergenceThatItsCopyFindsLater() {
        commitAndWait(east, 300);
        OriginPosition position = findCheckpointOfEast().position();
        OriginPosition divergence = new OriginPosition(position.topicId(), 0, 150);

        east.copyGaps = List.of(new OriginGap(new OriginPosition(position.topicId(), 0, 1_000), divergence));
        restartWorkers(east);

        assertThat(findCheckpointOfEast().gaps()).containsExactly(new OriginGap(position, divergence));
    }

    @Test
    void checkpointGetsTheLossThatItsCopysSyncsShowLater() {
        commitAndWait(east, 300);
        Uuid topicId = findCheckpointOfEast().position().topicId();
        OriginGap passed = new OriginGap(new OriginPosition(topicId, 0, 150), new OriginPosition(topicId, -1, 250));
        OriginGap ahead = new OriginGap(new OriginPosition(topicId, 0, 400), new OriginPosition(topicId, -1, 500));
        east.copyGaps = List.of(passed, ahead);

        restartWorkers(east);

        assertThat(findCheckpointOfEast().gaps()).containsExactly(passed);
    }

    @Test
    void positionsInARemovedSitesCopiesAreMirroredAlthoughNoFlowNamesIt() {
        harbor.stopSite();
        mesh.config.set(TestConfigs.parse(TWO_SITES + "flows: [{from: north, to: east}]"));
        mesh.advanceSeconds(5);

        east.commitPosition(GROUP, "harbor", 300);
        mesh.advanceSeconds(5);

        assertThat(north.fetchPosition(GROUP, "harbor")).isEqualTo(300);
    }

    @Test
    void removalOfASiteDoesNotExposeTheCommitOfAFormerSite() {
        north.killWorkers();
        removeHarborAfterItsCommit();
        assertPositions(100, 300, 300);

        north.restoreWorkers();
        mesh.advanceSeconds(10);

        assertPositions(300, 300, 300);
    }

    /** East has not reached Harbor's last commit when that is deleted. Harbor's run may have been a trial. */
    @Test
    void cleanupAtAFormerSiteLowersNoTranslation() {
        east.joinGroup(GROUP, ORIGINS);
        runConsumer(harbor, ORIGIN, 300);
        commitAndWait(east, 110);

        deleteGroup(harbor);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertPositions(300, 110, -1);
    }

    @Test
    void commitOfAClampedOffsetDoesNotLowerThePositionOfARemovedSite() {
        east.setEndOffset(ORIGIN, 200);
        harbor.commitPosition("other", ORIGIN, 300);
        removeHarborAfterItsCommit();

        east.commitPosition("other", ORIGIN, 200);
        mesh.advanceSeconds(10);
        assertThat(north.fetchPosition("other", ORIGIN)).isEqualTo(300);

        east.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(5);
        assertThat(east.fetchPosition("other", ORIGIN)).isEqualTo(300);

        east.commitPosition("other", ORIGIN, 20);
        mesh.advanceSeconds(5);
        assertThat(north.fetchPosition("other", ORIGIN)).isEqualTo(20);
    }

    private ConvertedCommit findCheckpointOfEast() {
        return north.listHeldPositions(GROUP, north.getPartition(ORIGIN))
                .get(0)
                .checkpointsBySite()
                .get("east");
    }

    private void removeHarborAfterItsCommit() {
        commitAndWait(harbor, 300);
        mesh.advanceSeconds(10);
        harbor.stopSite();
        mesh.config.set(TestConfigs.parse(TWO_SITES));
        mesh.advanceSeconds(5);
    }
}
