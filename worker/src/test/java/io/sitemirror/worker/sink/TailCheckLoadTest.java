package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An idle partition that has lagged asks its peer for a lost tail. A late worker makes all of its partitions lag at once. */
class TailCheckLoadTest {
    private static final int PARTITION_COUNT = 100;

    /** One request per partition exceeds this, and the periodic messages of ten seconds do not. */
    private static final long ROUND_BYTES = 100 * PARTITION_COUNT;

    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), PARTITION_COUNT, "delete", true);

    @BeforeEach
    void checkTailsAfterAFirstDelay() {
        IntStream.range(0, PARTITION_COUNT).forEach(index -> new OriginHistoryModel(sites, index).appendRecords(1));
        sites.advanceMillis(80_000);
        assertThat(measureRequestBytes(this::pauseOrigin)).isGreaterThan(ROUND_BYTES);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @Test
    void furtherDelaysShareOneLaterCheck() {
        for (int count = 0; count < 4; count++) {
            assertThat(measureRequestBytes(this::pauseOrigin)).isLessThan(ROUND_BYTES);
        }
        assertThat(measureRequestBytes(() -> sites.advanceMillis(10_000))).isGreaterThan(2 * ROUND_BYTES);
    }

    @Test
    void checksAtOnceAfterADisconnection() {
        sites.cut(sites.north, sites.harbor);
        sites.advanceMillis(10_000);
        sites.heal(sites.north, sites.harbor);

        assertThat(measureRequestBytes(() -> {})).isGreaterThan(ROUND_BYTES);
    }

    private void pauseOrigin() {
        sites.north.workers[0].process().pause();
        sites.advanceMillis(2_000);
        sites.north.workers[0].process().resume();
    }

    private long measureRequestBytes(Runnable action) {
        long startBytes = sites.network.getSentBytes("harbor", "east");
        action.run();
        sites.advanceMillis(8_000);
        return sites.network.getSentBytes("harbor", "east") - startBytes;
    }
}
