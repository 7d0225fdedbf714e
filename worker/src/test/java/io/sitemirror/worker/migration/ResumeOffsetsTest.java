package io.sitemirror.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The map says that copy offsets 0 and 1 hold origin offsets 10 and 11. */
class ResumeOffsetsTest implements RangeReader {
    private static final TopicPartition COPY = new TopicPartition("north.orders", 0);

    private final List<LogRecord> records = new ArrayList<>();
    private long logStartOffset;

    /** {@code originOffsets} lists the copy's records, with -1 for one without an origin header. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "clean stop, 10 11, 0, false, 12",
        "killed worker, 10 11 12 13, 0, false, 14",
        "emptied copy, 10 11, 2, false, 12",
        "recreated origin, 10 11, 0, true, 0",
        "truncated copy, 10, 0, false,",
        "replaced tail, 10 10, 0, false,",
        "restarted MirrorMaker 2, 10 11 -1, 0, false,",
        "forwarded header, 10 11 500, 0, false,"
    })
    void findsAnOffsetOnlyIfTheLogConfirmsIt(
            String history, String originOffsets, long startOffset, boolean recreated, Long expectedOffset) {
        appendRecords(originOffsets, startOffset);
        OffsetMapBuilder map = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
        map.startSegment(new OriginPosition(Uuid.ONE_UUID, 0, 10));
        map.addRecord(0, 0, 10);
        map.addRecord(1, 0, 11);
        map.advanceCopyEnd(2, 0);
        OriginTopic origin =
                new OriginTopic("north", "orders", recreated ? new Uuid(2, 2) : Uuid.ONE_UUID, 1, Map.of());

        Map<TopicPartition, Long> offsets =
                ResumeOffsets.findOffsets(this, List.of(new ResumeOffsets.Copy(COPY, map.build(0, 0, 0), origin)));

        assertThat(offsets.get(COPY)).as(history).isEqualTo(expectedOffset);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "recreated copy, '', 0, 0",
        "killed first worker, 0 1, 0, 2",
        "unknown start, 10 11, 0,",
        "emptied copy, 0 1, 2,",
        "not adopted yet, -1, 0,"
    })
    void resumesACopyWithoutAMapOnlyIfItLacksNoEarlierRecord(
            String history, String originOffsets, long startOffset, Long expectedOffset) {
        appendRecords(originOffsets, startOffset);
        OriginTopic origin = new OriginTopic("north", "orders", Uuid.ONE_UUID, 1, Map.of());

        Map<TopicPartition, Long> offsets =
                ResumeOffsets.findOffsets(this, List.of(new ResumeOffsets.Copy(COPY, OffsetMap.EMPTY, origin)));

        assertThat(offsets.get(COPY)).as(history).isEqualTo(expectedOffset);
    }

    private void appendRecords(String originOffsets, long startOffset) {
        logStartOffset = startOffset;
        Arrays.stream(originOffsets.split(" "))
                .filter(offset -> !offset.isEmpty())
                .mapToLong(Long::parseLong)
                .forEach(offset -> records.add(new LogRecord(
                        records.size(),
                        0,
                        null,
                        null,
                        offset < 0
                                ? new Header[0]
                                : new Header[] {
                                    ProduceBatch.createHeader(
                                            OriginHeader.KEY, new OriginHeader(Uuid.ONE_UUID, 0, offset).encode())
                                })));
    }

    @Override
    public Map<TopicPartition, OffsetRange> getLogRanges(Collection<TopicPartition> partitions) {
        return Map.of(COPY, new OffsetRange(logStartOffset, records.size()));
    }

    @Override
    public void readRanges(Map<TopicPartition, OffsetRange> ranges, RecordHandler handler) {
        for (OffsetRange range : ranges.values()) {
            for (LogRecord record : records.subList((int) range.firstOffset(), (int) range.endOffset())) {
                if (!handler.handleRecord(COPY, record)) {
                    return;
                }
            }
        }
    }

    @Override
    public void close() {}
}
