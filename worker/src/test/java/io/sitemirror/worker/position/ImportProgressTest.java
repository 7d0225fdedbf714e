package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.exchange.ImportProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ImportProgressTest {
    private final ImportProgress progress = new ImportProgress();

    @Test
    void advancesWhileTheQueueIsNeverEmpty() {
        assertThat(runTransaction(1, true)).isNull();
        assertThat(runTransaction(2, true)).isNull();
        assertThat(runTransaction(3, true)).isEqualTo(1);
        assertThat(runTransaction(4, true)).isEqualTo(1);
        assertThat(runTransaction(5, true)).isEqualTo(3);
    }

    @Test
    void waitsForThePositionsOfAnAbortedTransaction() {
        runTransaction(1, true);
        runTransaction(2, false);

        assertThat(runTransaction(3, true)).isNull();
        assertThat(runTransaction(4, true)).isNull();
        assertThat(runTransaction(5, true)).isEqualTo(3);
    }

    @Test
    void advancesWhileEveryTransactionLeavesPositionsUnsent() {
        assertThat(runPartialTransaction(1, 0, 1)).isNull();
        assertThat(runPartialTransaction(2, 0, 2)).isNull();
        assertThat(runPartialTransaction(3, 0, 2)).isEqualTo(1);
        assertThat(runPartialTransaction(4, 0, 3)).isEqualTo(1);
        assertThat(runPartialTransaction(5, 0, 1)).isEqualTo(4);
    }

    @Test
    void partialTransactionDoesNotCoverPositionsThatWereAbortedOrStayQueued() {
        runPartialTransaction(1, 0, 1);
        runTransaction(2, false);

        assertThat(runPartialTransaction(3, 0, 1)).isNull();
        assertThat(runPartialTransaction(4, 200, 1)).isNull();
        assertThat(runPartialTransaction(5, 0, 1)).isNull();
        assertThat(runPartialTransaction(6, 0, 1)).isEqualTo(5);
    }

    private @Nullable Long runPartialTransaction(long index, int queuedCount, int maxUnsentCount) {
        progress.setReceived(Map.of("north", index));
        progress.beginTransaction(100 * index, queuedCount);
        progress.finishPartialTransaction(maxUnsentCount);
        return progress.getTranslatedNanos("north");
    }

    /** Each transaction takes 100 positions and leaves 200 in the queue. */
    private @Nullable Long runTransaction(long index, boolean committed) {
        progress.setReceived(Map.of("north", index));
        progress.beginTransaction(100 * index, 200);
        progress.finishTransaction(committed);
        return progress.getTranslatedNanos("north");
    }
}
