package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit has leader epoch 1, and no gap that says whether that epoch replaced the origin offsets 104 to 109. */
class UnreportedLostTailTest extends SyncScenario {
    @ParameterizedTest
    @CsvSource({"3, 5, BEFORE_GAP", "5, 5, BEFORE_GAP", "8, 8, BEFORE_GAP", "11, 19, EXACT", "20, 19, EXACT"})
    void commitAtTheOriginPassesNoLostRecordAfterTheGroupsOffset(long groupOffset, long expectedOffset, Kind kind) {
        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 114);

        assertThat(watchTranslation(112, null, groupOffset)).hasValue(new LocalPosition(expectedOffset, kind));
    }

    @Test
    void firstTranslationOfACommitAtTheOriginPassesNoLostTail() {
        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 114);

        assertThat(watchTranslation(112, null, OffsetTranslator.NOTHING_REACHED))
                .hasValue(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    @Test
    void firstTranslationOfACommitAtTheOriginPassesNoTopicThatARestoreHasUndone() {
        Uuid undoneTopicId = new Uuid(7, 7);
        recorder.recordStart(new OriginPosition(undoneTopicId, -1, 0));
        site.copyRecord(recorder, new OriginHeader(undoneTopicId, 0, 0));
        recorder.recordStart(createPosition(110));
        copyNextEpoch(110, 114);

        assertThat(watchTranslation(112, null, OffsetTranslator.NOTHING_REACHED))
                .hasValue(new LocalPosition(11, Kind.BEFORE_GAP));
    }

    @Test
    void markerAfterALostTailHoldsNoGroup() {
        takeOver();
        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 114);

        assertThat(watchTranslation(112, null, 11)).hasValue(new LocalPosition(20, Kind.EXACT));
    }

    @Test
    void retentionOfTheLostTailReleasesTheGroup() {
        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 114);
        AtomicReference<LocalPosition> translation = watchTranslation(112, null, 5);

        copy.deleteRecordsBefore(11);
        site.advanceSeconds(10);

        assertThat(translation).hasValue(new LocalPosition(19, Kind.EXACT));
    }

    @Test
    void commitAtTheOriginBelowTheCopyEndPassesNoRecordThatItsEpochMayHaveReplaced() {
        assertThat(watchTranslation(108, null, 3)).hasValue(new LocalPosition(3, Kind.BEFORE_GAP));
    }

    @ParameterizedTest
    @CsvSource({"110, false", "110, true", "120, false", "120, true"})
    void copyThatIsCutOffPassesNoRecordThatTheEpochMayHaveReplaced(long originOffset, boolean committedAtOrigin) {
        AtomicReference<LocalPosition> translation =
                watchTranslation(originOffset, committedAtOrigin ? null : List.of(), 3);
        assertThat(translation).hasValue(new LocalPosition(3, Kind.UNVALIDATED));

        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 106);

        assertThat(translation).hasValue(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionFollowsABacklogThatSpansACleanElection(boolean committedAtOrigin) {
        AtomicReference<LocalPosition> translation = watchTranslation(120, committedAtOrigin ? null : List.of(), 3);

        copyRecords(110, 112);
        site.advanceSeconds(1);
        assertThat(translation).hasValue(new LocalPosition(13, Kind.CLAMPED));

        copyNextEpoch(112, 125);
        assertThat(translation).hasValue(new LocalPosition(21, Kind.EXACT));
    }

    @Test
    void lostRecordsThatWereInFlightDoNotValidateTheCopyEnd() {
        AtomicReference<LocalPosition> translation = watchTranslation(120, null, 3);
        copyRecords(110, 112);
        site.advanceSeconds(1);
        long groupOffset = translation.get().offset();

        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 125);

        long offset = watchTranslation(120, null, groupOffset).get().offset();
        KnownBug.expectFailure(
                "unseen-lost-tail", "but was: 29L", () -> assertThat(offset).isEqualTo(5));
    }

    private void copyNextEpoch(long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, offset));
        }
        site.advanceSeconds(1);
    }

    private AtomicReference<LocalPosition> watchTranslation(long originOffset, List<OriginGap> gaps, long groupOffset) {
        OffsetTranslator translator = site.startWorker().translator;
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, originOffset);
        AtomicReference<LocalPosition> result =
                new AtomicReference<>(translator.toLocal(COPY, position, gaps, groupOffset));
        translator.setChangeListener(
                (partition, invalidated) -> result.set(translator.toLocal(COPY, position, gaps, groupOffset)));
        site.advanceSeconds(5);
        return result;
    }
}
