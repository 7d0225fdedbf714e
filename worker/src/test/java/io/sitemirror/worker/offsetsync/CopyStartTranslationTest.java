package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import org.junit.jupiter.api.Test;

/** Positions before origin offset 100, at which the copy starts. */
class CopyStartTranslationTest extends SyncScenario {
    @Test
    void raisesAPositionBeforeTheStart() {
        assertThat(toLocal(30)).isEqualTo(new LocalPosition(1, Kind.RAISED));
        assertThat(toLocal(100)).isEqualTo(new LocalPosition(1, Kind.EXACT));
        assertThat(toOrigin(1, -1)).isEqualTo(createPosition(100));
    }

    @Test
    void raisesAPositionInARetentionLoss() {
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);

        assertThat(toLocal(150)).isEqualTo(new LocalPosition(11, Kind.RAISED));
        assertThat(toLocal(200)).isEqualTo(new LocalPosition(11, Kind.EXACT));
    }

    @Test
    void originKeepsTheRecordsThatARaisedGroupSkipped() {
        produceRecords(110);
        ConvertedCommit first = convertCommitAfter(COPY, 4, 0, createOriginCommit(30));
        ConvertedCommit second = convertCommitAfter(COPY, 8, 0, first);

        assertThat(second.gaps()).containsExactly(new OriginGap(createPosition(30), createPosition(100)));
        assertThat(translateCommit(ORIGIN, second)).isEqualTo(new LocalPosition(30, Kind.BEFORE_GAP));
        origin.deleteRecordsBefore(100);
        assertThat(translateCommit(ORIGIN, second)).isEqualTo(new LocalPosition(107, Kind.EXACT));
    }

    @Test
    void gapEndsOnceTheGroupHasReadItAtAnotherSite() {
        ConvertedCommit raised = convertCommitAfter(COPY, 4, 0, createOriginCommit(30));

        assertThat(convertCommitAfter(COPY, 8, 0, raised, createOriginCommit(60))
                        .gaps())
                .containsExactly(new OriginGap(createPosition(60), createPosition(100)));
        assertThat(convertCommitAfter(COPY, 8, 0, raised, createOriginCommit(100))
                        .gaps())
                .isEmpty();
    }

    @Test
    void groupThatStartedInTheCopyHasNoGap() {
        produceRecords(110);

        assertThat(translateCommit(ORIGIN, convertCommitAfter(COPY, 8, 0)))
                .isEqualTo(new LocalPosition(107, Kind.EXACT));
    }
}
