package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.Compression;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

        policy.addEncodingTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST);
    }

    @Test
    void ignoresBurstsOnAMostlyIdleLink() {
        addSample(75, 72, 97);
        for (int burstCount = 0; burstCount < 100; burstCount++) {
            policy.addIdleTime(ONE_SECOND_NANOS / 50);
            policy.addBlockedTime(ONE_SECOND_NANOS / 100);
        }

        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST);
    }

    @Test
    void compressesForALimitedLinkOnlyIfAPartOfThePayloadShrinks() {
        sendPayload(SIZE, "images");
        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(sendPayload(SIZE, "images")).isEqualTo(Compression.NONE);

        assertThat(planPayload(Map.of("images", (long) SIZE, "orders", SIZE / 20L))
                        .compression())
                .isEqualTo(Compression.FAST);
    }

    @Test
    void acceptsASmallGainOnlyWhileTheEncoderIsMostlyIdle() {
        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(selectAfterSamples(75, 74, 97)).isEqualTo(Compression.FAST_SPLIT);
        assertThat(selectAfterSamples(75, 72, 97)).isEqualTo(Compression.STRONG_SPLIT);

        policy.addEncodingTime(ONE_SECOND_NANOS / 10);
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST_SPLIT);
    }

    @Test
    void selectsACostlierCompressionOnlyIfItGainsEnough() {
        policy.addBlockedTime(ONE_SECOND_NANOS);
        policy.addEncodingTime(ONE_SECOND_NANOS / 10);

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
            if (planPayload(Map.of("orders", (long) SIZE)).sampleDue()) {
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
        CompressionPolicy.Plan plan =
                planPayload(Stream.of(topics).collect(Collectors.toMap(topic -> topic, topic -> (long) SIZE)));
        policy.addResult(plan, topics.length * SIZE, encodedSize);
        return plan.compression();
    }

    private CompressionPolicy.Plan planPayload(Map<String, Long> sizesByTopic) {
        return policy.planPayload(new Object2LongOpenHashMap<>(sizesByTopic));
    }
}
