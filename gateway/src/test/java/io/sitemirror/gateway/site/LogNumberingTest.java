package io.sitemirror.gateway.site;

import static io.sitemirror.gateway.numbering.VirtualOffsets.encodeOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.log.LocalPrefix;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.proto.LogDescription;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogNumberingTest {
    private static final Uuid FIRST_ID = new Uuid(1, 1);
    private static final Uuid EMPTY_ID = new Uuid(1, 2);
    private static final Uuid CURRENT_ID = new Uuid(1, 3);

    @Test
    void decodesOnlyThePositionsOfItsChain() {
        OriginHistory history = OriginHistory.EMPTY
                .startEpoch(1, FIRST_ID, 2, 0, HistoryEntry.NO_ID)
                .startEpoch(3, FIRST_ID, 5, 100, 1);
        LogNumbering numbering = new LogNumbering(
                LogDescription.newBuilder()
                        .setHistory(HistoryCodec.encodeHistory(history))
                        .build(),
                List.of(),
                1);

        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(0, 2, 40)))
                .isEqualTo(new OriginPosition(FIRST_ID, 2, 40));
        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(0, 5, 130)))
                .isEqualTo(new OriginPosition(FIRST_ID, 5, 130));
        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(0, 2, 130)))
                .as("lost tail")
                .isEqualTo(new OriginPosition(FIRST_ID, 2, 100));
        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(0, 3, 110))).isNull();
        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(0, 6, 130))).isNull();
        assertThat(numbering.decodePosition(FIRST_ID, encodeOffset(1, 5, 130))).isNull();
        assertThat(numbering.decodePosition(CURRENT_ID, encodeOffset(0, 5, 130)))
                .isNull();
        assertThat(numbering.findEpochBefore(FIRST_ID, 100)).isEqualTo(2);
        assertThat(numbering.findEpochBefore(FIRST_ID, 101)).isEqualTo(5);
    }

    /** Only a leader epoch with records gets a history entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerTopicWithoutRecordsRenumbersNoEarlierRecord(boolean hasSuccessor) {
        LogDescription.Builder description = LogDescription.newBuilder()
                .setHistory(HistoryCodec.encodeHistory(
                        OriginHistory.EMPTY.startEpoch(1, FIRST_ID, 0, 0, HistoryEntry.NO_ID)))
                .setOriginTopicId(TopicIds.toProto(CURRENT_ID))
                .addSegments(new Segment(1, new OriginPosition(FIRST_ID, -1, 0), LogPosition.ofOffset(0)).toProto())
                .addSegments(new Segment(6, new OriginPosition(EMPTY_ID, -1, 0), new LogPosition(0, 5)).toProto());
        if (hasSuccessor) {
            description.addSegments(
                    new Segment(7, new OriginPosition(CURRENT_ID, -1, 0), LogPosition.ofOffset(0)).toProto());
        }

        assertThat(new LogNumbering(description.build(), List.of(), 1).getPrefix())
                .isEqualTo(LocalPrefix.NONE);
    }
}
