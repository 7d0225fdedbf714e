package io.sitemirror.worker.offsetsync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The site is restored from a backup while a worker keeps the syncs of the lost history. No leader epoch changes. */
class RestoredCopyTest extends SyncScenario {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void logOutranksTheSyncsOfTheLostHistory(int lostTakeoverCount) {
        long syncEndOffset = site.getSyncLog().getEndOffset();
        for (int index = 0; index < 2; index++) {
            if (index < lostTakeoverCount) {
                sink.process.kill();
                takeOver();
            }
            copyRecords(110 + 10L * index, 120 + 10L * index);
            site.advanceSeconds(11);
        }
        recorder.close();
        copy.restoreSnapshot(11);
        site.getSyncLog().restoreSnapshot(syncEndOffset);
        site.advanceSeconds(2);

        sink.takeOver(opened -> recorder = opened);
        site.advanceSeconds(1);
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
        copyRecords(110, 150);
        site.advanceSeconds(3);

        assertThat(toLocal(125)).isEqualTo(new LocalPosition(27, LocalPosition.Kind.EXACT));
        takeOver();
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(150));
    }
}
