package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.proto.CopyEnd;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit has leader epoch 1, and no gap that says whether that epoch replaced the origin offsets 104 to 109. */
class UnreportedLostTailTest extends SyncScenario {
    private OffsetTranslator translator;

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

        confirmCopyEnd(112);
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
        assertThat(offset).isEqualTo(5);
    }

    @Test
    void verdictDoesNotCoverLostRecordsThatArriveAfterIt() {
        AtomicReference<LocalPosition> translation = watchTranslation(120, null, 3);
        confirmCopyEnd(112);

        copyRecords(110, 114);
        site.advanceSeconds(1);

        assertThat(translation).hasValue(new LocalPosition(3, Kind.UNVALIDATED));
    }

    @Test
    void lostRecordsInFlightDoNotValidateTheCopyEndIfTheOriginGivesNoVerdicts() {
        AtomicReference<LocalPosition> translation = watchTranslation(120, null, 3);
        applyVerdict(end -> end.setUnsupported(true));
        copyRecords(110, 112);
        site.advanceSeconds(1);
        long groupOffset = translation.get().offset();
        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 125);

        long offset = watchTranslation(120, null, groupOffset).get().offset();

        assertThat(offset).isEqualTo(5);
    }

    @Test
    void firstTranslationPassesNoLostTailThatTheCopyHasNotHeardOf() {
        AtomicReference<LocalPosition> translation = watchTranslation(120, List.of(), OffsetTranslator.NOTHING_REACHED);
        assertThat(translation).hasValue(new LocalPosition(0, Kind.UNVALIDATED));

        recorder.recordStart(createPosition(104));
        copyNextEpoch(104, 106);

        assertThat(translation).hasValue(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    /** This copy continues with leader epoch 1 at origin offset {@code epochStart}, and another copy ends at {@code endOffset}. */
    @ParameterizedTest
    @CsvSource({"110, 107, 1, 7", "110, 110, 1, 10", "110, 112, 1, -1", "110, 107, 2, -1", "104, 107, 1, -1"})
    void copyConfirmsOnlyAnEndThatItContinuesToThePositionsEpoch(
            long epochStart, long endOffset, int positionEpoch, long expectedOffset) {
        recorder.recordStart(createPosition(epochStart));
        copyNextEpoch(epochStart, 120);
        watchTranslation(115, null, 3);
        CopyEnd end = CopyEnd.newBuilder()
                .setTopicId(TopicIds.toProto(origin.getTopicId()))
                .setOffset(endOffset)
                .setLastRecordOffset(endOffset - 1)
                .setPositionEpoch(positionEpoch)
                .build();

        assertThat(translator.findContinuedRecord(COPY, end)).isEqualTo(expectedOffset);
    }

    private void confirmCopyEnd(long epochEndOffset) {
        applyVerdict(end -> end.setRetained(true).setRetainedEndOffset(epochEndOffset));
    }

    private void applyVerdict(UnaryOperator<CopyEnd.Builder> verdict) {
        translator
                .listUnvalidatedEnds(originSite -> true, 1)
                .forEach((originSite, ends) -> translator.applyEndVerdicts(
                        originSite,
                        List.of(verdict.apply(ends.get(0).toBuilder()).build())));
        site.advanceSeconds(1);
    }

    private void copyNextEpoch(long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, offset));
        }
        site.advanceSeconds(1);
    }

    private AtomicReference<LocalPosition> watchTranslation(long originOffset, List<OriginGap> gaps, long groupOffset) {
        translator = site.startWorker().translator;
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, originOffset);
        AtomicReference<LocalPosition> result =
                new AtomicReference<>(translator.toLocal(COPY, position, gaps, groupOffset));
        translator.setChangeListener(
                (partition, invalidated) -> result.set(translator.toLocal(COPY, position, gaps, groupOffset)));
        site.advanceSeconds(5);
        return result;
    }
}
