package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group moves to a site whose retention is shorter. The workers run the production translator. */
class RaisedStartTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);

    @BeforeEach
    void copyRecords() {
        mesh.getSite("north").addPartition(PARTITION.topic());
        mesh.advanceSeconds(70);
        mesh.sites.forEach(
                site -> assertThat(site.findLog(PARTITION).getEndIndex()).isGreaterThan(60));
    }

    @ParameterizedTest
    @CsvSource({"north, harbor, east", "harbor, north, east", "east, harbor, north"})
    void otherSitesKeepTheRecordsThatTheTargetHadDeleted(String source, String target, String third) {
        commitAndWait(source, 10);
        deleteRecordsBefore(target, 30);
        assertThat(fetchIndex(target)).isEqualTo(30);

        commitAndWait(target, 40);
        mesh.getSite(target).killWorkers();
        mesh.getSite(target).restoreWorkers();
        commitAndWait(target, 50);
        assertThat(fetchIndex(source)).isEqualTo(10);
        assertThat(fetchIndex(third)).isEqualTo(10);
        for (String site : List.of(source, third)) {
            assertThat(new SimulatedCommands(mesh)
                            .describeGroup(mesh.getSite(site), GROUP)
                            .orElseThrow()
                            .getPositions(0)
                            .getState())
                    .as("state at %s", site)
                    .isEqualTo("DIVERGED");
        }

        commitAndWait(source, 55);
        assertThat(fetchIndex(third)).isEqualTo(55);
        commitAndWait(target, 60);
        assertThat(fetchIndex(source)).isEqualTo(60);
        assertThat(fetchIndex(third)).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor", "harbor, north"})
    void deletionBetweenTwoLocalCommitsHoldsNoSite(String source, String target) {
        commitAndWait(source, 10);
        commitAndWait(target, 20);
        deleteRecordsBefore(target, 30);

        commitAndWait(target, 40);

        assertThat(fetchIndex(source)).isEqualTo(40);
        assertThat(fetchIndex("east")).isEqualTo(40);
    }

    /** The stopped consumer resets to record 30. Its commits equal those of one that has read the deleted records. */
    @Test
    void otherSitesKeepTheUnreadRecordsThatTheGroupsOwnSiteDeleted() {
        commitAndWait("harbor", 20);
        deleteRecordsBefore("harbor", 30);

        commitAndWait("harbor", 40);

        KnownBug.expectFailure(
                "raised-start-passes-records",
                "but was: 40",
                () -> assertThat(fetchIndex("north")).isEqualTo(20));
    }

    @ParameterizedTest
    @CsvSource({"45, 50", "35, 10"})
    void onlyAForwardResetPassesTheDeletedRecords(int resetIndex, int expectedIndex) {
        commitAndWait("north", 10);
        deleteRecordsBefore("harbor", 30);
        commitAndWait("harbor", 40);

        resetAtHarbor(resetIndex);
        commitAndWait("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(expectedIndex);
        assertThat(fetchIndex("east")).isEqualTo(expectedIndex);
    }

    @Test
    void otherSitesFollowAResetOfARaisedPosition() {
        commitAndWait("harbor", 5);
        commitAndWait("north", 10);
        deleteRecordsBefore("harbor", 30);

        resetAtHarbor(45);
        commitAndWait("harbor", 50);

        assertThat(fetchIndex("north")).isEqualTo(50);
        assertThat(fetchIndex("east")).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"north, harbor", "harbor, north"})
    void startDirectlyAfterTheDeletionHasItsGap(String source, String target) {
        commitAndWait(source, 10);
        NumberedLog log = mesh.getSite(target).findLog(PARTITION);
        mesh.advanceSeconds(2);
        log.log.deleteRecordsBefore(log.getEntry(30).offset());
        mesh.advanceSeconds(1);

        commitAndWait(target, 40);

        KnownBug.expectFailure(
                "raised-start-passes-records",
                "but was: 40",
                () -> assertThat(fetchIndex(source)).isEqualTo(10));
    }

    private void resetAtHarbor(int index) {
        NumberedLog log = mesh.getSite("harbor").findLog(PARTITION);
        mesh.getSite("harbor")
                .coordinator
                .commitOffset(GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index)));
        mesh.advanceSeconds(30);
    }

    private void deleteRecordsBefore(String site, int index) {
        NumberedLog log = mesh.getSite(site).findLog(PARTITION);
        log.log.deleteRecordsBefore(log.getEntry(index).offset());
        mesh.advanceSeconds(10);
    }

    private void commitAndWait(String site, int index) {
        NumberedLog log = mesh.getSite(site).findLog(PARTITION);
        mesh.getSite(site)
                .coordinator
                .commitOffset(GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
        mesh.advanceSeconds(30);
    }

    private int fetchIndex(String site) {
        NumberedLog log = mesh.getSite(site).findLog(PARTITION);
        return log.toIndex(
                mesh.getSite(site).coordinator.fetchOffset(GROUP, log.partition).offset());
    }
}
