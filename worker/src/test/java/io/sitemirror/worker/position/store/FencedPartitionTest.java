package io.sitemirror.worker.position.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sitemirror.worker.kafka.group.GroupWriter;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader acknowledges a batch at once, and readers see it only after a slow follower has replicated it. */
class FencedPartitionTest {
    private static final ShardId SHARD = new ShardId(0, 1);
    private static final Duration REPLICATION_DELAY = Duration.ofSeconds(5);

    private final ManualScheduler clock = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(clock, new Random(1));
    private FencedPartition partition;
    private @Nullable ProduceBatch unreplicatedBatch;
    private int requestCount;

    @BeforeEach
    @SuppressWarnings("unchecked")
    void claimPartition() {
        cluster.createTopic(ShardId.STATE_TOPIC, 1);
        GroupWriter writer = (GroupWriter) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {GroupWriter.class}, (proxy, method, arguments) -> {
                    appendBatch((ProduceBatch) arguments[1], (Runnable) arguments[2], (Consumer<KafkaException>)
                            arguments[3]);
                    return null;
                });
        ShardContext context =
                new ShardContext(clock, cluster.createLogReader(clock), null, writer, clock, writer, null, null);
        ShardSession session = new ShardSession(context, SHARD, 1, failure -> {
            throw failure;
        });
        partition = new FencedPartition(
                session, SHARD.getStatePartition(), ByteString.copyFromUtf8("claim"), content -> {}, () -> {});
        partition.acquireClaim();
        clock.advanceTime(REPLICATION_DELAY.plusSeconds(1));
        requestCount = 0;
    }

    @Test
    void changeIsDurableOnceItsFirstBatchIsRead() {
        sendValue("first");
        long firstRevision = partition.getRevision();
        sendValue("second");

        clock.advanceTime(REPLICATION_DELAY.plusSeconds(1));
        assertThat(partition.isDurable(firstRevision)).isTrue();
        assertThat(partition.isDurable(partition.getRevision())).isFalse();

        clock.advanceTime(REPLICATION_DELAY);
        assertThat(partition.isDurable()).isTrue();
    }

    @Test
    void batchIsRepeatedAtMostEveryTwoSecondsWhileTheLeaderHasIt() {
        sendValue("first");
        sendValue("second");

        clock.advanceTime(REPLICATION_DELAY.minusMillis(100));

        assertThat(requestCount).isEqualTo(3);
    }

    private void sendValue(String key) {
        partition.putValue(ByteString.copyFromUtf8(key), ByteString.copyFromUtf8("value"));
        partition.sendChanges();
    }

    private void appendBatch(ProduceBatch batch, Runnable onSuccess, Consumer<KafkaException> onFailure) {
        requestCount++;
        if (unreplicatedBatch == null) {
            unreplicatedBatch = batch;
            clock.schedule(REPLICATION_DELAY, () -> {
                unreplicatedBatch = null;
                cluster.getLog(SHARD.getStatePartition()).appendBatch(batch);
            });
        }
        boolean accepted = batch.getNextSequence() == unreplicatedBatch.getNextSequence();
        clock.execute(accepted ? onSuccess : () -> onFailure.accept(new OutOfOrderSequenceException("Other sequence")));
    }
}
