package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.Compression;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompressionPolicyTest {
    private static final int SIZE = 200_000;
    private static final long ONE_SECOND_NANOS = 1_000_000_000;

    private boolean hasBudget = true;
    private double linkIdleFraction = 1;
    private final CompressionPolicy policy = new CompressionPolicy(() -> hasBudget, () -> linkIdleFraction);

    @Test
    void onlySamplesATopicThatDoesNotShrink() {
        List<Compression> selections =
                Stream.generate(() -> sendPayload(SIZE, "images")).limit(99).toList();

        assertThat(selections)
                .filteredOn(selection -> selection != Compression.NONE)
                .hasSize(3);
    }

    @Test
    void sendsNothingUncompressedWhileABudgetIsFull() {
        linkIdleFraction = 0;
        sendPayload(SIZE, "mixed");

        assertThat(sendPayload(SIZE, "mixed")).isEqualTo(Compression.FAST);
        assertThat(sendPayload(SIZE / 4, "mixed")).isEqualTo(Compression.FAST);
        assertThat(sendPayload(SIZE / 4, "mixed")).isEqualTo(Compression.FAST_COLUMNS);
    }

    @Test
    void compressesOtherTopicsAndMixedPayloads() {
        sendPayload(SIZE, "images");

        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST_COLUMNS);
        assertThat(sendPayload(SIZE + SIZE / 4, "images", "orders")).isEqualTo(Compression.FAST_COLUMNS);
        assertThat(sendPayload(SIZE, "images")).isEqualTo(Compression.NONE);
    }

    @Test
    void usesAHigherLevelOnlyIfItGainsMoreThanTheLinksIdleTime() {
        addSample(100, 100, 90);
        policy.addBlockedTime(ONE_SECOND_NANOS);
        linkIdleFraction = 0.09;
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.STRONG_COLUMNS);

        linkIdleFraction = 0.11;
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST);
    }

    @Test
    void ignoresBurstsOnAMostlyIdleLink() {
        hasBudget = false;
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
    void acceptsASmallGainOnlyWhileTheLinkIsFull() {
        linkIdleFraction = 0;
        assertThat(selectAfterSamples(75, 74, 74)).isEqualTo(Compression.FAST_COLUMNS);
        assertThat(selectAfterSamples(75, 75, 73)).isEqualTo(Compression.STRONG_COLUMNS);

        linkIdleFraction = 0.04;
        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST_COLUMNS);
    }

    @Test
    void selectsACostlierCompressionOnlyIfItGainsEnough() {
        linkIdleFraction = 0.04;

        assertThat(selectAfterSamples(101, 98, 97)).isEqualTo(Compression.FAST);
        assertThat(selectAfterSamples(75, 74, 73)).isEqualTo(Compression.FAST_COLUMNS);
        assertThat(selectAfterSamples(85, 76, 75)).isEqualTo(Compression.MEDIUM_COLUMNS);
        assertThat(selectAfterSamples(120, 80, 66)).isEqualTo(Compression.STRONG_COLUMNS);
    }

    @Test
    void usesColumnsOnlyForAGainAndALargePayload() {
        assertThat(selectAfterSamples(101, 50, 40)).isEqualTo(Compression.FAST);
        assertThat(selectAfterSamples(75, 50, 40)).isEqualTo(Compression.FAST_COLUMNS);
        assertThat(planPayload(Map.of("orders", 100_000L)).compression()).isEqualTo(Compression.FAST);
    }

    @Test
    void usesColumnsWithoutABudgetOnlyWhileTheLinkIsTheLimit() {
        hasBudget = false;
        assertThat(selectAfterSamples(75, 75, 75)).isEqualTo(Compression.FAST);
        assertThat(collectSamples()).isEmpty();

        policy.addBlockedTime(ONE_SECOND_NANOS);
        assertThat(selectAfterSamples(75, 75, 75)).isEqualTo(Compression.FAST_COLUMNS);

        policy.addEncodingTime(ONE_SECOND_NANOS);
        assertThat(selectAfterSamples(75, 75, 75)).isEqualTo(Compression.FAST);
    }

    @Test
    void keepsColumnsAfterASampleOfAnIncompressibleTopic() {
        selectAfterSamples(70, 70, 70);
        policy.addSample(Map.of(Compression.FAST, 1000, Compression.FAST_COLUMNS, 1001));

        assertThat(sendPayload(SIZE / 4, "orders")).isEqualTo(Compression.FAST_COLUMNS);
    }

    @Test
    void samplesRarelyAndHigherLevelsOnlyForALimitedLink() {
        assertThat(collectSamples())
                .hasSizeBetween(10, 30)
                .containsOnly(Set.of(Compression.FAST, Compression.FAST_COLUMNS));

        linkIdleFraction = 0;
        assertThat(collectSamples())
                .hasSizeBetween(10, 30)
                .allMatch(sample -> sample.contains(Compression.STRONG_COLUMNS));
    }

    private List<Set<Compression>> collectSamples() {
        return Stream.generate(() -> planPayload(Map.of("orders", (long) SIZE)).sampledCompressions())
                .limit(10_000)
                .filter(sample -> !sample.isEmpty())
                .toList();
    }

    private Compression selectAfterSamples(int fastSize, int mediumSize, int strongSize) {
        for (int sampleCount = 0; sampleCount < 20; sampleCount++) {
            addSample(fastSize, mediumSize, strongSize);
        }
        return sendPayload(SIZE / 4, "orders");
    }

    /** The arguments are the sizes of columns, in percent of the size of rows. */
    private void addSample(int fastSize, int mediumSize, int strongSize) {
        policy.addSample(Map.of(
                Compression.FAST,
                100,
                Compression.FAST_COLUMNS,
                fastSize,
                Compression.MEDIUM_COLUMNS,
                mediumSize,
                Compression.STRONG_COLUMNS,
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
