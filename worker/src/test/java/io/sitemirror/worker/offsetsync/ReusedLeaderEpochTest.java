package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

    @Test
    void positionInTheReplacementIsExactAtTheOrigin() {
        replaceLostTail();

        assertThat(translateCommit(ORIGIN, convertCommitAfter(COPY, 36, 0)))
                .isEqualTo(new LocalPosition(115, Kind.EXACT));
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
