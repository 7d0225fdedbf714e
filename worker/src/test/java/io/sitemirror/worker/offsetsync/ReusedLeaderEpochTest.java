package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The origin is restored at offset 110, and uses leader epoch 1 both for its lost tail and for the replacement. */
class ReusedLeaderEpochTest extends SyncScenario {
    @BeforeEach
    void copyLostTail() {
        produceRecords(110);
        origin.electLeader();
        copyRecordsOfEpochOne(20);
    }

    @Test
    void positionBeyondTheRestoredLogDoesNotFollowItsEnd() {
        ConvertedCommit commit = convertCommitAfter(COPY, 31, 0);
        produceRecords(5);

        assertThat(translateCommit(ORIGIN, commit)).isEqualTo(new LocalPosition(110, Kind.DIVERGED));
    }

    @ParameterizedTest
    @ValueSource(longs = {21, 31})
    void positionInTheLostTailPassesNoReplacementAtTheOrigin(long copyOffset) {
        replaceLostTail();

        assertThat(translateCommit(ORIGIN, convertCommitAfter(COPY, copyOffset, 0)))
                .isEqualTo(new LocalPosition(110, Kind.DIVERGED));
    }

    @Test
    void positionInALongerLostTailPassesNoReplacementInACopy() {
        replaceLostTail();
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, 140);
        ConvertedCommit commit =
                new ConvertedCommit(position, true, List.of(new OriginGap(position, createPosition(110))));

        assertThat(translateCommit(COPY, commit)).isEqualTo(new LocalPosition(31, Kind.BEFORE_GAP));
    }

    /** Here the copy's records of leader epoch 1 are the replacement of a tail that only the committing site has. */
    @ParameterizedTest
    @CsvSource({"120, 0", "140, 0", "120, 1", "140, 1"})
    void positionInALostTailPassesNoReplacementInACopyThatNeverGotTheTail(long originOffset, int divergenceEpoch) {
        site.advanceSeconds(1);
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, originOffset);
        ConvertedCommit commit = new ConvertedCommit(
                position,
                true,
                List.of(new OriginGap(position, new OriginPosition(origin.getTopicId(), divergenceEpoch, 110))));

        assertThat(translateCommit(COPY, commit)).isEqualTo(new LocalPosition(11, Kind.BEFORE_GAP));
    }

    @Test
    void positionInTheReplacementIsExactAtTheOrigin() {
        replaceLostTail();

        assertThat(translateCommit(ORIGIN, convertCommitAfter(COPY, 36, 0)))
                .isEqualTo(new LocalPosition(115, Kind.EXACT));
    }

    /** The lost tail is at the copy offsets 11 to 30, and its replacement starts at 31. */
    @ParameterizedTest
    @CsvSource({
        "140, 11, 11, BEFORE_GAP",
        "140, 5, 11, BEFORE_GAP",
        "140, 31, 61, EXACT",
        "120, 5, 11, BEFORE_GAP",
        "120, 15, 15, BEFORE_GAP",
        "120, 21, 21, EXACT",
        "120, 31, 31, BEFORE_GAP",
        "120, 50, 31, BEFORE_GAP",
        "105, 31, 6, EXACT"
    })
    void commitAtTheOriginPassesNoRecordOfEitherHistory(
            long originOffset, long groupOffset, long expectedOffset, Kind kind) {
        replaceLostTail();
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, originOffset);

        LocalPosition translation = site.translate(translator -> translator.toLocal(COPY, position, null, groupOffset));

        assertThat(translation).isEqualTo(new LocalPosition(expectedOffset, kind));
    }

    @ParameterizedTest
    @ValueSource(longs = {120, 140})
    void commitInACopyThatNeverGotTheLostTailDoesNotPassIt(long originOffset) {
        replaceLostTail();
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, originOffset);

        LocalPosition translation = site.translate(translator -> translator.toLocal(COPY, position, List.of(), 5));

        assertThat(translation).isEqualTo(new LocalPosition(11, Kind.BEFORE_GAP));
    }

    @ParameterizedTest
    @ValueSource(longs = {8, 21, 31, 32, 41, 50, 61})
    void commitInACopyIsExactInAnEqualCopy(long copyOffset) {
        replaceLostTail();
        ConvertedCommit commit = convertCommitAfter(COPY, copyOffset, 0);

        LocalPosition translation =
                site.translate(translator -> translator.toLocal(COPY, commit.position(), commit.gaps(), 5));

        assertThat(translation).isEqualTo(new LocalPosition(copyOffset, Kind.EXACT));
    }

    @Test
    void commitAfterALostTailThatEndsWithAMarkerPassesNoReplacement() {
        recorder.recordProgress(new OriginPosition(origin.getTopicId(), 1, 131));
        replaceLostTail();

        ConvertedCommit commit = convertCommitAfter(COPY, 31, 0);

        assertThat(translateCommit(ORIGIN, commit).offset()).isEqualTo(110);
        assertThat(translateCommit(COPY, commit).offset()).isEqualTo(31);
    }

    /** A consumer that starts before the divergence is found gets the first translation, and a new owner keeps it. */
    @Test
    void commitThatOvertakesTheDivergencePassesNoLostRecord() {
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, 120);
        long groupOffset = site.translate(translator -> translator.toLocal(COPY, position, null, 11))
                .offset();
        replaceLostTail();

        long offset = site.translate(translator -> translator.toLocal(COPY, position, null, groupOffset))
                .offset();

        KnownBug.expectFailure(
                "reused-epoch-skips-lost-tail",
                "but was: 21L",
                () -> assertThat(offset).isEqualTo(11));
    }

    private void replaceLostTail() {
        produceRecords(40);
        recorder.recordStart(createPosition(110));
        copyRecordsOfEpochOne(40);
    }

    private void copyRecordsOfEpochOne(int count) {
        for (int index = 0; index < count; index++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, 110L + index));
        }
    }
}
