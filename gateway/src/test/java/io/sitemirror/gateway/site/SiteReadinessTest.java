package io.sitemirror.gateway.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import io.sitemirror.gateway.testing.FreePorts;
import io.sitemirror.worker.status.SiteStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned switch is refused for any of the {@code reasons}, and first waits if they are {@code awaitable}. */
class SiteReadinessTest implements SiteReadiness.Groups {
    private List<String> conflictingGroups = List.of("direct", "routed");
    private List<String> lostSites = List.of();
    private Map<String, Integer> strandedGroupCounts = Map.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesConflictingPositionsWithoutWaiting(boolean hasLeader) throws Exception {
        assertThat(assessStatus(hasLeader, Map.of("position_conflict", 1)))
                .hasFieldOrPropertyWithValue("awaitable", false)
                .extracting("reasons", list(String.class))
                .singleElement(STRING)
                .contains("routed", "positions that conflict", "sitemirror failover");
    }

    @Test
    void warnsIfNoWorkerAnswers(@TempDir Path directory) throws Exception {
        int port = FreePorts.findRange(2);
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), """
                sites:
                  north: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:%d"]}
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:%d"]}
                tls: {enabled: false}
                routes: {shop: {sites: [north, east]}}
                ...
                """.formatted(port + 1, port));
        try (SiteReadiness readiness =
                new SiteReadiness(Deployment.readForRoute(file, "shop").getConfig("east"), "east")) {
            assertThat(readiness.fetchWarnings(List.of()))
                    .singleElement(STRING)
                    .contains("No worker of east", "127.0.0.1:" + port);
        }
    }

    @Test
    void waitsForAnAssignment() throws Exception {
        assertThat(assessStatus(false, Map.of()))
                .hasFieldOrPropertyWithValue("awaitable", true)
                .hasFieldOrPropertyWithValue("reasons", List.of("The workers have no assignment yet."));
    }

    @Test
    void acceptsAReadySiteWithoutWaiting() throws Exception {
        assertThat(assessStatus(true, Map.of()))
                .hasFieldOrPropertyWithValue("awaitable", false)
                .hasFieldOrPropertyWithValue("reasons", List.of());
    }

    @Test
    void acceptsTheConflictOfADirectGroup() throws Exception {
        conflictingGroups = List.of("direct");
        assertThat(assessStatus(true, Map.of("position_conflict", 1)).reasons()).isEmpty();
    }

    @Test
    void refusesStrandedOutputOfASiteThatIsNotAwaited() throws Exception {
        strandedGroupCounts = Map.of("harbor", 2);
        assertThat(assessStatus(true, Map.of()).reasons()).isEmpty();
        lostSites = List.of("harbor");
        assertThat(assessStatus(true, Map.of()))
                .hasFieldOrPropertyWithValue("awaitable", false)
                .extracting("reasons", list(String.class))
                .singleElement(STRING)
                .contains("2 transactional groups of harbor");
    }

    @Test
    void namesWhatIsStrandedAtAnUnreachableSite() {
        assertThat(SiteReadiness.describeStrandedRecords(
                        createStatus(true, Map.of()), Instant.EPOCH, List.of("harbor"), Map.of("harbor", 2, "east", 1)))
                .satisfiesExactly(
                        warning -> assertThat(warning).contains("harbor does not answer", "an unknown time"),
                        warning -> assertThat(warning).contains("2 transactional groups of harbor"));
    }

    @Override
    public List<String> listConflictingGroups() {
        return conflictingGroups;
    }

    @Override
    public Map<String, Integer> countStrandedGroups() {
        return strandedGroupCounts;
    }

    private SiteReadiness.Failures assessStatus(boolean hasLeader, Map<String, Integer> problemCounts)
            throws Exception {
        return SiteReadiness.assessStatus(
                createStatus(hasLeader, problemCounts),
                lostSites,
                this,
                groupIds -> groupIds.stream().filter("routed"::equals).toList());
    }

    private static SiteStatus createStatus(boolean hasLeader, Map<String, Integer> problemCounts) {
        List<SiteStatus.Worker> workers = List.of(new SiteStatus.Worker("worker-0:7400", hasLeader, true));
        return new SiteStatus(
                "north", workers, List.of(), List.of(), List.of(), List.of(), problemCounts, List.of(), Map.of());
    }
}
