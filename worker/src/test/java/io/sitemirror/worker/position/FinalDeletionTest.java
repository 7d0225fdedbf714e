package io.sitemirror.worker.position;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals that only timestamps show to be deletions at the site where the group last ran. */
class FinalDeletionTest extends CommitScenario {
    /** Harbor knows of the run at North, but not of the one at East. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true"})
    void deletionDuringACutIsFinalIfTheGroupRanElsewhereBefore(int siteIndex, boolean takeover) {
        mesh.isolateSite(harbor);
        mesh.advanceSeconds(5);
        runConsumer(mesh.sites.get(siteIndex), ORIGIN, 200);
        runConsumer(harbor, ORIGIN, 900);
        deleteGroup(harbor);

        endCut(takeover);

        assertPositions(200, 200, -1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedTrialRunRetiresNoGroupThatMovedBeforeItAndRanAfterIt(boolean takeover) {
        mesh.isolateSite(harbor);
        runConsumer(east, ORIGIN, 200);
        runConsumer(harbor, ORIGIN, 900);
        deleteGroup(harbor);
        runConsumer(east, ORIGIN, 300);

        endCut(takeover);

        assertPositions(300, 300, 300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionInTheDocumentedOrderIsFinalAlthoughAFormerSiteWasFurther(boolean takeover) {
        mesh.isolateSite(harbor);
        runConsumer(north, ORIGIN, 400);
        runConsumer(harbor, ORIGIN, 300);
        endCut(takeover);
        assertPositions(400, 400, 400);

        List.of(harbor, north, east).forEach(this::deleteGroup);
        mesh.advanceSeconds(10);

        assertPositions(-1, -1, -1);
    }

    @Test
    void deletionOfAnEarlierRunAfterACutIsUndone() {
        mesh.isolateSite(harbor);
        runConsumer(harbor, ORIGIN, 300);
        runConsumer(north, ORIGIN, 400);
        endCut(false);

        deleteGroup(harbor);
        mesh.advanceSeconds(10);

        assertPositions(400, 400, 400);
    }

    private void endCut(boolean takeover) {
        if (takeover) {
            mesh.advanceSeconds(12);
            mesh.sites.forEach(SimulatedSite::killWorkers);
        }
        mesh.restoreAll();
        mesh.advanceSeconds(15);
    }
}
