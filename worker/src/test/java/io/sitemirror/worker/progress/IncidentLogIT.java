package io.sitemirror.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.SiteAggregator;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.WorkerReporter;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.admin.InternalTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IncidentLogIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final TopicIdPartition COPY = new TopicIdPartition(Uuid.ONE_UUID, 0, "north.orders");
    private static final String SUBJECT = "north.orders-0";
    private static final WorkerSample SAMPLE = new WorkerSample(0, List.of(), List.of(), List.of(), List.of());

    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final KafkaClients clients = new KafkaClients(kafka.getClientProperties());
    private final Admin admin = kafka.createAdmin();
    private final InternalTopics topics = new InternalTopics(
            admin,
            new ObservableValue<>(TestConfigs.createThreeSites("replication: {factor: 1}")),
            new ProblemRegistry());
    private final List<KafkaEventLoop> eventLoops = new ArrayList<>();

    @AfterEach
    void stopWorkers() {
        eventLoops.forEach(KafkaEventLoop::close);
        topics.close();
        admin.close();
    }

    @Test
    void incidentOutlastsItsWorkerAndItsTopicUntilItIsAcknowledged() {
        ProblemRegistry first = startWorker();
        first.reportDataLoss("offsets_deleted", SUBJECT, "Offsets 1 to 2.", "None.");
        first.reportForeignRecord(COPY, 7);
        await().atMost(TIMEOUT).until(() -> !first.getIncidents().isAwaitingStorage(SUBJECT));
        eventLoops.remove(0).close();

        ProblemRegistry second = startWorker();
        waitForKinds(second, "foreign_records", "offsets_deleted");
        assertThat(aggregateReports(first, second).problemCounts())
                .isEqualTo(Map.of("foreign_records", 1, "offsets_deleted", 1));

        TopicAdmin.getResult(
                admin.deleteTopics(List.of(IncidentRecords.PARTITION.topic())).all());
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> IncidentRecords.readOpenIncidents(clients).size() == 2);
        List<Incident> seen = IncidentRecords.readOpenIncidents(clients);
        second.reportDataLoss("offsets_deleted", SUBJECT, "Offsets 5 to 6.", "None.");
        IncidentRecords.acknowledgeIncidents(clients, seen);
        waitForKinds(second, "offsets_deleted");

        await().atMost(TIMEOUT)
                .until(() -> second.getIncidents().listUnstored(1).isEmpty());
        IncidentRecords.acknowledgeIncidents(clients, IncidentRecords.readOpenIncidents(clients));
        ProblemRegistry third = startWorker();
        third.reportForeignRecord(COPY, 7);
        await().atMost(TIMEOUT).until(third.getIncidents()::isLoaded);
        waitForKinds(third);
        assertThat(third.getIncidents().isAwaitingStorage(SUBJECT)).isFalse();

        second.reportIncident("peer_unanswered", SUBJECT, "After offset 3.", "None.", 3);
        waitForKinds(third, "peer_unanswered");
        third.getIncidents().listOpenIncidents().forEach(third.getIncidents()::withdrawIncident);
        waitForKinds(second);
    }

    @Test
    void statusIsNotFreeOfProblemsBeforeTheIncidentsAreRead() {
        ProblemRegistry problems = new ProblemRegistry();
        problems.getIncidents().attachStore();

        assertThat(aggregateReports(problems).problemCounts()).containsOnlyKeys("incidents_unknown");
    }

    private ProblemRegistry startWorker() {
        ProblemRegistry problems = new ProblemRegistry();
        KafkaEventLoop eventLoop = clients.startEventLoop("incidents");
        eventLoops.add(eventLoop);
        IncidentLog.start(LogClients.create(eventLoop), topics, problems);
        return problems;
    }

    private static void waitForKinds(ProblemRegistry problems, String... kinds) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(problems.getProblems())
                        .extracting(Problem::kind)
                        .containsExactly(kinds));
    }

    private static SiteStatus aggregateReports(ProblemRegistry... workers) {
        return SiteAggregator.aggregate(
                "harbor",
                List.of(),
                List.of(),
                List.of(),
                Stream.of(workers)
                        .map(problems -> new WorkerReporter(() -> SAMPLE, problems).createReport())
                        .toList());
    }
}
