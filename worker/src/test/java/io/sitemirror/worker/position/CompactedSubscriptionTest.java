package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A classic group has run only while its site had no worker, and compaction has removed its subscription. */
class CompactedSubscriptionTest extends CommitScenario {
    private static final String NEW_GROUP = "shipping";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newTopicIsSeededIfItsNameResemblesThatOfACommittedOne(boolean appearsWithoutWorkers) {
        north.killWorkers();
        north.joinGroup(NEW_GROUP, List.of(ORIGIN));
        north.commitPosition(NEW_GROUP, ORIGIN, 200);
        north.leaveGroup(NEW_GROUP);
        north.commitPosition(NEW_GROUP, ORIGIN, 200);
        north.coordinator.compactLog(NEW_GROUP);
        if (!appearsWithoutWorkers) {
            restartWorkers(north);
        }

        List.of(north, east).forEach(site -> SeedingTest.addCopies(site, "orders-eu", "audit"));
        north.restoreWorkers();
        mesh.advanceSeconds(15);

        assertThat(List.of(north, east)).allSatisfy(site -> {
            assertThat(fetchOffset(site, "harbor.orders-eu")).isNotNull();
            assertThat(fetchOffset(site, "harbor.audit")).isNull();
        });
    }

    private static GroupRecord.OffsetCommit fetchOffset(SimulatedSite site, String topic) {
        return site.coordinator.fetchOffset(NEW_GROUP, new TopicPartition(topic, 0));
    }
}
