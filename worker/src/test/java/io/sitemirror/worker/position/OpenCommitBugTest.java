package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.group.GroupRecord;
import org.junit.jupiter.api.Test;

/** The open bugs of committing translations. */
class OpenCommitBugTest extends CommitScenario {
    @Test
    void applicationCanFetchItsOffsetsWhileATranslationLacksItsMarker() {
        east.dropMarkers((transactionalId, partition) -> partition.topic().equals(GroupRecord.TOPIC));
        commitAndWait(north, 110);
        mesh.advanceSeconds(10);

        KnownBug.expectFailure(
                "open-transaction-blocks-offset-fetch",
                "offsets are stable",
                () -> assertThat(east.coordinator.isStable(GROUP))
                        .as("offsets are stable")
                        .isTrue());
    }
}
