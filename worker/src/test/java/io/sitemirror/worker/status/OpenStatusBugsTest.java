package io.sitemirror.worker.status;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OpenStatusBugsTest {
    @Test
    void siteWhoseOnlyCopyIsStalledIsNotReady() {
        Readiness readiness = assessSite(1, Map.of());

        expectFailure(
                "open-command-answers",
                "failures",
                () -> assertThat(readiness.getFailures()).as("failures").isNotEmpty());
    }

    private static Readiness assessSite(int laggingCount, Map<String, Integer> problemCounts) {
        SiteStatus.Flow flow = new SiteStatus.Flow(
                "north",
                1,
                1,
                0,
                0,
                0,
                0L,
                0,
                60_000L * laggingCount,
                null,
                new CatchUpStatus(laggingCount, 60_000, 0));
        return new Readiness(
                new SiteStatus(
                        "east",
                        List.of(new SiteStatus.Worker("a:1", true, true)),
                        List.of(flow),
                        List.of(new CheckpointStatus("north", 1, 0, 0, 0, 300, true)),
                        List.of(),
                        List.of(),
                        problemCounts,
                        List.of()),
                List.of());
    }
}
