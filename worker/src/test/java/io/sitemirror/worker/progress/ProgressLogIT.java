package io.sitemirror.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.StoredAges;
import io.sitemirror.worker.status.WorkerReporter;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ProgressLogIT {
    private static final TopicPartition PARTITION = new TopicPartition("__sitemirror.progress", 0);
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaClients clients = new KafkaClients(kafka.getClientProperties());
    private final ProblemRegistry problems = new ProblemRegistry();
    private volatile WorkerSample sample = createSample(85_000, true);

    @Test
    void continuesLagAndAgeAfterARestartUntilTheWorkerHasCaughtUp() {
        try (Admin admin = kafka.createAdmin();
                InternalTopics topics = new InternalTopics(
                        admin,
                        new ObservableValue<>(TestConfigs.createThreeSites("replication: {factor: 1}")),
                        new ProblemRegistry())) {
            try (KafkaEventLoop eventLoop = clients.startEventLoop("first")) {
                startWorker(1, eventLoop, topics);
                await().atMost(TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                                        .partitionResult(PARTITION)
                                        .get()
                                        .offset()
                                > 0);
            }
            sample = createSample(0, false);
            try (KafkaEventLoop eventLoop = clients.startEventLoop("restarted")) {
                ProgressLog restarted = startWorker(2, eventLoop, topics);
                WorkerReporter reporter = new WorkerReporter(restarted::createSample, problems);
                await().atMost(TIMEOUT).untilAsserted(() -> {
                    assertThat(restarted.createSample().flows().get(0).lagMs()).isBetween(85_000L, 205_000L);
                    assertThat(restarted.createSample().checkpoints().get(0).ageMs())
                            .isBetween(85_000L, 205_000L);
                });
                assertThat(reporter.createReport().problemCounts())
                        .containsOnlyKeys("copy_lagging", "checkpoints_stale");

                sample = createSample(100, true);

                await().atMost(TIMEOUT).until(() -> restarted.createSample().equals(sample));
                assertThat(reporter.createReport().problemCounts()).isEmpty();
            }
        }
    }

    private ProgressLog startWorker(long incarnation, KafkaEventLoop eventLoop, InternalTopics topics) {
        WorkerInfo self = new WorkerInfo(new HostPort("127.0.0.1", 13), incarnation);
        List<WorkerInfo> owners = List.of(self);
        Membership membership = new StaticMembership("harbor", self);
        membership
                .getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment("harbor", 1, owners, self, owners, Map.of("north", owners), owners)));
        return ProgressLog.start("harbor", LogClients.create(eventLoop), topics, membership, () -> sample);
    }

    private static WorkerSample createSample(long ageMs, boolean caughtUp) {
        return new WorkerSample(
                0,
                List.of(new FlowStatus(
                        "north", 1, 1, 0, 0, 0, 0, 0, ageMs, !caughtUp, Long.MAX_VALUE, new CatchUpStatus(0, 0, 0))),
                List.of(new CheckpointStatus("north", 1, 0, 0, 0, ageMs, caughtUp)),
                List.of(),
                List.of(),
                new StoredAges(Map.of(), Map.of(), Set.of(), 1));
    }
}
