package io.sitemirror.worker.offsetsync.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.StaleLeaderReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class PartitionReaderTest {
    private static final TopicPartition COPY = new TopicPartition("north.orders", 0);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
    private final ProblemRegistry problems = new ProblemRegistry();
    private final PartitionReader reader = new PartitionReader(
            scheduler,
            new StaleLeaderReader(cluster.createLogReader(scheduler), scheduler),
            new TopicIdPartition(cluster.createTopic(COPY.topic(), 1), COPY),
            problems);
    private final List<Object> results = new ArrayList<>();

    @Test
    void reportsAnUnexpectedExceptionOfAScanAndLetsItsCallerRetry() {
        ProducerIdentity producer = new ProducerIdentity("application", 1, (short) 0);
        cluster.getLog(COPY).appendMarker(producer, true);
        scheduler.allowPartitionFaults();

        reader.scanHeaders(0, 1, 0, new CopiedBatchFilter(() -> null), new FaultyListener());
        scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(results).isEmpty();
        assertThat(problems.getProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.subject()).isEqualTo(COPY.toString());
            assertThat(problem.cause()).contains("injected fault");
        });
        scheduler.advanceTime(Duration.ofSeconds(10));
        assertThat(results).containsExactly("log changed");
    }

    @Test
    void ignoresTheOffsetsOfADeletedTopicWithTheSameName() {
        reader.lookUpLogStart(results::add);
        reader.lookUpEpochEnd(0, end -> results.add(end.offset()));
        scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(results).containsExactly(0L, 0L);
    }

    @Test
    void pollConfirmsTheTopicIdOnlyOfAChangedOffset() {
        reader.pollOffset(LogReader.EARLIEST_TIMESTAMP, offset -> offset != 500, results::add);
        scheduler.advanceTime(Duration.ofSeconds(5));
        reader.pollOffset(LogReader.EARLIEST_TIMESTAMP, offset -> offset != 0, results::add);
        scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(results).containsExactly(500L, 0L);
    }

    private final class FaultyListener implements PartitionReader.HeaderListener {
        @Override
        public boolean onHeader(long copyOffset, OriginHeader header) {
            return results.add(header);
        }

        @Override
        public void onUncopiedBatch(LogBatch batch) {
            throw new IllegalStateException("injected fault");
        }

        @Override
        public void onUnknownBatch(long copyOffset) {
            results.add("unknown batch");
        }

        @Override
        public boolean shouldFetch(long nextOffset) {
            return true;
        }

        @Override
        public void onComplete(long nextOffset) {
            results.add("complete");
        }

        @Override
        public void onLogChanged() {
            results.add("log changed");
        }
    }
}
