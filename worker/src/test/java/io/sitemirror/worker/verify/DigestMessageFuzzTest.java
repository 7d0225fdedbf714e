package io.sitemirror.worker.verify;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** An origin answers every range of a request, and no answer makes a target count a record twice. */
public class DigestMessageFuzzTest {
    private static final TopicPartition PARTITION = new TopicPartition("orders", 0);
    private static final OriginTopic TOPIC = new OriginTopic("north", PARTITION.topic(), new Uuid(1, 1), 1, Map.of());
    private static final long RECORD_COUNT = 4;

    public static void fuzzerTestOneInput(
            @NotNull DigestRequest request, @NotNull @WithSize(max = 3) List<@NotNull DigestResult> results) {
        assertThat(answerRequest(request).getResultsCount()).isEqualTo(request.getRangesCount());
        VerificationReport report = applyResults(results);
        assertThat(report.getIdenticalRecords() + report.getUncomparableRecords())
                .isLessThanOrEqualTo(RECORD_COUNT * results.size());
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
        MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.updateEndOffsets(Map.of(PARTITION, RECORD_COUNT));
        consumer.schedulePollTask(() -> {
            for (long offset = 0; offset < RECORD_COUNT; offset++) {
                consumer.addRecord(createRecord(offset));
            }
        });
        return OriginDigests.answerRequest(
                request, Map.of("", TOPIC, TOPIC.name(), TOPIC), () -> new RangeReader(consumer));
    }

    private static VerificationReport applyResults(List<DigestResult> results) {
        VerificationReport report = new VerificationReport("north");
        PartitionComparison comparison = new PartitionComparison(PARTITION, TOPIC.name(), true, report);
        RecordHasher hasher = new RecordHasher();
        long offset = 0;
        for (DigestResult result : results) {
            for (long endOffset = offset + RECORD_COUNT; offset < endOffset; offset++) {
                ConsumerRecord<byte[], byte[]> record = createRecord(offset);
                record.headers().add(OriginHeader.KEY, new OriginHeader(TOPIC.topicId(), 0, offset).encode());
                comparison.addRecord(record, hasher, () -> {});
            }
            comparison.applyResult(
                    result.toBuilder().setTopicId(TOPIC.topicId().toString()).build());
        }
        comparison.finishComparison();
        return report;
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset) {
        return new ConsumerRecord<>(PARTITION.topic(), PARTITION.partition(), offset, new byte[1], new byte[2]);
    }
}
