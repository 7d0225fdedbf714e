package io.sitemirror.worker.position.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MergeResultTest {
    @Test
    void moveThatTheFirstReleaseStoredIsNoRewindOfTheRunThatContinuesIt() {
        Lineage lineage = new Lineage(1, VersionVector.EMPTY);
        CheckpointVersion atHarbor = CheckpointVersion.startRun(List.of(), "harbor", lineage, 1_000);
        CheckpointVersion atNorth = CheckpointVersion.startRun(List.of(atHarbor), "north", lineage, 2_000);
        CheckpointVersion stored = CheckpointVersion.fromProto(
                atHarbor.toProto().toBuilder().clearStartId().build());

        assertThat(MergeResult.of(List.of(stored, atNorth), null).winners()).containsExactly(atNorth);
    }
}
