package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every rewind that lowers another site is reported until the group has caught up, because it may be a late commit. */
class AmbiguousRewindTest extends CommitScenario {
    private static final String REWOUND = "position_rewound";

    @Test
    void lastCommitThatIsNotConvertedYetStillCausesTheReport() {
        commitAndWait(east, 300);
        mesh.advanceSeconds(10);
        mesh.isolateSite(north);
        east.joinGroup(GROUP, ORIGINS);
        commitAndWait(north, 200);
        commitAndWait(north, 300);
        mesh.restoreAll();
        mesh.advanceSeconds(10);
        assertThat(east.getAllProblemKinds()).doesNotContain(REWOUND);

        east.commitPosition(GROUP, ORIGIN, 1_500);
        east.leaveGroup(GROUP);
        mesh.advanceSeconds(1);
        east.setEndOffset(ORIGIN, 2_000);
        mesh.advanceSeconds(5);

        assertPositions(300, 300, 300);
        assertThat(east.getAllProblemKinds()).contains(REWOUND);
    }

    @Test
    void lateCommitIsReportedAtEverySiteUntilTheGroupHasCaughtUp() {
        moveToEast();

        commitAndWait(north, 110);
        assertProblems(REWOUND);
        mesh.sites.forEach(this::restartWorkers);
        commitAndWait(harbor, 500);
        assertProblems(REWOUND);
        commitAndWait(north, 899);
        assertProblems(REWOUND);

        commitAndWait(north, 900);
        assertProblems();
    }

    @Test
    void positionsReportsNoAgeUntilTheGroupHasCaughtUp() throws Exception {
        moveToEast();

        commitAndWait(north, 110);
        assertThat(fetchAgeMs(north)).isNull();
        assertThat(fetchAgeMs(harbor)).isNull();

        commitAndWait(north, 900);
        assertThat(fetchAgeMs(north)).isNotNull();
        assertThat(fetchAgeMs(harbor)).isNotNull();
    }

    @Test
    void resetEndsTheReportOnceItReachesTheFurthestCommit() {
        moveToEast();
        commitAndWait(harbor, 110);
        commitWithoutLeaderEpoch(harbor, 500);
        assertProblems(REWOUND);

        commitWithoutLeaderEpoch(harbor, 900);

        assertProblems();
    }

    @Test
    void compactedCommitOfAFormerSiteIsReported() {
        north.killWorkers();
        north.commitPosition(GROUP, ORIGIN, 140);
        north.commitPosition(GROUP, ORIGIN, 150);
        commitAndWait(east, 900);

        compactAndRestoreWorkers(north);

        assertProblems(REWOUND);
    }

    /** The member commits its fetched offset without a leader epoch. Compaction removes that translation and the subscription. */
    @Test
    void compactedCommitOfAnIdleMemberIsReported() {
        runConsumer(north, ORIGIN, 150);
        harbor.killWorkers();
        harbor.joinGroup(GROUP, ORIGINS);
        commitWithoutLeaderEpoch(harbor, 150);
        harbor.leaveGroup(GROUP);
        runConsumer(east, ORIGIN, 900);

        compactAndRestoreWorkers(harbor);

        assertProblems(REWOUND);
    }

    @Test
    void compactedResetBelowTheLastLocalCommitIsReported() {
        moveToEast();
        north.killWorkers();
        commitWithoutLeaderEpoch(north, 30);
        commitWithoutLeaderEpoch(north, 20);

        compactAndRestoreWorkers(north);

        assertPositions(20, 20, 20);
        assertProblems(REWOUND);
    }

    @Test
    void firstCommitOfAMemberThatStartedWithoutAnOffsetIsReported() {
        east.joinGroup("other", List.of(ORIGIN));
        north.commitPosition("other", ORIGIN, 900);
        mesh.advanceSeconds(3);

        east.commitPosition("other", ORIGIN, 10);
        mesh.advanceSeconds(3);

        assertProblems(REWOUND);
    }

    @Test
    void seeksAndResetsAreReported() {
        moveToEast();

        runConsumer(harbor, ORIGIN, 500);
        assertProblems(REWOUND);
        commitWithoutLeaderEpoch(north, 300);
        assertProblems(REWOUND);
        commitAndWait(east, 20);
        assertProblems(REWOUND);
    }

    @Test
    void commitWithinAReplayConfirmsIt() {
        rewindAtEast();

        commitAndWait(north, 90);
        commitAndWait(north, 110);

        assertProblems();
    }

    /** The replay replaces the only checkpoint that had the further commit. */
    @Test
    void reportOutlastsAReplayAtTheSiteThatWasFurthest() {
        moveToEast();
        commitAndWait(north, 110);

        commitAndWait(east, 500);
        assertProblems(REWOUND);
        mesh.sites.forEach(this::restartWorkers);
        assertProblems(REWOUND);

        commitAndWait(east, 900);
        assertProblems();
    }

    private @Nullable Long fetchAgeMs(SimulatedSite site) throws Exception {
        return new SimulatedCommands(mesh, report -> {})
                .createClient(site)
                .getPositions(GROUP)
                .get(0)
                .ageMs();
    }

    private void moveToEast() {
        commitAndWait(east, 900);
        mesh.advanceSeconds(10);
    }

    private void rewindAtEast() {
        commitWithoutLeaderEpoch(east, 20);
        mesh.advanceSeconds(10);
    }

    private void assertProblems(String... kinds) {
        mesh.sites.forEach(
                site -> assertThat(site.getAllProblemKinds()).as(site.name).containsExactly(kinds));
    }
}
