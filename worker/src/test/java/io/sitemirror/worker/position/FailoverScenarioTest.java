package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverAssessment;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.proto.PositionsResponse;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Assesses a move from North to East with the summaries of the simulated sites. */
class FailoverScenarioTest {
    private static final String GROUP = "billing";
    private static final Set<String> SITES = Set.copyOf(SimulatedMesh.SITE_NAMES);

    private final SimulatedMesh mesh = new SimulatedMesh(2, UnaryOperator.identity());
    private final SimulatedSite north = mesh.sites.get(0);
    private final SimulatedSite east = mesh.sites.get(1);

    private Set<String> answeredSites = Set.of();

    @BeforeEach
    void commitBeyondTheCopy() {
        north.setEndOffset("north", 500);
        east.setEndOffset("north", 80);
        north.joinGroup(GROUP, List.of("north"));
        north.commitPosition(GROUP, "north", 100);
        mesh.advanceSeconds(5);
    }

    @Test
    void plannedMoveIsReadyOnlyWhenTheLastCommitIsTranslated() {
        east.setEndOffset("north", 500);
        assertThat(assessGroup(null).state()).isEqualTo(State.ACTIVE_AT_SOURCE);
        mesh.advanceSeconds(2);
        north.commitPosition(GROUP, "north", 200);
        north.leaveGroup(GROUP);

        Set<State> states = new LinkedHashSet<>();
        for (int step = 0; step < 500 && !states.contains(State.READY); step++) {
            mesh.simulation.advanceTime(Duration.ofMillis(10));
            states.add(assessGroup(null).state());
        }

        assertThat(states).containsExactly(State.CHECKPOINT_PENDING, State.READY);
        assertThat(east.fetchPosition(GROUP, "north")).isEqualTo(200);
    }

    @Test
    void reportsWhatTheTargetIsMissingAndDoesNotWaitForADarkSource() {
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(2);
        assertThat(assessGroup(null).state()).isEqualTo(State.COPY_BEHIND);
        mesh.isolateSite(north);
        mesh.advanceSeconds(20);

        FailoverReport.Group group = assessGroup(null);
        assertThat(group.state()).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(group.missingRecordCount()).isEqualTo(20);
        assertThat(group.checkpointAgeMs()).isBetween(20_000L, 22_000L);
    }

    @Test
    void waitsForASourceThatMissesAQueryOrFailsDuringAPlannedMove() {
        east.setEndOffset("north", 500);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        mesh.isolateSite(north);
        mesh.advanceSeconds(2);
        assertThat(assessGroup(null).state()).isEqualTo(State.CHECKPOINT_PENDING);

        answeredSites = SITES;
        mesh.advanceSeconds(20);
        assertThat(assessGroup(null).state()).isEqualTo(State.CHECKPOINT_PENDING);
    }

    @Test
    void waitsUntilTheTargetHasRemovedADeadMember() {
        east.setEndOffset("north", 500);
        mesh.advanceSeconds(3);
        east.joinGroup(GROUP, List.of("north"));
        north.commitPosition(GROUP, "north", 200);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
        assertThat(assessGroup(null).state()).isEqualTo(State.ACTIVE_AT_TARGET).matches(State::isPending);

        east.leaveGroup(GROUP);
        mesh.advanceSeconds(3);
        assertThat(assessGroup(null).state()).isEqualTo(State.READY);
        assertThat(east.fetchPosition(GROUP, "north")).isEqualTo(200);

        east.joinGroup(GROUP, List.of("north"));
        mesh.advanceSeconds(3);
        assertThat(assessGroup(null).state()).isEqualTo(State.READY);
    }

    @Test
    void namesSubscriptionsThatWouldMissTheRemoteTopic() {
        assertThat(assessGroup(null).missedTopics()).containsExactly("north.orders");
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        mesh.advanceSeconds(1);

        assertThat(assessGroup(null).missedTopics()).isEmpty();
    }

    @Test
    void ignoresActivityAtSitesOtherThanTheNamedSource() {
        assertThat(assessGroup("harbor").activeSites()).isEmpty();
        assertThat(assessGroup("north").activeSites()).containsExactly("north");
    }

    private FailoverReport.Group assessGroup(@Nullable String source) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder().addAllSites(SITES);
        mesh.sites.stream().filter(site -> mesh.isConnected(site, east)).forEach(site -> {
            response.addCompleteSites(site.name);
            site.workers.forEach(worker -> worker.mirror.getRunningShards().forEach(shard -> {
                GroupInspector inspector = new GroupInspector(shard, worker.translator, worker.process.getNanoTime());
                shard.state
                        .groups
                        .values()
                        .forEach(group -> response.addGroups(
                                site.equals(east)
                                        ? inspector.describeTarget(group, SITES, false)
                                        : inspector.describeSource(group, "east", SITES)));
            }));
        });
        return new FailoverAssessment(response.build(), "east", source, 0, Long.MAX_VALUE, answeredSites)
                .createReport()
                .groups()
                .get(0);
    }
}
