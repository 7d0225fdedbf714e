package io.sitemirror.worker.offsetsync.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.LeaderEpochs.ElectionPolicy;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LocalLogTest {
    private static final TopicPartition COPY = new TopicPartition("north.orders", 0);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
    private final List<String> notifications = new ArrayList<>();

    /** The offset syncs of a copy can show its end before the delayed lookup of that end starts. */
    @Test
    void notifiesItsListenerOfAPendingQueryThatNeedsNoLookupAnyMore() {
        PartitionReader reader = new PartitionReader(
                scheduler,
                cluster.createLogReader(scheduler),
                new TopicIdPartition(cluster.createTopic(COPY.topic(), 1), COPY),
                new ProblemRegistry());
        LocalLog log = new LocalLog(reader, new ConstantLeaderEpochs(), Duration.ofSeconds(1), new RecordingListener());
        log.updateLeaderEpoch();
        scheduler.advanceTime(Duration.ofSeconds(5));
        notifications.clear();
        assertThat(log.clampToEnd(45)).isEqualTo(LocalLog.PENDING);

        log.advanceEndOffset(49);
        scheduler.advanceTime(Duration.ofSeconds(5));

        assertThat(notifications).containsExactly("lookup complete");
        assertThat(log.clampToEnd(45)).isEqualTo(45);
    }

    private final class RecordingListener implements LocalLog.Listener {
        @Override
        public void onLookupComplete() {
            notifications.add("lookup complete");
        }

        @Override
        public void onInvalidation() {
            notifications.add("invalidation");
        }
    }

    private static final class ConstantLeaderEpochs implements LeaderEpochs {
        @Override
        public ElectionPolicy findElectionPolicy(TopicIdPartition partition) {
            return ElectionPolicy.SINGLE_REPLICA;
        }

        @Override
        public int getLeaderEpoch(TopicIdPartition partition) {
            return 0;
        }

        @Override
        public void requestUpdate() {}

        @Override
        public long getRequestNanos() {
            return 0;
        }

        @Override
        public void addUpdateListener(Runnable listener) {}

        @Override
        public void removeTopic(String topic) {}
    }
}
