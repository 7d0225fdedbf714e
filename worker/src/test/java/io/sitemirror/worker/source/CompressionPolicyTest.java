package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.FrameEncoder.Compression;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompressionPolicyTest {
    private static final int SIZE = 100_000;
    private static final long ONE_SECOND_NANOS = 1_000_000_000;

    private final CompressionPolicy policy = new CompressionPolicy();

    @Test
    void onlySamplesATopicThatDoesNotShrink() {
        List<Compression> selections =
                Stream.generate(() -> sendPayload(SIZE, "images")).limit(99).toList();

        assertThat(selections)
                .filteredOn(selection -> selection != Compression.NONE)
                .hasSize(3);
    }

    @Test
    void compressesOtherTopicsAndMixedPayloads() {
        sendPayload(SIZE, "images");

        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST);
        assertThat(sendPayload(SIZE + SIZE / 4, "images", "orders")).isEqualTo(Compression.FAST);
        assertThat(sendPayload(SIZE, "images")).isEqualTo(Compression.NONE);
    }

    @Test
    void spendsOnlyBlockedTimeOnStrongCompression() {
        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.STRONG);

        policy.addEncodingTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST);
    }

    @Test
    void compressesForALimitedLinkOnlyIfAPartOfThePayloadShrinks() {
        sendPayload(SIZE, "images");
        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE, "images")).isEqualTo(Compression.NONE);

        policy.beginPayload();
        policy.addBlock("images", SIZE);
        policy.addBlock("orders", SIZE / 20);
        policy.endPayload();

        assertThat(policy.getPayloadCompression()).isEqualTo(Compression.FAST);
    }

    @Test
    void keepsStrongCompressionOnlyIfItGainsEnough() {
        assertThat(countStrongPayloads(0.80)).isGreaterThan(9_500);
        assertThat(countStrongPayloads(0.97)).isBetween(100, 500);
    }

    private int countStrongPayloads(double strongSizeRatio) {
        policy.addBlockedTime(ONE_SECOND_NANOS);
        int strongCount = 0;
        for (int index = 0; index < 10_000; index++) {
            boolean strong = sendPayload(0, "orders") == Compression.STRONG;
            policy.addEncodedBytes((int) (SIZE / 4.0 * (strong ? strongSizeRatio : 1)));
            strongCount += strong ? 1 : 0;
        }
        return strongCount;
    }

    private Compression sendPayload(int encodedSize, String... topics) {
        policy.beginPayload();
        Stream.of(topics).forEach(topic -> policy.addBlock(topic, SIZE));
        policy.endPayload();
        policy.addEncodedBytes(encodedSize);
        return policy.getPayloadCompression();
    }
}
