package io.sitemirror.worker.position.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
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
