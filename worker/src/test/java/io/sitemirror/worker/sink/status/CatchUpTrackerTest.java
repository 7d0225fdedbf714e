package io.sitemirror.worker.sink.status;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.CatchUpStatus;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTrackerTest {
    private final CatchUpTracker tracker = new CatchUpTracker(0);
    private final List<Copy> copies = new ArrayList<>(List.of(new Copy(0)));
    private final Copy copy = copies.get(0);

    @Test
    void partitionOfAStartingWorkerLagsUntilItHasCaughtUp() {
        assertThat(updateStatus(0)).isEqualTo(new CatchUpStatus(1, 0, 0));
        assertThat(updateStatus(2)).isEqualTo(new CatchUpStatus(1, 2_000, 0));

        copy.offset++;
        assertThat(updateStatus(3)).isEqualTo(new CatchUpStatus(1, 0, 0));

        copy.caughtUpSeconds = 4;
        assertThat(updateStatus(4)).isEqualTo(new CatchUpStatus(0, 0, 0));

        copy.offset++;
        assertThat(updateStatus(6)).isEqualTo(new CatchUpStatus(0, 2_000, 0));
    }

    @Test
    void lagBetweenTheThresholdsChangesNothing() {
        copy.caughtUpSeconds = 1;
        assertThat(updateStatus(11)).isEqualTo(new CatchUpStatus(0, 11_000, 0));
        assertThat(updateStatus(12).laggingPartitionCount()).isOne();

        copy.caughtUpSeconds = 7;
        assertThat(updateStatus(13).laggingPartitionCount()).isOne();

        copy.caughtUpSeconds = 9;
        assertThat(updateStatus(14).laggingPartitionCount()).isZero();
    }

    @Test
    void partitionThatJoinsCurrentOnesLagsOnlyAfterTheJoinTimeout() {
        copy.caughtUpSeconds = 1;
        updateStatus(1);
        copies.add(new Copy(2));

        assertThat(updateStatus(5)).isEqualTo(new CatchUpStatus(0, 5_000, 1));
        assertThat(updateStatus(6)).isEqualTo(new CatchUpStatus(1, 0, 0));
    }

    private CatchUpStatus updateStatus(long nowSeconds) {
        return tracker.updateStatus(copies, SECONDS.toNanos(nowSeconds));
    }

    private static final class Copy implements CatchUpTracker.Partition {
        private final long takeoverSeconds;
        long caughtUpSeconds;
        long offset;

        Copy(long takeoverSeconds) {
            this.takeoverSeconds = takeoverSeconds;
            caughtUpSeconds = takeoverSeconds;
        }

        @Override
        public boolean hasCaughtUp() {
            return caughtUpSeconds > takeoverSeconds;
        }

        @Override
        public long getCaughtUpNanos() {
            return SECONDS.toNanos(caughtUpSeconds);
        }

        @Override
        public long getCopiedOffset() {
            return offset;
        }
    }
}
