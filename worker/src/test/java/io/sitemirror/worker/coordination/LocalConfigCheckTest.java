package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.SimulatedDeployment.Site;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.TestConfigs;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalConfigCheckTest {
    private static final MirrorConfig FEWER_GROUPS = TestConfigs.createThreeSites("groups: {include: [billing]}");

    private final SimulatedDeployment deployment = new SimulatedDeployment(0);
    private final Site north = deployment.addSite("north", 1);

    @BeforeEach
    void waitForAssignment() {
        deployment.waitUntilConverged();
    }

    @Test
    void aSecondDeploymentTakesNoShardAndIsReported() {
        MirrorConfig otherSites = ConfigReader.parse("""
                sites:
                  north: {bootstrap.servers: "a:1", workers: "a:2"}
                  west: {bootstrap.servers: "b:1", workers: "b:2"}
                tls: {enabled: false}
                """, Path.of("second.yaml"), null);
        startWorker(1, otherSites);
        startWorker(2, otherSites);
        startWorker(3, FEWER_GROUPS);
        int generation = north.getAssignment().generation();
        deployment.advanceMillis(30_000);

        assertThat(getPositionOwners()).containsExactly(getWorker(0));
        assertThat(north.getAssignment().sinkOwners().get("east")).containsOnly(getWorker(0));
        assertThat(north.getAssignment().leader()).isEqualTo(getWorker(0));
        assertThat(north.getAssignment().generation()).isEqualTo(generation);
        assertThat(findMismatches(1)).singleElement().asString().contains("in: sites", "gets no shards");
    }

    @Test
    void aStandbyWorkerGetsShardsOnceTheRunningWorkerHasReloadedItsFile() {
        startWorker(1, FEWER_GROUPS);
        assertThat(getPositionOwners()).containsExactly(getWorker(0));

        north.config.set(FEWER_GROUPS);
        deployment.advanceMillis(2_000);

        assertThat(getPositionOwners()).containsExactlyInAnyOrder(getWorker(0), getWorker(1));
        assertThat(findMismatches(1)).isEmpty();
    }

    @Test
    void aStandbyWorkerTakesOverFromTheLastWorkerWithTheFormerFile() {
        startWorker(1, FEWER_GROUPS);

        north.getWorker(0).process().kill();
        deployment.waitUntilConverged();

        assertThat(getPositionOwners()).containsExactly(getWorker(1));
    }

    @Test
    void aRunningWorkerWhoseFileChangesKeepsItsShardsAndIsReported() {
        ObservableValue<MirrorConfig> config = startWorker(1, north.config.get());
        config.set(FEWER_GROUPS);
        startWorker(2, north.config.get());
        deployment.advanceMillis(11_000);

        assertThat(getPositionOwners()).hasSize(3);
        assertThat(findMismatches(0)).singleElement().asString().contains(north.getAddress(1) + " in: groups.");
    }

    private ObservableValue<MirrorConfig> startWorker(int index, MirrorConfig config) {
        ObservableValue<MirrorConfig> workerConfig = new ObservableValue<>(config);
        north.startWorker(index, () -> WarmUp.FULL_CAPACITY_PERCENT, workerConfig);
        deployment.waitUntilConverged();
        return workerConfig;
    }

    private Set<WorkerInfo> getPositionOwners() {
        return new HashSet<>(north.getAssignment().positionOwners());
    }

    private WorkerInfo getWorker(int index) {
        return north.getWorker(index).membership().getSelf();
    }

    private List<String> findMismatches(int index) {
        return north.getWorker(index).problems().getProblems().stream()
                .filter(problem -> problem.kind().equals("config_mismatch"))
                .map(Problem::cause)
                .toList();
    }
}
