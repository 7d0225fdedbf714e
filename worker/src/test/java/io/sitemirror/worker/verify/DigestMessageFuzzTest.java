package io.sitemirror.worker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.testing.Allocations;
import io.sitemirror.worker.topic.OriginTopic;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/** An origin answers every range of a request, and no answer makes a target count a record twice. */
public class DigestMessageFuzzTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
    private static final OriginTopic TOPIC = new OriginTopic("north", PARTITION.topic(), new Uuid(1, 1), 1, Map.of());
    private static final long RECORD_COUNT = 4;

    public static void fuzzerTestOneInput(
            @NotNull DigestRequest request, @NotNull @WithSize(max = 3) List<@NotNull DigestResult> results) {
        Allocations.assertAllocatesAtMost(Allocations.MAX_FUZZ_BYTES, () -> {
            assertThat(answerRequest(request).getResultsCount()).isEqualTo(request.getRangesCount());
            VerificationReport report = applyResults(results);
            assertThat(report.getIdenticalRecords() + report.getUncomparableRecords())
                    .isLessThanOrEqualTo(RECORD_COUNT * results.size());
        });
    }

    @Test
    void targetReachesTheComparisonOfRecords() {
        DigestResponse response = answerRequest(DigestRequest.newBuilder()
                .addRanges(DigestRange.newBuilder().setEndOffset(RECORD_COUNT))
                .build());

        assertThat(applyResults(response.getResultsList()).getIdenticalRecords())
                .isEqualTo(RECORD_COUNT);
    }

    private static DigestResponse answerRequest(DigestRequest request) {
        return OriginDigests.answerRequest(
                request, Map.of("", TOPIC, TOPIC.name(), TOPIC), isolation -> new InMemoryRangeReader());
    }

    private static VerificationReport applyResults(List<DigestResult> results) {
        VerificationReport report = new VerificationReport("north");
        PartitionComparison comparison = new PartitionComparison(PARTITION, TOPIC.name(), 0, 0, false, report);
        RecordHasher hasher = new RecordHasher();
        long offset = 0;
        for (DigestResult result : results) {
            for (long endOffset = offset + RECORD_COUNT; offset < endOffset; offset++) {
                LogRecord record = createRecord(
                        offset, new RawHeader(OriginHeader.KEY, new OriginHeader(TOPIC.topicId(), 0, offset).encode()));
                comparison.addRecord(record, hasher, () -> {});
            }
            comparison.applyResult(
                    result.toBuilder().setTopicId(TOPIC.topicId().toString()).build());
        }
        comparison.finishComparison();
        return report;
    }

    private static LogRecord createRecord(long offset, Header... headers) {
        return new LogRecord(offset, 0, ByteBuffer.allocate(1), ByteBuffer.allocate(2), headers);
    }

    private static final class InMemoryRangeReader implements RangeReader {
        @Override
        public Map<TopicPartition, OffsetRange> getLogRanges(Collection<TopicPartition> partitions) {
            Map<TopicPartition, OffsetRange> ranges = new HashMap<>();
            partitions.forEach(partition -> ranges.put(partition, new OffsetRange(0, RECORD_COUNT)));
            return ranges;
        }

        @Override
        public void readRanges(Map<TopicPartition, OffsetRange> ranges, RecordHandler handler) {
            ranges.forEach((partition, range) -> LongStream.range(range.firstOffset(), range.endOffset())
                    .forEach(offset -> handler.handleRecord(partition, createRecord(offset))));
        }

        @Override
        public void close() {}
    }
}
