package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverReport.State;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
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
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        north.commitPosition(GROUP, "east", 0);
        north.commitPosition(GROUP, "harbor", 0);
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
        assertThat(assessGroup(null).missingRecordCount()).isEqualTo(20);
        assertThat(assessGroup(null).repeatedRecordCount()).isEqualTo(20);
        mesh.isolateSite(north);
        mesh.advanceSeconds(20);

        FailoverReport.Group group = assessGroup(null);
        assertThat(group.state()).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(group.missingRecordCount()).isNull();
        assertThat(group.repeatedRecordCount()).isNull();
        assertThat(new FailoverReport("east", List.of("north"), List.of(group)).listReadinessFailures(Set.of()))
                .isEmpty();
        assertThat(new FailoverReport("east", List.of("north"), List.of(group)).listReadinessWarnings())
                .singleElement()
                .asString()
                .contains("SOURCE_UNREACHABLE");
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
    void isNotReadyWhileADeadMemberHoldsTheEndOfAnIncompleteCopy() {
        east.joinGroup(GROUP, List.of("north"));
        north.commitPosition(GROUP, "north", 200);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition(GROUP, "north")).isEqualTo(80);
        assertThat(assessGroup(null).state()).isEqualTo(State.ACTIVE_AT_TARGET);
        assertThat(assessGroup(null).repeatedRecordCount()).isNull();
    }

    @Test
    void reportsUnknownSkipsWhereTheTargetHasNeitherACommitNorASeed() {
        east.joinGroup("billing-1", SimulatedMesh.SITE_NAMES);
        east.commitPosition("billing-1", "east", 0);
        mesh.advanceSeconds(10);
        east.leaveGroup("billing-1");
        mesh.advanceSeconds(10);

        assertThat(east.fetchPosition("billing-1", "north")).isEqualTo(-1);
        FailoverReport.Group group = assessGroups(null).get(1);
        assertThat(group.state()).isEqualTo(State.SEEDED);
        assertThat(group.skippedRecordCount()).isNull();
    }

    @Test
    void namesSubscriptionsThatWouldMissTheRemoteTopic() {
        north.joinGroup(GROUP, List.of("north"));
        mesh.advanceSeconds(1);
        assertThat(assessGroup(null).missedTopics()).containsExactly("north.orders");
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        mesh.advanceSeconds(1);

        assertThat(assessGroup(null).missedTopics()).isEmpty();
    }

    @Test
    void refusesAStoppedConsumerOfThePlainTopic() {
        north.joinGroup(GROUP, List.of("north"));
        mesh.advanceSeconds(1);

        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
        assertThat(group.missedTopics()).contains("north.orders");
        assertThat(group.skippedRecordCount()).isNull();
    }

    @Test
    void acceptsAStoppedConsumerOfAllCopiesWithoutAReminder() {
        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.state()).isEqualTo(State.READY);
        assertThat(group.unverifiedTopics()).isEmpty();
        assertThat(group.skippedRecordCount()).isZero();
        assertThat(group.repeatedRecordCount()).isZero();
    }

    @Test
    void countsTheRecordsThatARaisedPositionSkips() {
        east.setEndOffset("north", 500);
        east.startOffset = 300;
        north.commitPosition(GROUP, "north", 120);

        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
        assertThat(group.skippedRecordCount()).isEqualTo(180);
        assertThat(new FailoverReport("east", List.of(), List.of(group)).listReadinessFailures(Set.of()))
                .hasSize(1);
    }

    @Test
    void reportsUnknownRepeatsForAPartitionWithoutACommit() {
        mesh.sites.forEach(site -> site.setPartitionCount(2));
        mesh.advanceSeconds(3);

        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.state()).isEqualTo(State.SEEDED);
        assertThat(group.repeatedRecordCount()).isNull();
    }

    @Test
    void refusesAStreamsApplicationWithAnExcludedChangelog() {
        TopicCatalog catalog = north.catalog.get();
        north.catalog.set(new TopicCatalog(
                true,
                catalog.exportedTopics(),
                catalog.remoteTopics(),
                Map.of(GROUP + "-eu-counts-changelog", "excluded")));
        assertThat(stopAndAssessGroup().state()).isEqualTo(State.READY);

        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        north.coordinator.commitOffset(
                GROUP, north.getPartition("north"), new OffsetAndMetadata(120, Optional.of(0), "AgAAAYvP5WgA"));
        assertThat(stopAndAssessGroup().state()).isEqualTo(State.STATEFUL_STREAMS);
    }

    @Test
    void refusesAGroupThatReadsAnUnmirroredTopic() {
        north.coordinator.setSubscribedTopics(GROUP, List.of("orders", "east.orders", "harbor.orders", "salaries"));
        north.coordinator.commitOffset(GROUP, new TopicPartition("salaries", 0), new OffsetAndMetadata(5));

        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.state()).isEqualTo(State.PARTLY_MIRRORED);
        assertThat(group.skippedRecordCount()).isNull();
    }

    @Test
    void resolvingAConflictIsNoSuccess() {
        FailoverRun run = new FailoverRun("east", SimulatedCommands.createRequest(MoveRequest.Mode.MOVE, GROUP, null));
        GroupSummary.Builder summary =
                GroupSummary.newBuilder().setSite("east").setGroup(GROUP).putPositionCounts("LOCAL", 1);
        PositionsResponse.Builder response =
                PositionsResponse.newBuilder().addAllSites(SITES).addAllCompleteSites(SITES);
        run.applyResponse(response.addGroups(summary.addConflictSites("north")).build(), 0, 0);
        assertThat(run.createRequest().getResolveGroupsList()).containsExactly(GROUP);

        FailoverReport report = run.applyResponse(
                response.setGroups(0, summary.clearConflictSites()).build(), 0, 5_000);
        assertThat(report.groups().get(0).state()).isEqualTo(State.CONFLICT_RESOLVED);
        assertThat(report.groups().get(0).repeatedRecordCount()).isNull();
    }

    @Test
    void refusesADivergedPosition() {
        PositionsResponse response = PositionsResponse.newBuilder()
                .addAllSites(SITES)
                .addAllCompleteSites(SITES)
                .addGroups(GroupSummary.newBuilder()
                        .setSite("east")
                        .setGroup(GROUP)
                        .putPositionCounts("DIVERGED", 1))
                .build();

        FailoverReport report =
                new FailoverRun("east", MoveRequest.createPreview(GROUP)).applyResponse(response, 0, Long.MAX_VALUE);
        assertThat(report.isReady()).isFalse();
        assertThat(report.groups().get(0).skippedRecordCount()).isNull();
    }

    @Test
    void isNotReadyWhileAThirdSiteMayHaveLaterCommits() {
        mesh.isolateSite(mesh.sites.get(2));
        mesh.advanceSeconds(5);

        assertThat(stopAndAssessGroup().state()).isEqualTo(State.SOURCE_UNREACHABLE);
        assertThat(assessGroup("north").state()).isEqualTo(State.READY);
    }

    @Test
    void refusesAStoppedConsumerOfThePlainTopicAfterATakeover() {
        north.coordinator.setSubscribedTopics("audit", List.of("orders"));
        north.commitPosition("audit", "north", 50);
        mesh.advanceSeconds(3);
        north.leaveGroup("audit");
        mesh.advanceSeconds(70);
        north.killWorkers();
        north.startWorkers();

        FailoverReport.Group group = stopAndAssessGroup();
        assertThat(group.group()).isEqualTo("audit");
        assertThat(group.state()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void refusesAnOffsetThatRetentionHasJustPassed() {
        assertThat(stopAndAssessGroup().state()).isEqualTo(State.READY);
        east.startOffset = 300;

        assertThat(assessGroup(null).state()).isEqualTo(State.WOULD_SKIP);
    }

    @Test
    void rejectedGroupDelaysNoOtherAndIsNamed() {
        east.coordinator.unauthorizedGroups.add("billing-1");
        north.commitPosition("billing-1", "north", 40);
        north.joinGroup(GROUP, SimulatedMesh.SITE_NAMES);
        mesh.advanceSeconds(20);

        assertThat(stopAndAssessGroup().state().isPending()).isFalse();
        assertThat(assessGroups(null).get(1).state()).isEqualTo(State.REJECTED);
        assertThat(east.workers)
                .flatMap(worker -> worker.mirror.getStatus())
                .allMatch(status -> status.ageMs() < 3_000);
    }

    @Test
    void doesNotWaitForAGroupWhoseOnlyCommitIsInvalid() {
        // Brokers accept this offset, although the Java client does not.
        north.coordinator.commitOffset("billing-1", north.getPartition("north"), new OffsetAndMetadata(0) {
            @Override
            public long offset() {
                return -1;
            }
        });
        mesh.advanceSeconds(20);

        FailoverReport.Group group = assessGroups(null).get(1);
        assertThat(group.state()).isEqualTo(State.NO_POSITION);
        assertThat(group.skippedRecordCount()).isNull();
    }

    @Test
    void countsTheRepeatsThatAnOldConsumersLateCommitCauses() {
        stopAndAssessGroup();
        east.commitPosition(GROUP, "north", 300);
        mesh.advanceSeconds(15);
        north.commitPosition(GROUP, "north", 110);
        mesh.advanceSeconds(15);

        assertThat(assessGroup(null).state()).isEqualTo(State.REWOUND);
        assertThat(assessGroup(null).rewoundRecordCount()).isEqualTo(190);
        assertThat(assessGroup(null).checkpointAgeMs()).isNull();
        assertThat(assessGroup(null).repeatedRecordCount()).isNull();
    }

    @Test
    void groupThatRunsAtAnotherSiteThanTheNamedSourceCannotStart() {
        assertThat(assessGroup("harbor").state()).isEqualTo(State.ACTIVE_AT_SOURCE);
        assertThat(assessGroup("harbor").activeSites()).containsExactly("north");
        assertThat(assessGroup("north").activeSites()).containsExactly("north");
    }

    private FailoverReport.Group stopAndAssessGroup() {
        east.setEndOffset("north", 500);
        north.leaveGroup(GROUP);
        mesh.advanceSeconds(10);
        return assessGroup(null);
    }

    private FailoverReport.Group assessGroup(@Nullable String source) {
        return assessGroups(source).get(0);
    }

    private List<FailoverReport.Group> assessGroups(@Nullable String source) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder().addAllSites(SITES);
        mesh.sites.stream().filter(site -> mesh.isConnected(site, east)).forEach(site -> {
            response.addCompleteSites(site.name);
            response.addAllGroups(site.queryShards("east", PositionsRequest.getDefaultInstance()));
        });
        FailoverRun run =
                new FailoverRun("east", SimulatedCommands.createRequest(MoveRequest.Mode.PREVIEW, ".*", source));
        run.applyResponse(response.clone().addAllCompleteSites(answeredSites).build(), 0, Long.MAX_VALUE);
        return run.applyResponse(response.build(), 0, Long.MAX_VALUE).groups();
    }
}
