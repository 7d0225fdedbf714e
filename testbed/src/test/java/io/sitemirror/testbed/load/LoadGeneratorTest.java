package io.sitemirror.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.checker.EventId;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class LoadGeneratorTest {
    @Test
    void jsonCompressesAtMostFourToOneInAStream() {
        assertThat(PayloadEntropy.measureStreamRatio(parseOptions())).isBetween(3.8, 4.0);
    }

    @Test
    void jsonCompressesAtMostThreeToTwoRecordByRecord() {
        assertThat(PayloadEntropy.measureRatio(parseOptions(), 1)).isBetween(1.4, 1.5);
    }

    @Test
    void randomPayloadDoesNotCompress() {
        assertThat(PayloadEntropy.measureStreamRatio(parseOptions("--payload", "random")))
                .isLessThan(1.02);
    }

    @ParameterizedTest
    @ValueSource(ints = {64, 100, 1_000, 1_000_000})
    void valueIsJsonOfTheRequestedSize(int size) throws IOException {
        byte[] value = generateValue(parseOptions("--record-size", Integer.toString(size)));
        assertThat(value).hasSize(size);
        assertThat(new ObjectMapper().readTree(value).get("id").asText()).startsWith("00000100000002");
    }

    @Test
    void seedDeterminesRecords() {
        assertThat(generateValue(parseOptions("--seed", "7")))
                .isEqualTo(generateValue(parseOptions("--seed", "7")))
                .isNotEqualTo(generateValue(parseOptions("--seed", "8")));
    }

    @Test
    void skewedKeysReachEveryPartition() {
        RecordGenerator generator = new RecordGenerator(parseOptions(), 0);
        int[] recordCounts = new int[3_000];
        for (int count = 0; count < 300_000; count++) {
            recordCounts[generator.selectPartitionIndex(generator.drawKeyRank())]++;
        }
        Arrays.sort(recordCounts);
        assertThat(recordCounts[0]).isPositive();
        assertThat(recordCounts[2_999]).isGreaterThan(100 * recordCounts[1_500]);
    }

    @Test
    void burstsDoubleTheRateAndKeepTheMean() {
        BurstSchedule schedule = new BurstSchedule(11_000, 1);
        LongSummaryStatistics counts = IntStream.range(0, 600)
                .mapToLong(step -> schedule.getRecordCountAt(100 * step + 100) - schedule.getRecordCountAt(100 * step))
                .summaryStatistics();
        assertThat(List.of(counts.getMin(), counts.getMax(), counts.getSum()))
                .containsExactly(1_000L, 2_000L, 660_000L);
    }

    @Test
    void shardsDivideTheLoadAndUseDisjointNames() {
        List<LoadOptions> shards = IntStream.range(0, 7)
                .mapToObj(index -> parseOptions("--shard", index + "/7"))
                .toList();
        assertThat(shards.stream().mapToInt(LoadOptions::getPartitionCount).sum())
                .isEqualTo(3_000);
        assertThat(shards.stream().mapToInt(LoadOptions::getGroupCount).sum()).isEqualTo(20_000);
        assertThat(Math.round(
                        shards.stream().mapToDouble(LoadOptions::getRecordRate).sum()))
                .isEqualTo(15_000);
        assertThat(shards).extracting(shard -> shard.createName("events", 0)).doesNotHaveDuplicates();
    }

    @Test
    void loadWithDroppedRecordsOrCommitsIsNotSustained() {
        assertThat(new LoadCounts(1_000, 990, 0, 100, 100, 0).isSustained()).isTrue();
        assertThat(new LoadCounts(1_000, 900, 0, 100, 100, 0).isSustained()).isFalse();
        assertThat(new LoadCounts(1_000, 1_000, 0, 100, 90, 0).isSustained()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "--scale,0",
        "--scale,NaN",
        "--shard,2/2",
        "--shard,x",
        "--payload,xml",
        "--codec,zip",
        "--record-size,1",
        "--prefix,a.b"
    })
    void rejectsInvalidOption(String option, String value) {
        assertThatIllegalArgumentException()
                .isThrownBy(parseOptions(option, value)::validate)
                .withMessageContaining(option);
    }

    private static byte[] generateValue(LoadOptions options) {
        return new RecordGenerator(options, 0)
                .createRecord(new TopicPartition("events", 0), new EventId(1, 2), 1, 0)
                .value();
    }

    private static LoadOptions parseOptions(String... arguments) {
        return CommandLine.populateCommand(new LoadOptions(), arguments);
    }
}
