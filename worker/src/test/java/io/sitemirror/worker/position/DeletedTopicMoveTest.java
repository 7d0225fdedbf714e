package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** North deletes its topic while East's copy is ahead of Harbor's. The sites have real offset maps. */
class DeletedTopicMoveTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");
    private final CopyingSite harbor = mesh.getSite("harbor");

    @ParameterizedTest
    @CsvSource({"0, READY", "1, COPY_BEHIND"})
    void moveWaitsOnlyForRecords(int missingRecordCount, State expected) {
        north.addPartition(PARTITION.topic());
        north.producedTopics.clear();
        NumberedLog origin = north.findLog(PARTITION);
        origin.appendRecords(20);
        mesh.advanceSeconds(15);
        harbor.feedStalled = true;
        origin.appendRecords(missingRecordCount);
        origin.appendAbortedTransaction();
        mesh.advanceSeconds(15);
        NumberedLog copy = east.findLog(PARTITION);
        east.coordinator.commitOffset(
                GROUP, copy.partition, new OffsetAndMetadata(copy.toOffset(copy.getEndIndex()), Optional.of(0), ""));
        mesh.advanceSeconds(15);
        deleteOrigin();

        List<FailoverReport> reports = new ArrayList<>();
        new SimulatedCommands(mesh, reports::add).runFailover(harbor, GROUP, Duration.ofSeconds(20));

        assertThat(reports.get(reports.size() - 1).groups().get(0).state()).isEqualTo(expected);
    }

    private void deleteOrigin() {
        for (CopyingSite site : mesh.sites) {
            site.catalogStalled = true;
            RemoteTopic copy = site.catalog.get().remoteTopics().get("north.orders");
            Map<String, RemoteTopic> copies = copy == null
                    ? Map.of()
                    : Map.of(
                            copy.name(),
                            new RemoteTopic(copy.origin(), copy.name(), copy.topicId(), 1, 1 << 20, false));
            site.catalog.set(new TopicCatalog(true, Map.of(), copies, Map.of()));
        }
        mesh.advanceSeconds(5);
    }
}
