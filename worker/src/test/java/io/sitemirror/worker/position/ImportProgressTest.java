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

    /** Each transaction takes 100 positions and leaves 200 in the queue. */
    private @Nullable Long runTransaction(long index, boolean committed) {
        progress.setReceived(Map.of("north", index));
        progress.beginTransaction(100 * index, 200);
        progress.finishTransaction(committed);
        return progress.getTranslatedNanos("north");
    }
}
