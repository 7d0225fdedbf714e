package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A group is deleted before its last commit has been converted. */
class BriefRunDeletionTest extends CommitScenario {
    private static final String READER = "reader";

    @Test
    void deletionDirectlyAfterACommitIsFinalBelowTheSitesEarlierRun() {
        runReader(harbor, 20, 12);
        runReader(north, 30, 12);
        runReader(harbor, 40, 2);
        deleteReader(harbor);
        runReader(harbor, 20, 14);

        runReader(north, 50, 0);
        deleteReader(north);
        mesh.advanceSeconds(12);

        assertThat(north.fetchPosition(READER, "east")).isEqualTo(-1);
        assertThat(harbor.fetchPosition(READER, "east")).isEqualTo(20);
    }

    private void runReader(SimulatedSite site, long offset, int waitSeconds) {
        site.joinGroup(READER, List.of("east"));
        site.commitPosition(READER, "east", offset);
        site.leaveGroup(READER);
        mesh.advanceSeconds(waitSeconds);
    }

    private static void deleteReader(SimulatedSite site) {
        site.coordinator.commitOffset(READER, site.getPartition("east"), null);
    }
}
