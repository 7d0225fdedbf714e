package io.sitemirror.worker.source;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PayloadSizeTest {
    private static final int PARTITION_COUNT = 400;
    private static final int RECORDS_PER_PARTITION = 50;
    private static final int RECORD_SIZE = 2000;

    private final Random random = new Random(1);
    private final DataLaneFixture lane = new DataLaneFixture(random, UnaryOperator.identity());

    @AfterEach
    void closeLane() {
        lane.close();
    }

    /** The first rate is one of 18 connections on 400 Mbit/s. A payload ends with a whole block of 100 kB. */
    @ParameterizedTest
    @CsvSource({"2800000, 800000, 1400000", "300000, 250000, 400000"})
    void followsTheRateOfTheLink(long bytesPerSecond, int minSize, int maxSize) {
        lane.network.setRate("north", "harbor", bytesPerSecond);
        lane.createExportedTopic("orders", PARTITION_COUNT);
        for (int index = 0; index < PARTITION_COUNT * RECORDS_PER_PARTITION; index++) {
            lane.appendRecords("orders", index % PARTITION_COUNT, 1, createValue());
        }
        List<Subscriber> subscribers = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> lane.subscribe("orders", index))
                .toList();
        lane.advanceMillis(1500);

        List<Integer> payloadSizes = new ArrayList<>();
        for (int stepCount = 0; stepCount < 300; stepCount++) {
            int previousCount = countRecords(subscribers);
            lane.advanceMillis(5);
            payloadSizes.add((countRecords(subscribers) - previousCount) * RECORD_SIZE);
        }

        assertThat(payloadSizes)
                .filteredOn(size -> size > 0)
                .hasSizeGreaterThan(3)
                .allSatisfy(size -> assertThat(size).isBetween(minSize, maxSize));
    }

    /** Returns a value that compresses about 3.5:1. */
    private byte[] createValue() {
        byte[] bytes = new byte[RECORD_SIZE / 4 - 50];
        random.nextBytes(bytes);
        String digits = HexFormat.of().formatHex(bytes);
        return (digits + " ".repeat(RECORD_SIZE - digits.length())).getBytes(US_ASCII);
    }

    private static int countRecords(List<Subscriber> subscribers) {
        return subscribers.stream()
                .mapToInt(subscriber -> subscriber.timestamps.size())
                .sum();
    }
}
