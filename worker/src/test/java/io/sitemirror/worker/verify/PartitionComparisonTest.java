package io.sitemirror.worker.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestResult;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;

/** The origin was restored to its first record, which undid a recreation, and has then written {@code replacement}. */
class PartitionComparisonTest {
    private static final Uuid RESTORED_TOPIC = new Uuid(1, 1);
    private static final Uuid RECREATED_TOPIC = new Uuid(1, 2);
    private static final List<String> ORIGIN_VALUES = List.of("first", "replacement");

    private final RecordHasher hasher = new RecordHasher();
    private final VerificationReport report = new VerificationReport("north");
    private final PartitionComparison comparison =
            new PartitionComparison(new TopicPartition("north.orders", 0), "orders", 0, 0, false, report);
    private long localOffset;

    @Test
    void tailBeforeAnUndoneRecreationIsLostAndNoDifference() {
        addLostHistory();
        addCopiedRecord(RESTORED_TOPIC, 1, "replacement");
        finishComparison();

        assertThat(report.getDifferences()).isEmpty();
        assertThat(report.getIdenticalRecords()).isEqualTo(2);
        assertThat(report.getDivergedTopics()).containsExactly("north.orders");
    }

    @Test
    void missingReplacementIsADifference() {
        addLostHistory();
        finishComparison();

        assertThat(report.getDifferences())
                .extracting(VerificationReport.Difference::cause)
                .containsExactly("origin offset 1 is missing from the copy");
    }

    private void addLostHistory() {
        addCopiedRecord(RESTORED_TOPIC, 0, "first");
        addCopiedRecord(RESTORED_TOPIC, 1, "lost");
        addCopiedRecord(RESTORED_TOPIC, 2, "lost");
        addCopiedRecord(RECREATED_TOPIC, 0, "recreated");
    }

    private void addCopiedRecord(Uuid topicId, long originOffset, String value) {
        Header header = new RecordHeader(OriginHeader.KEY, new OriginHeader(topicId, 0, originOffset).encode());
        comparison.addRecord(createRecord(localOffset++, value, header), hasher, this::compareRange);
    }

    private void finishComparison() {
        comparison.requireEndOffset(ORIGIN_VALUES.size());
        compareRange();
        comparison.finishComparison();
    }

    private void compareRange() {
        do {
            DigestRange range = comparison.createPendingRange();
            DigestResult.Builder result = DigestResult.newBuilder()
                    .setTopicId(RESTORED_TOPIC.toString())
                    .setLastStableOffset(ORIGIN_VALUES.size())
                    .setListedEndOffset(range.getEndOffset());
            for (int offset = (int) range.getFirstOffset();
                    offset < Math.min(range.getEndOffset(), ORIGIN_VALUES.size());
                    offset++) {
                result.addRecords(
                        hasher.hashRecord(createRecord(offset, ORIGIN_VALUES.get(offset)), offset, List.of()));
            }
            comparison.applyResult(result.build());
        } while (comparison.hasRemainder());
    }

    private static LogRecord createRecord(long offset, String value, Header... headers) {
        return new LogRecord(offset, 0, null, ByteBuffer.wrap(value.getBytes(UTF_8)), headers);
    }
}
