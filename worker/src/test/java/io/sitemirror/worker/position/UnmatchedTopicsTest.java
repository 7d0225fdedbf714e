package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which seeds the retention of East's copies may ignore. The group at North has not subscribed to Harbor's new topic. */
class UnmatchedTopicsTest extends PositionScenario {
    @BeforeEach
    void createUnmatchedTopic() {
        Map<SimulatedSite, TopicCatalog> catalogs = new HashMap<>();
        for (SimulatedSite site : mesh.sites) {
            TopicCatalog catalog = site.catalog.get();
            catalogs.put(site, catalog);
            var copies = new HashMap<>(catalog.remoteTopics());
            copies.remove("harbor.orders");
            site.catalog.set(new TopicCatalog(
                    true, site.equals(harbor) ? Map.of() : catalog.exportedTopics(), copies, Map.of()));
        }
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 200);
        mesh.advanceSeconds(12);
        mesh.sites.forEach(site -> site.catalog.set(catalogs.get(site)));
        mesh.advanceSeconds(400);
        commitAndWait(north, 300);
        assertThat(findUnmatchedTopics()).contains("harbor.orders");
    }

    @Test
    void subscriptionWithoutACommitOverridesAnotherSitesAnswer() {
        north.leaveGroup(GROUP);
        east.joinGroup(GROUP, List.of(ORIGIN, "harbor"));
        mesh.advanceSeconds(10);
        assertThat(findUnmatchedTopics()).as("with members").doesNotContain("harbor.orders");

        east.leaveGroup(GROUP);
        mesh.advanceSeconds(30);
        assertThat(findUnmatchedTopics()).as("without members").doesNotContain("harbor.orders");

        east.killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(30);
        assertThat(findUnmatchedTopics()).as("after a takeover").doesNotContain("harbor.orders");
    }

    @Test
    void darkSiteMayHaveAReader() {
        harbor.stopSite();

        assertThat(findUnmatchedTopics()).isEmpty();
    }

    private Set<String> findUnmatchedTopics() {
        PositionsRequest request =
                PositionsRequest.newBuilder().setGroupPattern(GROUP).build();
        return PositionsClient.selectUnmatchedTopics(
                        new SimulatedCommands(mesh, report -> {}).sendRequest(east, request), east.name)
                .getOrDefault(GROUP, Set.of());
    }
}
