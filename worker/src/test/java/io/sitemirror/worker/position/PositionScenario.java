package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;

/** A simulated mesh in which one group has committed at North. Positions are origin offsets of North's {@code orders}. */
abstract class PositionScenario {
    static final String GROUP = "billing";
    static final String ORIGIN = "north";

    final SimulatedMesh mesh = new SimulatedMesh(1, UnaryOperator.identity());
    final SimulatedSite north = mesh.sites.get(0);
    final SimulatedSite east = mesh.sites.get(1);
    final SimulatedSite harbor = mesh.sites.get(2);

    @BeforeEach
    void startGroupAtNorth() {
        mesh.sites.forEach(site -> SimulatedMesh.SITE_NAMES.forEach(origin -> site.setEndOffset(origin, 1_000)));
        north.commitPosition(GROUP, ORIGIN, 100);
        mesh.advanceSeconds(10);
        assertPositions(100, 100, 100);
    }

    void configureGroups(String settings) {
        mesh.config.set(TestConfigs.createThreeSites("groups: {" + settings + "}"));
    }

    void commitAndWait(SimulatedSite site, long position) {
        site.commitPosition(GROUP, ORIGIN, position);
        mesh.advanceSeconds(2);
    }

    void assertPositions(long atNorth, long atEast, long atHarbor) {
        assertThat(mesh.sites)
                .map(site -> site.fetchPosition(GROUP, ORIGIN))
                .containsExactly(atNorth, atEast, atHarbor);
    }
}
