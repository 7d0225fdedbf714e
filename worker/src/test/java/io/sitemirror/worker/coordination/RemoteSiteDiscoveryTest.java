package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RemoteSiteDiscoveryTest {
    private static final String NORTH_LINK = "links: {uplink: {site: north, peers: [harbor], budget: 4Mbit}}";

    private final SimulatedDeployment deployment = new SimulatedDeployment(2);
    private final Site north = deployment.addSite("north", 3);
    private final Site harbor = deployment.addSite("harbor", 1);

    @BeforeEach
    void waitUntilConverged() {
        deployment.waitUntilConverged();
    }

    @Test
    void learnsTheAssignmentSoonAfterTheLinkReturnsAlthoughTheSeedIsDown() {
        deployment.network.cut("north", "harbor");
        north.getWorker(0).process().kill();
        deployment.advanceMillis(60_000);
        deployment.network.healAll();

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void acceptsALowerGenerationAfterTheGroupWasDeleted() {
        int generation = north.getAssignment().generation();
        north.getRunningWorkers().forEach(worker -> worker.process().kill());
        deployment.advanceMillis(20_000);
        assertThat(findProblems("site_unreachable", harbor))
                .extracting(Problem::subject)
                .contains("north");
        north.coordinator.deleteGroup();
        north.startWorker(0);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofSeconds(1));
        assertThat(north.getAssignment().generation()).isLessThan(generation);
    }

    @Test
    void generationOfADeletedGroupDoesNotDelayALaterAssignment() {
        north.getWorker(2).process().kill();
        deployment.waitUntilConverged();
        int generation = north.getAssignment().generation();
        north.coordinator.setIsolated(north.getAddress(0), true);
        north.coordinator.deleteGroup();
        deployment.advanceMillis(20_000);
        assertThat(harbor.getWorker(0).getAssignment("north").generation()).isLessThan(generation);
        // Harbor falls back to the seed, which still announces the deleted group's assignment.
        north.getWorker(1).membership().startLeaving();
        deployment.advanceMillis(10);
        north.getWorker(1).process().kill();
        deployment.advanceMillis(1_000);
        north.coordinator.setIsolated(north.getAddress(0), false);
        north.startWorker(0);

        assertThat(deployment.waitUntilConverged()).isLessThan(Duration.ofMillis(700));
        assertThat(north.getAssignment().generation()).isLessThanOrEqualTo(generation);
    }

    @Test
    void refusesARebuiltClusterUntilTheConfigurationNamesItsId() {
        harbor.registry = new InMemorySiteRegistry("rebuilt");
        harbor.startWorker(0);
        deployment.advanceMillis(5_000);
        assertThat(north.getWorker(0).getAssignment("harbor")).isNull();
        assertThat(findProblems("cluster_id_refused", north))
                .singleElement()
                .matches(problem -> problem.fix().contains("sites.harbor.cluster-id to rebuilt"));

        north.config.set(createTwoSites(", cluster-id: rebuilt"));
        deployment.waitUntilConverged();
        assertThat(findProblems("cluster_id_refused", north)).isEmpty();
        assertThat(north.registry.getClusterIds()).containsEntry("harbor", "rebuilt");
    }

    @Test
    void refusesASecondAliasOfOneCluster() {
        Site east = deployment.addSite("east", 0);
        east.registry = new InMemorySiteRegistry("north-cluster");
        east.startWorker(0);
        deployment.advanceMillis(5_000);

        for (Site observer : List.of(north, harbor)) {
            assertThat(observer.getWorker(0).getAssignment("east")).isNull();
            assertThat(findProblems("cluster_id_refused", observer))
                    .singleElement()
                    .matches(problem -> problem.cause().contains("east and north are the same"));
        }
    }

    @Test
    void namesTheSectionInWhichTheFilesDifferWithoutARebalance() {
        SiteAssignment before = harbor.getAssignment();
        harbor.config.set(TestConfigs.createThreeSites("topics: {exclude: [audit]}"));
        deployment.advanceMillis(15_000);
        assertThat(findProblems("config_mismatch", north))
                .singleElement()
                .matches(problem -> problem.cause().endsWith("differ in: topics."));
        assertThat(harbor.getAssignment()).isEqualTo(before);

        north.config.set(TestConfigs.createThreeSites("topics: {exclude: [audit]}"));
        deployment.advanceMillis(1_000);
        assertThat(findProblems("config_mismatch", north)).isEmpty();
    }

    @Test
    void reloadRemovesAndAddsASiteWithoutMovingOtherShards() {
        SiteAssignment before = north.getAssignment();
        north.config.set(createTwoSites(""));
        deployment.advanceMillis(1_000);
        assertThat(north.getAssignment().sinkOwners()).containsOnlyKeys("harbor");
        assertThat(ShardAssignorTest.findPreviousOwnersOfMovedShards(before, north.getAssignment()))
                .isEmpty();

        north.config.set(TestConfigs.createThreeSites(""));
        deployment.advanceMillis(1_000);
        assertThat(north.getAssignment().sinkOwners()).containsOnlyKeys("east", "harbor");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerThatAloneCannotReachASiteGivesUpItsShardsUntilItCan(boolean cutFromLocalPeers) {
        WorkerInfo isolated = north.getAssignment().leader();
        deployment.network.cut(isolated.address(), harbor.getAddress(0));
        if (cutFromLocalPeers) {
            north.getRunningWorkers().forEach(peer -> deployment.network.cut(isolated.address(), peer.getAddress()));
        }

        deployment.advanceMillis(25_000);
        assertThat(ShardPools.getOwners(north.getAssignment()).values()).noneMatch(owners -> owners.contains(isolated));

        deployment.network.healAll();
        deployment.advanceMillis(25_000);
        assertThat(north.getAssignment().positionOwners()).contains(isolated);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void onlyWorkersThatReachTheLeaderOfALinksOwnerKeepShards(int workerCount) {
        north.config.set(TestConfigs.createThreeSites(NORTH_LINK));
        north.getRunningWorkers().stream()
                .skip(workerCount)
                .forEach(worker -> worker.process().kill());
        deployment.waitUntilConverged();
        WorkerInfo isolated = north.getAssignment().leader();
        north.getRunningWorkers().forEach(peer -> deployment.network.cut(isolated.address(), peer.getAddress()));

        for (int checkCount = 0; checkCount < 4; checkCount++) {
            deployment.advanceMillis(30_000);
            SiteAssignment assignment = north.getAssignment();
            assertThat(ShardPools.getOwners(assignment).values().stream().flatMap(List::stream))
                    .allMatch(owner ->
                            owner.equals(isolated) == assignment.leader().equals(isolated));
        }

        deployment.network.healAll();
        deployment.advanceMillis(25_000);
        assertThat(north.getAssignment().positionOwners().stream().distinct()).hasSize(workerCount);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void workerThatReachesMoreSitesGetsAllShardsOfASplitPair(boolean leaderIsolated, boolean cutFromAllSites) {
        Site east = deployment.addSite("east", 1);
        north.config.set(TestConfigs.createThreeSites(NORTH_LINK));
        north.getWorker(2).process().kill();
        deployment.waitUntilConverged();
        deployment.network.cut(north.getAddress(0), north.getAddress(1));
        // The mutual evictions can change the leader.
        deployment.advanceMillis(5_000);
        WorkerInfo leader = north.getAssignment().leader();
        WorkerInfo isolated = north.getAssignment().workers().stream()
                .filter(worker -> worker.equals(leader) == leaderIsolated)
                .findFirst()
                .orElseThrow();
        deployment.network.cut(isolated.address(), harbor.getAddress(0));
        if (cutFromAllSites) {
            deployment.network.cut(isolated.address(), east.getAddress(0));
        }

        for (int checkCount = 0; checkCount < 4; checkCount++) {
            deployment.advanceMillis(25_000);
            assertThat(ShardPools.getOwners(north.getAssignment()).values())
                    .noneMatch(owners -> owners.contains(isolated));
        }

        deployment.network.healAll();
        deployment.advanceMillis(25_000);
        assertThat(north.getAssignment().positionOwners().stream().distinct()).hasSize(2);
    }

    @Test
    void workersThatAreNotSeedsUseALinkOnlyAsMembers() {
        north.config.set(TestConfigs.createThreeSites(NORTH_LINK));
        deployment.advanceMillis(5_000);
        IntSupplier dialCount = () ->
                deployment.network.getDialCount("north", "harbor") + deployment.network.getDialCount("harbor", "north");
        int previousCount = dialCount.getAsInt();

        for (int index = 3; index < 9; index++) {
            north.coordinator.setIsolated(north.getAddress(index), true);
            north.startWorker(index);
        }
        deployment.advanceMillis(30_000);

        assertThat(dialCount.getAsInt()).as("dials over the link").isEqualTo(previousCount);
        assertThat(findProblems("site_unreachable", north))
                .noneMatch(problem -> problem.subject().equals("harbor"));

        north.getRunningWorkers().forEach(worker -> north.coordinator.setIsolated(worker.getAddress(), false));
        deployment.waitUntilConverged();
        assertThat(north.getAssignment().sourceOwners())
                .containsAll(north.getAssignment().workers());
    }

    @Test
    void outageOfTheLinkCausesNoRebalance() {
        List<SiteAssignment> before = List.of(north.getAssignment(), harbor.getAssignment());

        deployment.network.cut("north", "harbor");
        deployment.advanceMillis(60_000);
        deployment.network.healAll();
        deployment.advanceMillis(60_000);

        assertThat(List.of(north.getAssignment(), harbor.getAssignment())).isEqualTo(before);
    }

    @Test
    void workerThatStartsDuringAnOutageLearnsTheOtherSiteFromItsPeers() {
        deployment.network.cut("north", "harbor");

        north.startWorker(1);
        deployment.advanceMillis(1_000);

        assertThat(north.getWorker(1).getAssignment("harbor")).isEqualTo(harbor.getAssignment());
    }

    private static List<Problem> findProblems(String kind, Site observer) {
        return observer.getWorker(0).problems().getProblems().stream()
                .filter(problem -> problem.kind().equals(kind))
                .toList();
    }

    private static MirrorConfig createTwoSites(String additionalHarborSettings) {
        return TestConfigs.parse("""
                sites:
                  north: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"]}
                  harbor: {bootstrap.servers: "127.0.0.1:3", workers: ["127.0.0.1:13"]%s}
                tls: {enabled: false}
                """.formatted(additionalHarborSettings));
    }
}
