package io.sitemirror.worker.position.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointVersionTest {
    private static final Lineage LINEAGE = new Lineage(1, VersionVector.EMPTY);
    private static final CheckpointVersion FIRST_RUN = CheckpointVersion.startRun(List.of(), "north", LINEAGE, 1_000);

    @Test
    void onlyALaterRunOfTheSameSiteAndLineageContinuesARun() {
        CheckpointVersion laterRun = CheckpointVersion.startRun(List.of(FIRST_RUN), "north", LINEAGE, 9_000);
        CheckpointVersion otherSitesRun = CheckpointVersion.startRun(List.of(FIRST_RUN), "east", LINEAGE, 5_000);

        assertThat(FIRST_RUN.continuesRunOf(FIRST_RUN)).isTrue();
        assertThat(laterRun.continuesRunOf(FIRST_RUN)).isTrue();
        assertThat(FIRST_RUN.continuesRunOf(laterRun)).as("earlier run").isFalse();
        assertThat(CheckpointVersion.startRun(List.of(FIRST_RUN, otherSitesRun), "north", LINEAGE, 9_000)
                        .continuesRunOf(FIRST_RUN))
                .as("run after a move")
                .isFalse();
        assertThat(CheckpointVersion.createRewind(List.of(FIRST_RUN), "north", LINEAGE, 9_000)
                        .continuesRunOf(FIRST_RUN))
                .as("rewind")
                .isFalse();
    }
}
