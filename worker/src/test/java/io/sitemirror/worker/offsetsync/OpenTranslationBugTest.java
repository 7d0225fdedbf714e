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

    @Test
    void commitInATailThatWasWrittenAndReplacedBetweenTwoSamplesPassesNoReplacement() {
        sink.epochMonitor.start(site.catalog);
        site.advanceSeconds(6);
        produceRecords(150);
        origin.truncate(100);
        produceRecords(100);
        sink.requestUpdate();
        long timestampMs = site.scheduler.getCurrentTimeMillis();
        for (int count = 0; count < 5; count++) {
            sink.translator.convertCommit(ORIGIN, 150, 0, timestampMs);
            site.advanceSeconds(1);
        }

        ConvertedCommit commit = sink.translator.convertCommit(ORIGIN, 150, 0, timestampMs);

        expectOffset("unseen-lost-tail", translateCommit(ORIGIN, commit).offset(), 100, 150);
    }

    private static void expectOffset(String slug, long offset, long expectedOffset, long wrongOffset) {
        KnownBug.expectFailure(
                slug,
                "but was: " + wrongOffset + "L",
                () -> assertThat(offset).as("translated offset").isEqualTo(expectedOffset));
    }
}
