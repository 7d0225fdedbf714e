package io.sitemirror.worker.progress;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.Readiness;
import io.sitemirror.worker.status.SiteAggregator;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.StoredAges;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.testing.StaticMembership;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** The status of Harbor while North exports eight partitions of {@code orders}, and the sink reports no lag. */
class MissingCopyStatusTest {
    private static final OriginTopic ORDERS =
            new OriginTopic("north", "orders", new Uuid(1, 1), 8, Map.of("retention.ms", "100000"));
    private static final FlowStatus CURRENT_FLOW =
            new FlowStatus("north", 0, 0, 0, 0, 0, 0, 0, 0, false, Long.MAX_VALUE, new CatchUpStatus(0, 60_000, 0));
    private static final WorkerInfo SHARD_OWNER = new WorkerInfo(new HostPort("127.0.0.1", 13), 0);

    private final ObservableValue<MirrorConfig> config = new ObservableValue<>(TestConfigs.createThreeSites(""));
    private final ObservableValue<TopicCatalog> catalog =
            new ObservableValue<>(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
    private final Map<ProgressKey, Long> storedTimes = new HashMap<>();
    private final Map<String, SiteExports> exports =
            new HashMap<>(Map.of("north", new SiteExports(Map.of("orders", ORDERS), Set.of(), false)));
    private final Map<String, SiteExports> relayedExports = new HashMap<>();
    private FlowStatus leaderFlow = CURRENT_FLOW;
    private int connectionCount = 1;
    private long nowMs;

    @Test
    void topicWithoutACopyLagsUntilItHasOne() {
        Leader leader = new Leader(1);

        SiteStatus status = leader.getStatusAfter(20_000);
        assertThat(leader.createSample().flows().get(0).lagMs()).isEqualTo(20_000);
        assertThat(status.flows().get(0).lagMs()).isGreaterThanOrEqualTo(20_000);
        assertThat(status.flows().get(0).backlogRecords()).isNull();
        assertThat(leader.createSample().flows().get(0).retentionMarginMs()).isEqualTo(80_000);
        assertThat(new Readiness(status, List.of(), Set.of()).getFailures())
                .containsExactly("8 of 8 partitions from north are behind.");

        createCopy(8);
        assertThat(new Readiness(leader.getStatusAfter(100), List.of(), Set.of()).getFailures())
                .as("failures before a sink has reported the copy")
                .isNotEmpty();

        leaderFlow = new FlowStatus("north", 8, 8, 0, 0, 0, 0, 0, 0, false, Long.MAX_VALUE, CURRENT_FLOW.catchUp());
        status = leader.getStatusAfter(5_000);
        assertThat(status.flows().get(0).lagMs()).isZero();
        assertThat(new Readiness(status, List.of(), Set.of()).getFailures()).isEmpty();
    }

    @Test
    void partitionsThatCannotBeAddedLag() {
        createCopy(5);

        assertThat(new Leader(1).getStatusAfter(20_000).flows().get(0).catchUp().laggingPartitionCount())
                .isEqualTo(3);
    }

    @Test
    void partitionsThatTheirOriginFailsToExportLag() {
        createCopy(8);
        List<OriginTopic> unexportedTopics = List.of(
                new OriginTopic("north", "orders", ORDERS.topicId(), 10, Map.of()),
                new OriginTopic("north", "payments", new Uuid(3, 3), 1, Map.of()));
        exports.put(
                "north",
                new SiteExports(
                        Map.of("orders", ORDERS),
                        Set.of(),
                        false,
                        false,
                        Map.of(),
                        "",
                        false,
                        Set.of(),
                        List.of(),
                        unexportedTopics,
                        AclPolicy.UNKNOWN));

        SiteStatus.Flow flow = new Leader(1).getStatusAfter(20_000).flows().get(0);

        assertThat(flow.catchUp().laggingPartitionCount()).isEqualTo(3);
        assertThat(flow.lagMs()).isGreaterThanOrEqualTo(20_000);
    }

    @Test
    void topicThatThisSiteExcludesDoesNotLag() {
        config.set(TestConfigs.createThreeSites("topics: {exclude: [orders]}"));

        assertThat(new Leader(1).getStatusAfter(20_000).flows().get(0).lagMs()).isZero();
    }

    @Test
    void nextLeaderContinuesTheLag() {
        new Leader(1).getStatusAfter(20_000);

        assertThat(new Leader(2).getStatusAfter(10_000).flows().get(0).lagMs()).isEqualTo(30_000);
    }

    @Test
    void unreachableOriginWithoutTopicsLagsUnlessItHasNoFlow() {
        exports.put("north", SiteExports.EMPTY);
        Leader leader = new Leader(1);
        connectionCount = 0;
        assertThat(leader.getStatusAfter(20_000).flows().get(0).lagMs()).isEqualTo(20_000);

        config.set(TestConfigs.createThreeSites("flows: [{from: harbor, to: north}]"));
        assertThat(leader.getStatusAfter(1_000).flows().get(0).lagMs()).isZero();
    }

    @Test
    void listOfAPeerIsAsRecentAsTheRecordsThatCrossIt() {
        createCopy(8);
        leaderFlow = new FlowStatus(
                "north", 8, 8, 0, 0, 0, 0, 0, 300, false, Long.MAX_VALUE, new CatchUpStatus(0, 60_000, 0));
        Leader leader = new Leader(1);
        connectionCount = 0;
        nowMs += 20_000;
        assertThat(leader.createSample().flows().get(0).lagMs()).isEqualTo(20_000);

        relayedExports.putAll(exports);
        assertThat(leader.createSample().flows().get(0).lagMs()).isEqualTo(300);

        OriginTopic added = new OriginTopic("north", "added", new Uuid(3, 3), 1, Map.of());
        relayedExports.put("north", new SiteExports(Map.of("orders", ORDERS, "added", added), Set.of(), false));
        leader.createSample();
        nowMs += 20_000;
        assertThat(leader.createSample().flows().get(0).lagMs()).isEqualTo(20_300);
    }

    private void createCopy(int partitionCount) {
        RemoteTopic copy = new RemoteTopic(ORDERS, "north.orders", new Uuid(2, 2), partitionCount, 1_000, true);
        catalog.set(new TopicCatalog(true, Map.of(), Map.of(copy.name(), copy), Map.of()));
    }

    /** A leader that owns no shard. */
    private final class Leader {
        private final MissingCopyTracker missingCopies;
        private final ProgressTracker progress;

        Leader(long incarnation) {
            WorkerInfo self = new WorkerInfo(SHARD_OWNER.address(), incarnation);
            Membership membership = new StaticMembership("harbor", self);
            List<WorkerInfo> workers = List.of(self, SHARD_OWNER);
            List<WorkerInfo> owners = List.of(SHARD_OWNER);
            membership
                    .getAssignments()
                    .set(Map.of(
                            "harbor",
                            new SiteAssignment("harbor", 1, workers, self, owners, Map.of("north", owners), owners)));
            missingCopies =
                    new MissingCopyTracker("harbor", membership, config, catalog, () -> exports, () -> relayedExports);
            progress = new ProgressTracker(
                    "harbor",
                    membership,
                    key -> storedTimes.getOrDefault(
                            key, key.kind() == ProgressKey.Kind.FIRST_COPY ? Long.MAX_VALUE : nowMs));
            createSample();
        }

        SiteStatus getStatusAfter(long elapsedMs) {
            nowMs += elapsedMs;
            WorkerSample sample = createSample();
            WorkerSample ownerSample = new WorkerSample(
                    nowMs,
                    List.of(CURRENT_FLOW),
                    List.of(new CheckpointStatus("north", 1, 0, 0, 0, 300, true)),
                    List.of(),
                    List.of(),
                    new StoredAges(Map.of(), Map.of()));
            return SiteAggregator.aggregate(
                    "harbor",
                    List.of("north"),
                    List.of(),
                    List.of(new SiteStatus.Worker("a:1", true, true), new SiteStatus.Worker("b:1", false, true)),
                    Stream.of(sample, ownerSample)
                            .map(current -> new WorkerReport(current, current, Map.of(), List.of(), Map.of()))
                            .toList());
        }

        WorkerSample createSample() {
            WorkerSample sample = progress.adjustSample(
                    missingCopies.adjustSample(new WorkerSample(
                            nowMs,
                            List.of(leaderFlow),
                            List.of(new CheckpointStatus("north", 1, 0, 0, 0, 300, true)),
                            List.of(new PeerTraffic("north", "topics", connectionCount, 0, 0)),
                            List.of())),
                    nowMs);
            storedTimes.putAll(progress.getCompleteTimes());
            return sample;
        }
    }
}
