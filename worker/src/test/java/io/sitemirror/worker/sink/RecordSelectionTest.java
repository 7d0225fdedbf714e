package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.TestRecords;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordSelectionTest {
    @ParameterizedTest
    @CsvSource({"-5, 7, 1", "7, -5, 1", "-1, 7, 2"})
    void separatesNegativeTimestamps(long firstTimestamp, long secondTimestamp, int expectedCount) {
        List<OriginRecord> records = List.of(
                new OriginRecord(0, 0, firstTimestamp, null, null, new Header[0]),
                new OriginRecord(1, 0, secondTimestamp, null, null, new Header[0]));
        RecordSelection selection = new RecordSelection(1_000, RecordSelection.Merging.NONE);

        selection.addRecords(
                new RecordBlock(
                        TestRecords.packRecords(records), "none", new OriginPosition(Uuid.ONE_UUID, 0, 2), 2, 0),
                0);

        assertThat(selection.getRecordCount()).isEqualTo(expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"none, zstd, 1", "zstd, none, 1", "zstd, gzip, 1", "zstd, zstd, 2"})
    void endsTheBatchWhereTheCodecChanges(String firstCodec, String secondCodec, int expectedCount) {
        RecordSelection selection = new RecordSelection(1_000, RecordSelection.Merging.NONE);
        int offset = 0;
        for (String codec : List.of(firstCodec, secondCodec)) {
            List<OriginRecord> records = List.of(new OriginRecord(offset++, 0, 0, null, null, new Header[0]));
            selection.addRecords(
                    new RecordBlock(
                            TestRecords.packRecords(records),
                            codec,
                            new OriginPosition(Uuid.ONE_UUID, 0, offset),
                            2,
                            0),
                    0);
        }

        assertThat(selection.getRecordCount()).isEqualTo(expectedCount);
    }
}
