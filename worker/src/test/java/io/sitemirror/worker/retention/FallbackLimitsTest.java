package io.sitemirror.worker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.retention.BoundaryFinder.Boundary;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FallbackLimitsTest {
    private static final long MIB = 1 << 20;
    private static final TopicPartition TRIMMED = new TopicPartition("north.orders", 0);
    private static final TopicPartition UNTRIMMED = new TopicPartition("north.orders", 1);

    /** The origin's limit is 100 MiB, in segments of 200 MiB. The first partition has 10,000 offsets of 1 MiB, and the second must keep everything. */
    @ParameterizedTest
    @CsvSource({
        "9950, 1, false, 856",
        "9000, 1, false, 2256",
        "9000, 3000, false, 6256",
        "1000, 1, false, 0",
        "9950, 1, true, 0"
    })
    void sizeLimitIsTwiceTheMostThatAPartitionMustKeep(
            long boundaryOffset, long untrimmedMib, boolean tiered, long expectedMib) {
        OriginTopic origin = new OriginTopic(
                "north",
                "orders",
                Uuid.ONE_UUID,
                2,
                Map.of(
                        "retention.bytes",
                        Long.toString(100 * MIB),
                        "segment.bytes",
                        Long.toString(200 * MIB),
                        "remote.storage.enable",
                        Boolean.toString(tiered)));

        long limit = FallbackLimits.computeSizeLimit(
                new RemoteTopic(origin, TRIMMED.topic(), Uuid.ONE_UUID, 2, 0, true),
                Map.of(TRIMMED, new Boundary(0, boundaryOffset)),
                Map.of(TRIMMED, 10_000L, UNTRIMMED, 5L),
                Map.of(TRIMMED, 10_000 * MIB, UNTRIMMED, untrimmedMib * MIB));

        assertThat(limit).isEqualTo(expectedMib * MIB);
    }
}
