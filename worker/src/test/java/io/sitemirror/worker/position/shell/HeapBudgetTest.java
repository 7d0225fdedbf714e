package io.sitemirror.worker.position.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.ingest.OffsetsListener.LoggedCommit;
import io.sitemirror.worker.position.store.HeapLimitException;
import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    /** The groups may use 60% of it. */
    private final ShardEngine.Factory worker = new ShardEngine.Factory(100L * HeapBudget.BYTES_PER_GROUP);

    @Test
    void shardsShareTheLimitReportItAndReleaseTheirPart() {
        DetachedShard first = createShard(50);
        DetachedShard second = createShard(50);

        assertThat(first.engine.getGroupNames()).hasSize(50);
        assertThat(first.problems.getProblems()).isEmpty();
        assertThat(second.engine.getGroupNames()).hasSize(11);
        assertThat(second.problems.getProblems()).map(Problem::kind).containsExactly("position_limit_exceeded");

        first.engine.close();
        first.engine.close();
        assertThat(createShard(100).engine.getGroupNames()).hasSize(50);
    }

    @Test
    void existingGroupsGainNoPositionsBeyondTheLimit() {
        DetachedShard shard = createShard(10);

        openPositions(shard, 10, 90);

        assertThat(shard.engine.countPositions() * HeapBudget.BYTES_PER_POSITION)
                .isBetween(49 * HeapBudget.BYTES_PER_GROUP, 51 * HeapBudget.BYTES_PER_GROUP);
        assertThat(shard.problems.getProblems())
                .map(Problem::kind)
                .containsOnly("position_limit_exceeded")
                .isNotEmpty();
    }

    @Test
    void takeoverLoadsAShardWholeOrNotAtAll() throws IOException {
        DetachedShard former = createShard(10);
        openPositions(former, 10, 10);
        Map<ByteBuffer, ByteBuffer> records = new LinkedHashMap<>();
        former.engine.drainChanges(StoredShardProgress.getDefaultInstance()).stream()
                .filter(record -> record.value() != null)
                .forEach(record -> records.put(ByteBuffer.wrap(record.key()), ByteBuffer.wrap(record.value())));
        former.engine.close();
        DetachedShard other = createShard(50);

        DetachedShard refused = createShard(0);
        assertThatThrownBy(() -> refused.engine.restoreState(records)).isInstanceOf(HeapLimitException.class);
        assertThat(refused.engine.getGroupNames()).isEmpty();

        other.engine.close();
        createShard(30);
        DetachedShard successor = createShard(0);
        successor.engine.restoreState(records);
        assertThat(successor.engine.countPositions())
                .as("positions beyond the limit for growth")
                .isEqualTo(100);
    }

    private static void openPositions(DetachedShard shard, int groupCount, int partitionCount) {
        RecordApplier applier = (RecordApplier) shard.engine.createListener(0);
        for (int index = 0; index < groupCount * partitionCount; index++) {
            TopicPartition partition = new TopicPartition("orders", index / groupCount);
            String group = "job-" + index % groupCount;
            TrackedPosition position = applier.findOrCreatePosition(group, partition);
            if (position != null) {
                GroupRecord.OffsetCommit commit = new GroupRecord.OffsetCommit(group, partition, 1, 0, "", null);
                applier.applyCommit(position, new LoggedCommit(commit, index, 1, 1, false), false, index);
            }
        }
        shard.engine.convertCommits(0);
    }

    private DetachedShard createShard(int groupCount) {
        MirrorScope scope = MirrorScope.of("east", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED);
        DetachedShard shard = new DetachedShard(scope, new ManualScheduler(), null, worker);
        for (int index = 0; index < groupCount; index++) {
            shard.engine.importFacts(
                    "north",
                    ReplicatedGroup.newBuilder().setGroup("job-" + index).build());
        }
        shard.engine.convertCommits(0);
        return shard;
    }
}
