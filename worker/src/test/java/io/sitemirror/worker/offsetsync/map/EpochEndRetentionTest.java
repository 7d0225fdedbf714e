package io.sitemirror.worker.offsetsync.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class EpochEndRetentionTest {
    private final OffsetMap map = createMap();

    private static OffsetMap createMap() {
        RangeAccumulator ranges = new RangeAccumulator(List.of(), 0, OffsetMap.MAX_RANGE_COUNT);
        for (int offset = 0; offset < 1_000; offset++) {
            ranges.addRecord(offset, offset / 100, 2L * offset);
        }
        return new OffsetMap(
                List.of(new Segment(0, new OriginPosition(Uuid.ONE_UUID, -1, 0), LogPosition.ofOffset(0), 10)),
                List.of(),
                new SyncProgress(
                        OffsetMap.EMPTY.getVersion(),
                        0,
                        1_000,
                        new LogPosition(9, 1_999),
                        false,
                        ranges.getRanges(),
                        null));
    }

    @Test
    void findsTheEndsOfEarlierEpochsInTheChain() {
        OriginHistory history = OriginHistory.EMPTY;
        for (int epoch = 0; epoch <= 9; epoch++) {
            history = history.startEpoch(epoch + 1, Uuid.ONE_UUID, epoch, 200L * epoch, epoch);
        }

        for (int epoch = 0; epoch < 5; epoch++) {
            assertThat(map.findEpochEndInChain(history, epoch))
                    .as("end of epoch %d", epoch)
                    .isEqualTo(new OriginPosition(Uuid.ONE_UUID, epoch, 200L * epoch + 200));
        }
        assertThat(map.findEpochEndInChain(history, 9)).isNull();
    }

    @Test
    void findsTheEndsOfRecentEpochsAfterMostRangesAreEvicted() {
        for (int epoch = 5; epoch <= 9; epoch++) {
            assertThat(map.findCopiedEpochEnd(epoch, 0))
                    .isEqualTo(new OriginPosition(Uuid.ONE_UUID, epoch, 200L * epoch + 199));
        }
        assertThat(map.findCopiedEpochEnd(5, 600)).isNull();
    }
}
