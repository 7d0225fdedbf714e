package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of offsets that belong to a deleted topic. */
class OutOfRangeCommitTest extends SyncScenario {
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 3})
    void firstCommitBeyondTheOriginsEndPassesNoRecord(int leaderEpoch) {
        produceRecords(20);

        ConvertedCommit commit = convertCommitAfter(ORIGIN, 50, leaderEpoch);

        assertThat(commit.position().offset()).isZero();
        assertThat(commit.exact()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void commitBeyondTheOriginsEndKeepsThePositionInTheDeletedTopic(int leaderEpoch) {
        produceRecords(20);
        ConvertedCommit previous = new ConvertedCommit(new OriginPosition(new Uuid(7, 7), 0, 40), true, null);

        assertThat(convertCommitAfter(ORIGIN, 50, leaderEpoch, previous)).isEqualTo(previous.toInexact());
    }

    @Test
    void commitBeyondACopysEndKeepsThePosition() {
        ConvertedCommit previous = new ConvertedCommit(createPosition(103), true, List.of());

        assertThat(convertCommitAfter(COPY, 105, 0, previous)).isEqualTo(previous.toInexact());
    }

    @Test
    void commitAtTheLogEndIsExact() {
        produceRecords(20);

        assertThat(convertCommitAfter(ORIGIN, 20, 0)).isEqualTo(createOriginCommit(20));
    }
}
