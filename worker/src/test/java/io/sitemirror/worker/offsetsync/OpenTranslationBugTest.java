package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The open bugs of conversion and translation, in a partition with one replica. */
class OpenTranslationBugTest extends SyncScenario {
    @Test
    void staleEpochIsExactAtAWorkerThatStartedAfterTheElection() {
        produceRecords(100);
        origin.electLeader();
        produceRecords(100);

        long offset = translateCommit(ORIGIN, convertCommitAfter(ORIGIN, 180, 0, createOriginCommit(90)))
                .offset();

        expectOffset("stale-epoch-after-restart", offset, 180, 100);
    }

    private static void expectOffset(String slug, long offset, long expectedOffset, long wrongOffset) {
        KnownBug.expectFailure(
                slug,
                "but was: " + wrongOffset + "L",
                () -> assertThat(offset).as("translated offset").isEqualTo(expectedOffset));
    }
}
