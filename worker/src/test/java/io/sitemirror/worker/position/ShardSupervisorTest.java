package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ShardSupervisorTest {
    private static final int TOPIC_COUNT = 1_000;

    @Test
    void comparesTheTopicsOfTwoScopesOnceForAllShards() {
        assertThat(countLookupsForNewTopic(50)).isLessThan(countLookupsForNewTopic(1) + TOPIC_COUNT);
    }

    private static int countLookupsForNewTopic(int shardCount) {
        ManualScheduler scheduler = new ManualScheduler();
        SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
        ShardContext context = new ShardContext(
                scheduler,
                cluster.createLogReader(scheduler),
                cluster.createTransactionClient(scheduler),
                new SimulatedGroupCoordinator(cluster, scheduler, shardCount).createWriter(scheduler),
                scheduler,
                null,
                null,
                new ProblemRegistry());
        WorkerInfo self = WorkerInfo.create(new HostPort("north", 1), 1);
        AtomicInteger lookupCount = new AtomicInteger();
        ShardSupervisor supervisor = new ShardSupervisor(
                context,
                new StaticMembership("north", self),
                createScope(TOPIC_COUNT, lookupCount),
                new ShardEngine.Factory(Long.MAX_VALUE),
                () -> {},
                site -> {});
        supervisor.setOwners(Collections.nCopies(shardCount, self));
        assertThat(supervisor.getShards()).hasSize(shardCount);
        lookupCount.set(0);

        supervisor.setScope(createScope(TOPIC_COUNT + 1, lookupCount));

        return lookupCount.get();
    }

    private static MirrorScope createScope(int topicCount, AtomicInteger lookupCount) {
        Map<String, MirrorScope.Topic> topics = new HashMap<>() {
            @Override
            public MirrorScope.Topic get(Object name) {
                lookupCount.incrementAndGet();
                return super.get(name);
            }
        };
        for (int index = 0; index < topicCount; index++) {
            String name = "orders-" + index;
            Uuid topicId = new Uuid(1, index);
            topics.put(name, new MirrorScope.Topic("north", name, topicId, topicId, 1, Set.of("east"), Map.of(), 0));
        }
        MirrorScope empty = MirrorScope.of("north", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED);
        return new MirrorScope(
                empty.site(),
                empty.configuredSites(),
                empty.groups(),
                topics,
                Set.of(),
                Set.of(),
                empty.streamsDetector(),
                empty.config());
    }
}
