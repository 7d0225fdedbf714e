package io.sitemirror.worker.offsetsync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.testing.ForwardingLogReader;
import io.sitemirror.worker.testing.Seeds;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TranslationSimulationTest {
    @Test
    void translationsAreExactUnderFaults() {
        Seeds.runAll(seed -> new TranslationSimulation(seed).run());
    }

    @ParameterizedTest
    @ValueSource(longs = {23622, 55795, 71048, 89421, 90803})
    void translationsAreExactAfterRemovedRecordsWereCopiedAgain(long seed) {
        new TranslationSimulation(seed).run();
    }

    @ParameterizedTest
    @ValueSource(longs = {3077, 10581, 12130, 16674})
    void skipsNoLostTailOfARecreatedOrigin(long seed) {
        new TranslationSimulation(seed).run();
    }

    @ParameterizedTest
    @ValueSource(longs = {2063, 28722})
    void skipsNoRecordOfAGapThatWasReorderedOrReplayed(long seed) {
        new TranslationSimulation(seed).run();
    }

    @Test
    void detectsSkipsWithoutLeaderEpochValidation() {
        assertThat(LongStream.range(0, 50).mapToObj(seed -> {
                    TranslationSimulation simulation = new TranslationSimulation(seed);
                    simulation.site.readerDecorator = EpochIgnoringReader::new;
                    return String.valueOf(catchThrowable(simulation::run));
                }))
                .anyMatch(failure -> failure.contains("skipped record"));
    }

    @Test
    void translationsAreCorrectTwoSecondsAfterTheLastCopiedRecord() {
        for (long seed = 0; seed < 200; seed++) {
            new TranslationSimulation(seed).run(2);
        }
    }

    /** Reports the log end as the end of every leader epoch. */
    private static final class EpochIgnoringReader extends ForwardingLogReader {
        EpochIgnoringReader(LogReader delegate) {
            super(delegate);
        }

        @Override
        public Cancellable findEpochEndByTopicId(
                TopicIdPartition partition,
                int leaderEpoch,
                Consumer<LogPosition> onResult,
                Consumer<KafkaException> onError) {
            return findEpochEnd(partition.topicPartition(), leaderEpoch, onResult, onError);
        }

        @Override
        public Cancellable findEpochEnd(
                TopicPartition partition,
                int leaderEpoch,
                Consumer<LogPosition> onResult,
                Consumer<KafkaException> onError) {
            return listOffset(
                    partition,
                    LATEST_TIMESTAMP,
                    IsolationLevel.READ_UNCOMMITTED,
                    offset -> onResult.accept(new LogPosition(leaderEpoch, offset)),
                    onError);
        }
    }
}
