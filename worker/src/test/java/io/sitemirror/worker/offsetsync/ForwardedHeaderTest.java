package io.sitemirror.worker.offsetsync;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import java.time.Duration;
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
        Map<Long, Long> copyOffsets = new TreeMap<>();
        for (long originOffset = 112; copyOffsets.size() < FOREIGN_RECORD_COUNT; originOffset += 2) {
            if (followsMarker) {
                copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            }
            forwardHeader(originOffset + distance, foreignEpoch);
            copyOffsets.put(originOffset, copy.getEndOffset());
            copyRecords(originOffset, originOffset + 1);
        }
        site.advanceSeconds(2);

        copyOffsets.forEach((originOffset, copyOffset) -> {
            assertThat(toLocal(originOffset).offset()).isBetween(copyOffset - (followsMarker ? 2 : 1), copyOffset);
            assertThat(toOrigin(copyOffset, -1).offset()).isBetween(originOffset - 2, originOffset);
        });
    }

    @ParameterizedTest
    @CsvSource({"-6, 0", "6, 0", "-6, 1", "6, 1"})
    void skipsNothingIfOnlyMarkersSurroundAForeignRecord(int distance, short foreignEpoch) {
        Map<Long, Long> copyOffsets = new TreeMap<>();
        for (long originOffset = 112; copyOffsets.size() < FOREIGN_RECORD_COUNT; originOffset += 2) {
            copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            forwardHeader(originOffset + distance, foreignEpoch);
            copy.appendMarker(SimulatedSyncSite.PRODUCER, false);
            copyOffsets.put(originOffset, copy.getEndOffset());
            copyRecords(originOffset, originOffset + 1);
        }
        site.advanceSeconds(2);

        copyOffsets.forEach((originOffset, copyOffset) -> {
            assertThat(toLocal(originOffset)).isEqualTo(new LocalPosition(copyOffset, LocalPosition.Kind.EXACT));
            assertThat(toOrigin(copyOffset, -1).offset()).isBetween(originOffset - 2, originOffset);
        });
    }

    @Test
    void commitAfterATrailingForeignRecordPassesNoUncopiedRecord() {
        forwardHeader(9_000, (short) 0);

        assertThat(convertCommit(SimulatedSyncSite.COPY, 12, -1))
                .isEqualTo(new ConvertedCommit(createPosition(110), true, List.of()));
        assertThat(toLocal(500).kind()).isEqualTo(LocalPosition.Kind.CLAMPED);
    }

    @Test
    void rebuiltMapDoesNotStartAtAForeignRecord() {
        forwardHeader(9_000, (short) 0);
        takeOver();
        copyRecords(110, 120);
        copy.deleteRecordsBefore(11);
        loseSyncs();

        assertThat(toOrigin(12, -1).offset()).isLessThanOrEqualTo(110);
        assertThat(toLocal(115)).isEqualTo(new LocalPosition(18, LocalPosition.Kind.EXACT));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void storedIdOrMarkerIdentifiesAnExpiredSinkProducer(boolean syncsLost, boolean markerRemoved) {
        copyWithExpiredProducer(syncsLost, markerRemoved)
                .forEach((originOffset, copyOffset) -> assertThat(toLocal(originOffset))
                        .isEqualTo(new LocalPosition(copyOffset, LocalPosition.Kind.EXACT)));
    }

    @Test
    void recordsOfAnUnidentifiedProducerAreRepeatedAndReported() {
        Map<Long, Long> copyOffsets = copyWithExpiredProducer(true, true);

        assertThat(toLocal(150)).isEqualTo(new LocalPosition(11, LocalPosition.Kind.BEFORE_GAP));
        assertThat(convertCommit(SimulatedSyncSite.COPY, copyOffsets.get(150L), -1))
                .isEqualTo(new ConvertedCommit(createPosition(110), false, List.of()));
    }

    /** Copies every second origin offset with a backfill ID, and returns the copy offset of each. */
    private Map<Long, Long> copyWithExpiredProducer(boolean syncsLost, boolean markerRemoved) {
        copy.electLeader();
        site.sinkProducer = new ProducerIdentity("", 501, (short) 0);
        copy.appendMarker(site.sinkProducer, true);
        copy.electLeader();
        Map<Long, Long> copyOffsets = new TreeMap<>();
        for (long originOffset = 112; copyOffsets.size() < FOREIGN_RECORD_COUNT; originOffset += 2) {
            copyOffsets.put(originOffset, copy.getEndOffset());
            copyRecords(originOffset, originOffset + 1);
        }
        site.sinkProducer = SimulatedSyncSite.SINK_PRODUCER;
        copy.appendMarker(site.sinkProducer, true);
        copyRecords(1_000, 2_100);
        if (markerRemoved) {
            copy.removeLeaderEpoch(1);
        }
        site.cluster.setProducerExpiration(Duration.ofSeconds(1));
        site.advanceSeconds(2);
        site.cluster.expireProducers();
        if (syncsLost) {
            loseSyncs();
        }
        return copyOffsets;
    }

    private void forwardHeader(long originOffset, short producerEpoch) {
        OriginHeader forwarded = new OriginHeader(origin.getTopicId(), 0, originOffset);
        Header[] headers = {new RecordHeader(OriginHeader.KEY, forwarded.encode())};
        copy.appendRecords(
                new ProducerIdentity("", 77, producerEpoch), List.of(new LogRecord(0, 0, null, null, headers)));
    }
}
