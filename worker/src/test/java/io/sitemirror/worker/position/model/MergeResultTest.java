package io.sitemirror.worker.position.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class MergeResultTest {
    @Test
    void currentCommitOfTwoTopicIncarnationsIsThatOfTheLaterRun() {
        CheckpointVersion atEast = CheckpointVersion.startRun(List.of(), "east", Lineage.ROOT, 1_000);
        CheckpointVersion atNorth = CheckpointVersion.startRun(List.of(atEast), "north", Lineage.ROOT, 2_000);
        Checkpoint former = new Checkpoint(atEast, new OriginPosition(new Uuid(1, 1), 0, 900), "");
        Checkpoint later = new Checkpoint(atNorth, new OriginPosition(new Uuid(2, 2), 0, 500), "");
        MergeResult merge = MergeResult.of(List.of(atEast, atNorth), null);

        assertThat(merge.findCurrentCommit(List.of(former, later))).isEqualTo(later);
        assertThat(merge.findCurrentCommit(List.of(later, former))).isEqualTo(later);
    }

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
