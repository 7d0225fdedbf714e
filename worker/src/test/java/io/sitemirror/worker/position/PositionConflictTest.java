package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group that commits at more than one site. */
class PositionConflictTest extends PositionScenario {
    @Test
    void activeGroupKeepsItsOwnPositionsAndGetsThoseOfOtherTopics() {
        east.joinGroup(GROUP, List.of("east"));
        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(10);
        north.commitPosition(GROUP, "east", 50);
        commitAndWait(north, 200);

        assertPositions(200, 200, 200);
        assertThat(east.fetchPosition(GROUP, "east")).isEqualTo(7);
    }

    @Test
    void abortsWhenALocalCommitPrecedesTheTranslation() {
        east.coordinator.beforeTranslation = () -> east.commitPosition(GROUP, ORIGIN, 3);

        commitAndWait(north, 200);

        assertPositions(200, 3, 3);
    }

    @Test
    void reportsIndependentConsumersUntilFailoverResolvesTheConflict() {
        startConflict();
        mesh.sites.forEach(SimulatedSite::killWorkers);
        mesh.restoreAll();
        mesh.advanceSeconds(20);
        commitAndWait(north, 600);

        assertPositions(600, 207, 207);
        assertThat(harbor.getProblemKinds()).containsExactly("position_conflict");
        north.resolveConflicts(GROUP);
        mesh.advanceSeconds(2);
        assertPositions(600, 600, 600);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void configuredOwnerWinsAConflictButNotALaterMove() {
        startConflict();
        configureGroups("owners: [{pattern: billing, site: north}]");
        mesh.advanceSeconds(10);

        assertPositions(507, 507, 507);
        assertThat(harbor.getProblemKinds()).isEmpty();
        commitAndWait(harbor, 700);
        assertPositions(507, 700, 700);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"[] | 507", "[] | 800", "[{pattern: billing, site: east}] | 800"})
    void conflictStaysResolvedWhenItsOwnerIsRemovedOrChanged(String owners, long position) {
        startConflict();
        configureGroups("owners: [{pattern: billing, site: north}]");
        mesh.advanceSeconds(10);
        commitAndWait(north, position);

        configureGroups("owners: " + owners);
        mesh.advanceSeconds(10);

        long atEast = owners.contains("east") ? 207L : position;
        assertPositions(position, atEast, position);
        mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
    }

    @Test
    void removalOfTheOwnerRestoresTheConflictOfAGroupThatStillRunsAtBothSites() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        startConflict();
        configureGroups("owners: [{pattern: billing, site: north}]");
        mesh.advanceSeconds(10);

        configureGroups("");
        mesh.advanceSeconds(10);

        assertPositions(507, 207, 207);
    }

    private void startConflict() {
        configureGroups("max-overlap: 6s");
        for (int round = 1; round <= 7; round++) {
            east.commitPosition(GROUP, ORIGIN, 200 + round);
            commitAndWait(north, 500 + round);
        }
    }
}
