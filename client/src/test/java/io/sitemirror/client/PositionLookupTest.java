package io.sitemirror.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetResetStrategy;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class PositionLookupTest {
    private static final TopicPartition PARTITION = new TopicPartition("north.orders", 0);
    private static final TopicPartition STORE_PARTITION = new TopicPartition(ClampedPosition.TOPIC, 0);

    @SuppressWarnings({"deprecation", "removal"}) // The only constructor before kafka-clients 4.0.
    private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>(OffsetResetStrategy.EARLIEST);

    private final PositionLookup lookup = new PositionLookup(consumer, "billing");
    private long endOffset;

    @Test
    void listsOnlyTheOffsetsThatWereAdvancedSinceATimeAndSinceTheLastRewind() {
        consumer.assign(List.of(STORE_PARTITION));
        consumer.seek(STORE_PARTITION, 0);
        storePosition(10, 1_000);
        storePosition(20, 2_000);
        storePosition(30, 3_000);
        storePosition(40, 4_000);
        assertThat(lookup.getReplacedOffsets(PARTITION, 2_500)).containsExactly(20L, 30L);

        storePosition(35, 5_000);
        assertThat(lookup.getReplacedOffsets(PARTITION, 2_500)).isEmpty();
    }

    @Test
    void keepsTheReplacedOffsetsAfterAnAbortAndADeletionUntilThePositionIsClampedAgain() {
        consumer.assign(List.of(STORE_PARTITION));
        consumer.seek(STORE_PARTITION, 0);
        List.of(10, 20, 30, 20).forEach(offset -> storePosition(offset, 1_000));
        storeValue(null, 2_000);
        assertThat(lookup.getReplacedOffsets(PARTITION, 0)).containsExactly(10L);
        assertThat(lookup.findDeletedPosition(PARTITION, 2_000).map(ClampedPosition::committedOffset))
                .contains(20L);
        assertThat(lookup.findDeletedPosition(PARTITION, 2_001)).isEmpty();

        storePosition(50, 3_000);
        assertThat(lookup.getReplacedOffsets(PARTITION, 0)).isEmpty();
        assertThat(lookup.findDeletedPosition(PARTITION, 0)).isEmpty();
    }

    private void storePosition(long committedOffset, long timestampMs) {
        storeValue(
                new ClampedPosition(new OriginPosition(new Uuid(1, 2), 0, 100), committedOffset).encodeValue(),
                timestampMs);
    }

    private void storeValue(byte[] value, long timestampMs) {
        byte[] key = ClampedPosition.encodeKey("billing", PARTITION);
        consumer.addRecord(new ConsumerRecord<>(
                ClampedPosition.TOPIC,
                0,
                endOffset++,
                timestampMs,
                TimestampType.CREATE_TIME,
                key.length,
                value == null ? -1 : value.length,
                key,
                value,
                new RecordHeaders(),
                Optional.empty()));
        consumer.updateEndOffsets(Map.of(STORE_PARTITION, endOffset));
        lookup.readPositions(Duration.ofSeconds(30));
    }
}
