package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The settings that apply to groups by pattern, and the direction of flows. */
class GroupSettingsTest extends PositionScenario {
    private static final String OWNER = "groups: {owners: [{pattern: billing, site: north}]}";
    private static final String ONE_WAY_FLOWS = "flows: [{from: north, to: east}, {from: north, to: harbor}]";

    @ParameterizedTest
    @CsvSource({"other, ''", "bill.*, incomplete=3"})
    void metadataIsCopiedOnlyForListedGroups(String pattern, String expected) {
        configureGroups("copy-metadata: ['" + pattern + "']");

        north.coordinator.commitOffset(
                GROUP, north.getPartition(ORIGIN), new OffsetAndMetadata(200, Optional.of(0), "incomplete=3"));
        mesh.advanceSeconds(2);

        assertPositions(200, 200, 200);
        assertThat(east.coordinator
                        .fetchOffset(GROUP, east.getPartition(ORIGIN))
                        .metadata())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"other, 300", "bill.*, 200"})
    void slowConsumerKeepsItsOffsetForItsActivityTimeout(String pattern, long expected) {
        configureGroups("activity-timeout: [{pattern: '" + pattern + "', timeout: 1m}]");
        commitAndWait(north, 200);
        east.commitPosition(GROUP, ORIGIN, 300);

        mesh.advanceSeconds(40);
        assertPositions(expected, 300, 300);
        mesh.advanceSeconds(30);
        assertPositions(300, 300, 300);
    }

    @Test
    void declaredTopicsOfEveryOriginAreSeeded() {
        assertThat(east.fetchPosition(GROUP, "harbor")).isEqualTo(-1);

        configureGroups("subscriptions: [{pattern: billing, topics: 'ord.*'}]");
        mesh.advanceSeconds(3);

        assertThat(SimulatedMesh.SITE_NAMES)
                .map(origin -> east.fetchPosition(GROUP, origin))
                .containsExactly(100L, 0L, 0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {OWNER, ONE_WAY_FLOWS})
    void protectedSiteKeepsItsOffsetUntilTheGroupIsMovedBack(String settings) {
        mesh.config.set(TestConfigs.createThreeSites(settings));
        for (long position = 200; position <= 400; position += 100) {
            commitAndWait(east, position);
        }
        mesh.advanceSeconds(10);
        assertPositions(100, 400, 400);

        north.resolveConflicts(GROUP);
        mesh.advanceSeconds(2);
        assertPositions(400, 400, 400);
    }

    @ParameterizedTest
    @ValueSource(strings = {OWNER, ONE_WAY_FLOWS})
    void protectedSiteTakesNoPositionInASubscribedPartitionWithoutACommit(String settings) {
        mesh.config.set(TestConfigs.createThreeSites(settings));
        north.joinGroup(GROUP, List.of(ORIGIN));
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(3);
        north.leaveGroup(GROUP);

        east.coordinator.commitOffset(
                GROUP,
                new TopicPartition("north.orders", 1),
                new OffsetAndMetadata(east.getShift(ORIGIN) + 500, Optional.of(0), ""));
        mesh.advanceSeconds(10);

        assertThat(north.coordinator
                        .fetchOffset(GROUP, new TopicPartition("orders", 1))
                        .offset())
                .isZero();
    }

    @Test
    void originFollowsASiteThatHasAFlowBack() {
        mesh.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: east}, {from: east, to: north}]"));

        commitAndWait(east, 400);

        assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(400);
    }
}
