package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import org.junit.jupiter.api.Test;

/** The defects of journal/bug-open-translations.md. */
class OpenTranslationBugTest extends SyncScenario {
    @Test
    void staleEpochIsExactAtAWorkerThatStartedAfterTheElection() {
        produceRecords(100);
        origin.electLeader();
        produceRecords(100);

        long offset = translateCommit(ORIGIN, convertCommitAfter(ORIGIN, 180, 0, createOriginCommit(90)))
                .offset();

        KnownBug.expectFailure(
                "open-translations",
                "translated offset",
                () -> assertThat(offset).as("translated offset").isEqualTo(180));
    }
}
