package io.sitemirror.worker.offsetsync.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.junit.jupiter.api.Test;

class SyncWriterTest {
    private static final class FailingTopic implements SyncTopic {
        Exception error = new DisconnectException();

        @Override
        public void findTopic(String name, boolean create, Consumer<Uuid> onResult) {
            throw new UnsupportedOperationException("A writer does not look up " + name);
        }

        @Override
        public void append(TopicPartition partition, byte[] key, byte[] value, Consumer<Exception> onCompletion) {
            onCompletion.accept(error);
        }
    }

    @Test
    void problemEndsAlthoughNoFurtherProgressIsWritten() {
        ManualScheduler scheduler = new ManualScheduler();
        ProblemRegistry problems = new ProblemRegistry();
        FailingTopic topic = new FailingTopic();
        SyncWriter writer = new SyncWriter(scheduler, topic, new TopicPartition(SyncTopic.NAME, 0), problems);
        for (int count = 0; count < 2; count++) {
            writer.writeProgress(List.of(Map.entry(new CopyId(new Uuid(1, 1), 0), OffsetMap.EMPTY.progress())));
            scheduler.advanceTime(Duration.ofSeconds(20));
        }
        assertThat(problems.getProblems()).hasSize(1);

        topic.error = null;
        scheduler.advanceTime(Duration.ofSeconds(6));

        assertThat(problems.getProblems()).isEmpty();
    }
}
