package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckpointAgeStatusTest extends PositionScenario {
    @Test
    void ageRisesWhileThePositionThreadIsStalled() {
        commitAndWait(north, 100);
        east.workers.forEach(worker -> worker.process.pause());

        mesh.advanceSeconds(20);

        assertThat(east.getStatus("north")).isNotEmpty().allMatch(status -> status.ageMs() >= 20_000);
    }
}
