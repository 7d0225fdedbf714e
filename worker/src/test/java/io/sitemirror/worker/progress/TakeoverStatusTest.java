package io.sitemirror.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteAggregator;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.StaticMembership;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The status of a site while the shards of its second worker move to the first. */
class TakeoverStatusTest {
    private static final WorkerInfo SELF = new WorkerInfo(new HostPort("127.0.0.1", 13), 1);
    private static final WorkerInfo OTHER = new WorkerInfo(new HostPort("127.0.0.1", 14), 2);
    private static final long NOW_MS = 1_000_000;
    private static final FlowStatus CURRENT_FLOW =
            new FlowStatus("north", 3, 3, 0, 0, 0, 0, 0, 500, false, Long.MAX_VALUE, new CatchUpStatus(0, 60_000, 0));

    private final Membership membership = new StaticMembership("harbor", SELF);
    private @Nullable Long storedTimeMs = NOW_MS - 40_000;
    private final Map<ProgressKey, Long> storedOverrides = new HashMap<>();
    private ProgressTracker tracker = new ProgressTracker("harbor", membership, this::getStoredTime);

    @Test
    void workerThatReportsNoFlowYetHasTheStoredLag() throws IOException {
        assignShards(SELF, SELF);

        assertThat(getStatus(List.of()).flows().get(0).lagMs()).isEqualTo(40_000);
    }

    @Test
    void shardThatNoWorkerReportsHasItsStoredLagAndAge() throws IOException {
        assignShards(SELF, OTHER);
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 10_000);

