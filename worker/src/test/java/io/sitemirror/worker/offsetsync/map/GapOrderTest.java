package io.sitemirror.worker.offsetsync.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class GapOrderTest {
    @Test
    void lossAtTheEndOfASegmentPrecedesTheNextSegmentsGap() {
        Uuid topicId = new Uuid(1, 1);
        OriginPosition lossEnd = new OriginPosition(topicId, -1, 16);
        OriginPosition nextStart = new OriginPosition(new Uuid(2, 2), -1, 0);
        OffsetMapBuilder builder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
        builder.startSegment(new OriginPosition(topicId, -1, 0));
        builder.addRecord(0, 0, 0);
        builder.advanceOriginEnd(lossEnd, true);
        builder.startSegment(nextStart);

        assertThat(builder.build(0, 0, 0).getGapsBefore(1))
                .extracting(OriginGap::end)
                .containsExactly(lossEnd, nextStart);
    }
}
