package io.sitemirror.worker.position.query;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class OpenVerdictBugsTest {
    private final PositionsResponse.Builder response =
            PositionsResponse.newBuilder().addAllSites(List.of("north", "east")).addCompleteSites("east");

    @Test
    void unverifiedSubscriptionIsNoSuccess() {
        addSummary("east").putPositionCounts("EXACT", 1).putAgeMs("north", 100);
        addSummary("north").setUnchangedMs(60_000).addUnverifiedTopics("north.orders");
        response.addCompleteSites("north");
        FailoverReport report = createReport();

        expectFailure(
                "plain-subscription-passes-failover",
                "exit code 0",
                () -> assertThat(report.isReady()).as("exit code 0").isFalse());
    }

    private GroupSummary.Builder addSummary(String site) {
        return response.addGroupsBuilder().setSite(site).setGroup("billing");
    }

    private FailoverReport createReport() {
        return new FailoverRun("billing", "east", null).applyResponse(response.build(), 0, Long.MAX_VALUE);
    }
}