        SiteStatus status = getStatus(List.of(CURRENT_FLOW));
        assertThat(status.flows().get(0).lagMs()).isEqualTo(40_000);
        assertThat(status.flows().get(0).backlogRecords()).isNull();
        assertThat(status.checkpoints().get(0).ageMs()).isEqualTo(40_000);
    }

    @Test
    void flowOfAnEarlierAssignmentDoesNotEndTheStoredLag() throws IOException {
        assignShards(SELF, SELF);
        List<FlowStatus> flows = List.of(CURRENT_FLOW.withChangedCatchUp());
        tracker.adjustSample(createSample(flows), NOW_MS - 600);

        assertThat(getStatus(flows).flows().get(0).lagMs()).isEqualTo(40_000);
    }

    @Test
    void recordsBehindAnOpenTransactionStayMissingAfterATakeover() throws IOException {
        assignShards(SELF, SELF);
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 30_000);
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 20_000);

        SiteStatus.Flow flow =
                getStatus(List.of(CURRENT_FLOW.withLag(500, 900_000))).flows().get(0);
        assertThat(flow.lagMs()).isEqualTo(500);
        assertThat(flow.computeCompleteAgeMs())
                .as("age of the last sample without a hold")
                .isEqualTo(20_500);

        storedOverrides.putAll(tracker.getCompleteTimes());
        tracker = new ProgressTracker("harbor", membership, this::getStoredTime);
        assertThat(getStatus(List.of(CURRENT_FLOW.withChangedCatchUp()))
                        .flows()
                        .get(0)
                        .computeCompleteAgeMs())
                .isEqualTo(20_500);
    }

    @Test
    void lagIsUnknownUntilTheStoredTimesAreLoaded() throws IOException {
        storedTimeMs = null;
        assignShards(SELF, SELF);

        assertThat(getStatus(List.of(CURRENT_FLOW.withChangedCatchUp()))
                        .flows()
                        .get(0)
                        .lagMs())
                .isEqualTo(SiteStatus.Flow.UNKNOWN_LAG_MS);
    }

    @Test
    void ageIsUnknownWithoutAnAssignment() throws IOException {
        membership.getAssignments().set(Map.of());

        assertThat(getStatus(List.of()).checkpoints().get(0).hasKnownAge()).isFalse();
    }

    @Test
    void ageIsUnknownUntilTheFirstImportIfNoTimeIsStored() {
        storedTimeMs = Long.MAX_VALUE;
        assignShards(SELF, SELF);
        WorkerSample waiting = createSample(List.of())
                .withCheckpoints(List.of(new CheckpointStatus("north", 0, 0, 0, 0, 18_000, false)));

        for (int startCount = 0; startCount < 2; startCount++) {
            tracker = new ProgressTracker("harbor", membership, this::getStoredTime);
            assertThat(tracker.adjustSample(waiting, NOW_MS).checkpoints()).noneMatch(CheckpointStatus::hasKnownAge);
            storedOverrides.putAll(tracker.getCompleteTimes());
        }
        assertThat(tracker.adjustSample(createSample(List.of()), NOW_MS).checkpoints())
                .extracting(CheckpointStatus::ageMs)
                .containsExactly(300L);
    }

    @Test
    void workerWithoutPositionShardsReportsNoAgeOfItsOwn() throws IOException {
        assignShards(OTHER, OTHER);

        assertThat(tracker.adjustSample(createSample(List.of()), NOW_MS).checkpoints())
                .isEmpty();
        assertThat(getStatus(List.of()).checkpoints().get(0).ageMs()).isEqualTo(40_000);
    }

    @Test
    void ageContinuesAfterAPromptTakeover() throws IOException {
        storedTimeMs = NOW_MS - 4_500;
        assignShards(SELF, SELF);

        assertThat(getStatus(List.of(CURRENT_FLOW)).checkpoints().get(0).ageMs())
                .isEqualTo(4_500);
    }

    @Test
    void lagIsUnknownUntilANewCopyHasCaughtUpAlsoAfterATakeover() throws IOException {
        assignShards(SELF, SELF);
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 20_000);
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 10_000);
        List<FlowStatus> filling = List.of(new FlowStatus(
                "north", 4, 4, 0, 0, 0, 900, 0, 4_000, true, Long.MAX_VALUE, new CatchUpStatus(1, 0, 0)));

        SiteStatus.Flow flow = getStatus(filling).flows().get(0);
        assertThat(flow.hasKnownLag()).isFalse();
        assertThat(flow.backlogRecords()).isEqualTo(900);

        storedOverrides.putAll(tracker.getCompleteTimes());
        tracker = new ProgressTracker("harbor", membership, this::getStoredTime);
        assertThat(getStatus(List.of()).flows().get(0).hasKnownLag()).isFalse();
        tracker.adjustSample(createSample(filling), NOW_MS - 1_000);
        assertThat(getStatus(filling).flows().get(0).hasKnownLag()).isFalse();
        assertThat(getStatus(List.of(CURRENT_FLOW)).flows().get(0).lagMs()).isEqualTo(500);

        storedOverrides.putAll(tracker.getCompleteTimes());
        tracker = new ProgressTracker("harbor", membership, this::getStoredTime);
        assertThat(getStatus(filling).flows().get(0).hasKnownLag()).isTrue();
    }

    @Test
    void partitionsOfAWorkerWithAnEarlierAssignmentAreNotCountedTwice() {
        assignShards(SELF, SELF);
        WorkerSample resumed = tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS);
        Membership successor = new StaticMembership("harbor", OTHER);
        List<WorkerInfo> owners = List.of(OTHER, OTHER);
        successor
                .getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment(
                                "harbor", 2, List.of(OTHER), OTHER, owners, Map.of("north", owners), owners)));
        WorkerSample current = new ProgressTracker("harbor", successor, this::getStoredTime)
                .adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS);

        SiteStatus status = SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", true, true), new SiteStatus.Worker("b:1", false, true)),
                Stream.of(resumed, current)
                        .map(sample -> new WorkerReport(sample, sample, Map.of(), List.of(), Map.of()))
                        .toList());

        assertThat(status.flows().get(0).partitionCount()).isEqualTo(CURRENT_FLOW.partitionCount());
    }

    /** Both workers keep their shards, and only the second has received the new assignment. */
    @Test
    void partitionsOfAWorkerThatAwaitsItsAssignmentAreCounted() {
        assignShards(SELF, OTHER);
        List<WorkerInfo> owners = List.of(SELF, OTHER);
        FlowStatus flow = new FlowStatus(
                "north", 3, 3, 0, 0, 0, 0, 0, 500, false, Long.MAX_VALUE, Long.MAX_VALUE, CURRENT_FLOW.catchUp(), 6, 0);
        Membership other = new StaticMembership("harbor", OTHER);
        other.getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment("harbor", 2, owners, SELF, owners, Map.of("north", owners), owners)));

        SiteStatus status = SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", true, true), new SiteStatus.Worker("b:1", false, true)),
                Stream.of(tracker, new ProgressTracker("harbor", other, this::getStoredTime))
                        .map(each -> each.adjustSample(createSample(List.of(flow)), NOW_MS))
                        .map(sample -> new WorkerReport(sample, sample, Map.of(), List.of(), Map.of()))
                        .toList());

        assertThat(status.flows().get(0).partitionCount()).isEqualTo(6);
    }

    @Test
    void timeThatALeaderOfAnEarlierReleaseDoesNotStoreIsNoLag() {
        List<WorkerInfo> owners = List.of(SELF, SELF);
        membership
                .getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment(
                                "harbor", 1, List.of(SELF, OTHER), OTHER, owners, Map.of("north", owners), owners)));
        tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS - 10_000);

        SiteStatus status = SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", false, true), new SiteStatus.Worker("b:1", true, true)),
                Stream.of(
                                tracker.adjustSample(createSample(List.of(CURRENT_FLOW)), NOW_MS),
                                createSample(List.of(CURRENT_FLOW)))
                        .map(sample -> new WorkerReport(sample, sample, Map.of(), List.of(), Map.of()))
                        .toList());

        assertThat(status.flows().get(0).lagMs()).isEqualTo(CURRENT_FLOW.lagMs());
    }

    /** The previous release stored no time for the leader's shard, whose index is 2. */
    @Test
    void lagContinuesAfterAnUpgradeDuringAnOutage() throws IOException {
        storedOverrides.put(new ProgressKey(ProgressKey.Kind.RECORDS, "north", 2), Long.MAX_VALUE);
        assignShards(SELF, SELF);
        FlowStatus flow =
                new FlowStatus("north", 3, 0, 0, 0, 0, 0, 0, 500, true, Long.MAX_VALUE, new CatchUpStatus(3, 500, 0));

        long lagMs = getStatus(List.of(flow)).flows().get(0).lagMs();

        KnownBug.expectFailure(
                "lag-unknown-after-upgrade-in-outage",
                "but was: 9007199254740991L",
                () -> assertThat(lagMs).isEqualTo(40_000));
    }

    private @Nullable Long getStoredTime(ProgressKey key) {
        if (storedOverrides.containsKey(key)) {
            return storedOverrides.get(key);
        }
        return key.kind() == ProgressKey.Kind.FIRST_COPY && storedTimeMs != null
                ? Long.valueOf(Long.MAX_VALUE)
                : storedTimeMs;
    }

    private void assignShards(WorkerInfo first, WorkerInfo second) {
        List<WorkerInfo> owners = List.of(first, second);
        membership
                .getAssignments()
                .set(Map.of(
                        "harbor",
                        new SiteAssignment(
                                "harbor", 1, List.of(SELF, OTHER), first, owners, Map.of("north", owners), owners)));
    }

    private SiteStatus getStatus(List<FlowStatus> flows) throws IOException {
        WorkerSample sample =
                Json.decode(Json.encode(tracker.adjustSample(createSample(flows), NOW_MS)), WorkerSample.class);
        return SiteAggregator.aggregate(
                "harbor",
                List.of("north"),
                List.of(),
                List.of(new SiteStatus.Worker("a:1", true, true)),
                List.of(new WorkerReport(sample, sample, Map.of(), List.of(), Map.of())));
    }

    private static WorkerSample createSample(List<FlowStatus> flows) {
        return new WorkerSample(
                0, flows, List.of(new CheckpointStatus("north", 1, 0, 0, 0, 300, true)), List.of(), List.of());
    }
}
