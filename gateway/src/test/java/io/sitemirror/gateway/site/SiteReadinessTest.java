package io.sitemirror.gateway.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import io.sitemirror.worker.status.SiteStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A planned switch is refused for any of the {@code reasons}, and first waits if they are {@code awaitable}. */
class SiteReadinessTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesConflictingPositionsWithoutWaiting(boolean hasLeader) {
        assertThat(assessStatus(hasLeader, Map.of("position_conflict", 1)))
                .hasFieldOrPropertyWithValue("awaitable", false)
                .extracting("reasons", list(String.class))
                .singleElement(STRING)
                .contains("positions that conflict", "sitemirror failover");
    }

    @Test
    void waitsForAnAssignment() {
        assertThat(assessStatus(false, Map.of()))
                .hasFieldOrPropertyWithValue("awaitable", true)
                .hasFieldOrPropertyWithValue("reasons", List.of("The workers have no assignment yet."));
    }

    @Test
    void acceptsAReadySiteWithoutWaiting() {
        assertThat(assessStatus(true, Map.of()))
                .hasFieldOrPropertyWithValue("awaitable", false)
                .hasFieldOrPropertyWithValue("reasons", List.of());
    }

    private static SiteReadiness.Failures assessStatus(boolean hasLeader, Map<String, Integer> problemCounts) {
        List<SiteStatus.Worker> workers = List.of(new SiteStatus.Worker("worker-0:7400", hasLeader, true));
        SiteStatus status = new SiteStatus(
                "north", workers, List.of(), List.of(), List.of(), List.of(), problemCounts, List.of(), Map.of());
        return SiteReadiness.assessStatus(status);
    }
}
