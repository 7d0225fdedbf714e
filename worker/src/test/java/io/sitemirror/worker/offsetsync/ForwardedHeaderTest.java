package io.sitemirror.worker.offsetsync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An idempotent application writes records with forwarded origin headers between the copied ones. */
class ForwardedHeaderTest extends SyncScenario {
    private static final int FOREIGN_RECORD_COUNT = 3 * OffsetMap.MAX_RANGE_COUNT;

    @ParameterizedTest
    @CsvSource({
        "false, 150, false",
        "true, 5, false",
        "true, 150, false",
        "true, 9000, false",
        "false, 150, true",
        "true, 9000, true"
    })
    void translatesExactly(boolean sameTopic, long forwardedOffset, boolean sinkCrashes) {
        OriginHeader forwarded = new OriginHeader(sameTopic ? origin.getTopicId() : Uuid.ONE_UUID, 0, forwardedOffset);
        Header[] headers = {new RecordHeader(OriginHeader.KEY, forwarded.encode())};
        ProducerIdentity producer = SimulatedSyncSite.SINK_PRODUCER;
        recorder.recordLastRecord(
                10,
                producer.producerId(),
                producer.epoch(),
                new RecordFingerprint(new OriginHeader(origin.getTopicId(), 0, 109), 0, 0));
        recorder.recordProgress(createPosition(111));
        site.advanceSeconds(2);
        if (sinkCrashes) {
            sink.process.kill();
        }
        for (int index = 0; index < FOREIGN_RECORD_COUNT; index++) {
            copy.appendRecords(
                    new ProducerIdentity("", 77, (short) 0), List.of(new LogRecord(0, 0, null, null, headers)));
            copyRecords(111 + index, 112 + index);
        }
        site.advanceSeconds(1);
        takeOver();

        for (int index = 0; index < FOREIGN_RECORD_COUNT; index += 7) {
            long copyOffset = 12 + 2L * index;
            assertThat(toOrigin(copyOffset + 1, -1)).isEqualTo(createPosition(112 + index));
            assertThat(toLocal(111 + index).offset()).isBetween(copyOffset - 1, copyOffset);
        }
    }

    /** The application publishes a record of the copy again, as a retry does, so its header fits the mapped offsets. */
    @ParameterizedTest
    @CsvSource({"-6, 0, false", "6, 0, false", "-6, 1, false", "-6, 0, true", "6, 1, true"})
    void skipsNothingIfAReadStartsAtAForeignRecord(int distance, short foreignEpoch, boolean followsMarker) {
        ProducerIdentity producer = SimulatedSyncSite.SINK_PRODUCER;
        Map<Long, Long> copyOffsets = new TreeMap<>();
        for (long originOffset = 112; copyOffsets.size() < FOREIGN_RECORD_COUNT; originOffset += 2) {
            if (followsMarker) {
                copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            }
            OriginHeader forwarded = new OriginHeader(origin.getTopicId(), 0, originOffset + distance);
            Header[] headers = {new RecordHeader(OriginHeader.KEY, forwarded.encode())};
            copy.appendRecords(
                    new ProducerIdentity("", 77, foreignEpoch), List.of(new LogRecord(0, 0, null, null, headers)));
            copyOffsets.put(originOffset, copy.getEndOffset());
            copyRecords(originOffset, originOffset + 1);
            recorder.recordLastRecord(
                    copy.getEndOffset() - 1,
                    producer.producerId(),
                    producer.epoch(),
                    new RecordFingerprint(new OriginHeader(origin.getTopicId(), 0, originOffset), 0, 0));
        }
        site.advanceSeconds(2);

        copyOffsets.forEach((originOffset, copyOffset) -> {
            assertThat(toLocal(originOffset).offset()).isBetween(copyOffset - (followsMarker ? 2 : 1), copyOffset);
            assertThat(toOrigin(copyOffset, -1).offset()).isBetween(originOffset - 2, originOffset);
        });
    }

    @Test
    void skipsNothingIfOnlyMarkersSurroundAForeignRecord() {
        Map<Long, Long> copyOffsets = new TreeMap<>();
        for (long originOffset = 112; copyOffsets.size() < FOREIGN_RECORD_COUNT; originOffset += 2) {
            OriginHeader forwarded = new OriginHeader(origin.getTopicId(), 0, originOffset + 6);
            Header[] headers = {new RecordHeader(OriginHeader.KEY, forwarded.encode())};
            copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            copy.appendRecords(
                    new ProducerIdentity("", 77, (short) 0), List.of(new LogRecord(0, 0, null, null, headers)));
            copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            copyOffsets.put(originOffset, copy.getEndOffset());
            copyRecords(originOffset, originOffset + 1);
        }
        site.advanceSeconds(2);

        KnownBug.expectFailure(
                "forwarded-header-between-markers",
                "converted offset",
                () -> copyOffsets.forEach((originOffset, copyOffset) -> assertThat(
                                toOrigin(copyOffset, -1).offset())
                        .as("converted offset")
                        .isLessThanOrEqualTo(originOffset)));
    }
}
