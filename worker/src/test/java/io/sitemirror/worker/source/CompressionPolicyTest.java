package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.Compression;
import java.util.List;
import java.util.Map;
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
        addSample(100, 100, 80);
        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.STRONG);

        policy.addUnblockedTime(ONE_SECOND_NANOS);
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
    void selectsACostlierCompressionOnlyIfItGainsEnough() {
        policy.addBlockedTime(ONE_SECOND_NANOS);

        assertThat(selectAfterSamples(97, 95, 96)).isEqualTo(Compression.FAST);
        assertThat(selectAfterSamples(75, 72, 97)).isEqualTo(Compression.FAST_SPLIT);
        assertThat(selectAfterSamples(85, 76, 92)).isEqualTo(Compression.STRONG_SPLIT);
        assertThat(selectAfterSamples(120, 80, 66)).isEqualTo(Compression.STRONG);
    }

    @Test
    void samplesRarelyAndOnlyForALimitedLink() {
        assertThat(countSamples()).isZero();

        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(countSamples()).isBetween(20, 50);
    }

    private int countSamples() {
        int sampleCount = 0;
        for (int index = 0; index < 10_000; index++) {
            sendPayload(0, "orders");
            if (policy.isSampleDue()) {
                addSample(100, 100, 100);
                sampleCount++;
            }
        }
        return sampleCount;
    }

    private Compression selectAfterSamples(int splitSize, int strongSplitSize, int strongSize) {
        for (int sampleCount = 0; sampleCount < 20; sampleCount++) {
            addSample(splitSize, strongSplitSize, strongSize);
        }
        return sendPayload(SIZE / 4, "orders");
    }

    private void addSample(int splitSize, int strongSplitSize, int strongSize) {
        policy.addSample(Map.of(
                Compression.NONE,
                400,
                Compression.FAST,
                100,
                Compression.FAST_SPLIT,
                splitSize,
                Compression.STRONG_SPLIT,
                strongSplitSize,
                Compression.STRONG,
                strongSize));
    }

    private Compression sendPayload(int encodedSize, String... topics) {
        policy.beginPayload();
        Stream.of(topics).forEach(topic -> policy.addBlock(topic, SIZE));
        policy.endPayload();
        policy.addEncodedBytes(encodedSize);
        return policy.getPayloadCompression();
    }
}
