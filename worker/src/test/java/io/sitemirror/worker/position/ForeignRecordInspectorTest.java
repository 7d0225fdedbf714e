package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/** A group has stopped at East, in its copy of North's topic, and moves to North. */
class ForeignRecordInspectorTest {
    private static final String COPY = "north.orders";

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler, new Random(1));
    private final Uuid topicId = cluster.createTopic(COPY, 1);
    private final SimulatedLog log = cluster.getLog(new TopicPartition(COPY, 0));
    private final ProblemRegistry problems = new ProblemRegistry();
    private final GroupSummary.Builder group =
            GroupSummary.newBuilder().setSite("east").setGroup("billing").putMirroredTopics("orders", 1);

    private OffsetMap storedMap;

    @Test
    void findsRecordsAtTheEndOfACopyBeforeItsSinkDoes() {
        appendCopiedRecords(20);
        assertThat(inspectGroup(10).getUnreadForeignTopicsList()).isEmpty();

        ProducerIdentity application = new ProducerIdentity("application", 7, (short) 0);
        log.appendTransactionalRecords(application, List.of(new LogRecord(0, 1, null, null, new Header[0])));
        log.appendMarker(application, true);

        assertThat(inspectGroup(20).getUnreadForeignTopicsList()).containsExactly(COPY);
        assertThat(inspectGroup(21).getUnreadForeignTopicsList()).isEmpty();
    }

    @Test
    void incidentCountsForAGroupThatRanHereUntilItIsAcknowledged() {
        appendCopiedRecords(50);
        problems.reportForeignRecord(new TopicIdPartition(topicId, 0, COPY), 20);

        PositionsResponse response = PositionsResponse.newBuilder()
                .addAllSites(List.of("east", "north"))
                .addAllCompleteSites(List.of("east", "north"))
                .addGroups(inspectGroup(20).toBuilder().setUnchangedMs(60_000))
                .addGroups(GroupSummary.newBuilder()
                        .setSite("north")
                        .setGroup("billing")
                        .putPositionCounts("EXACT", 1)
                        .putAgeMs("east", 0))
                .build();
        assertThat(new FailoverRun("north", MoveRequest.createPreview("billing"))
                        .applyResponse(response, 0, Long.MAX_VALUE)
                        .groups())
                .singleElement()
                .returns(FailoverReport.State.WOULD_SKIP, FailoverReport.Group::state)
                .returns(null, FailoverReport.Group::skippedRecordCount);

        group.setWithoutLocalClients(true);
        assertThat(inspectGroup(20).getUnreadForeignTopicsList()).isEmpty();

        group.setWithoutLocalClients(false);
        problems.getIncidents()
                .listOpenIncidents()
                .forEach(incident -> problems.getIncidents().applyAcknowledgement(incident.toKey(), incident.id()));
        assertThat(inspectGroup(20).getUnreadForeignTopicsList()).isEmpty();
    }

    @Test
    void findsRecordsForEveryGroupOfALargeMove() {
        appendCopiedRecords(20);
        storeMap();
        log.appendRecords(List.of(new LogRecord(0, 1, null, null, new Header[0])));

        assertThat(inspectGroups(200, 20))
                .allSatisfy(result ->
                        assertThat(result.getUnreadForeignTopicsList()).containsExactly(COPY));
    }

    @Test
    void forwardedHeaderIsPendingUntilTheSinkHasPassedIt() {
        appendCopiedRecords(20);
        storeMap();
        assertThat(inspectGroup(10).getLookupPending()).isFalse();

        appendCopiedRecords(1);
        assertThat(inspectGroup(10).getLookupPending()).isTrue();

        storeMap();
        assertThat(inspectGroup(10).getLookupPending()).isFalse();
    }

    /** The sinks pass each record but the last partition's, whose incident is therefore the only one that the probe adds. */
    @Test
    void largeProbeReadsOnlyTheCopiesWhoseMapsStayBehind() {
        Uuid wideTopicId = cluster.createTopic("north.wide", 101);
        Map<TopicIdPartition, Long> startOffsets = new HashMap<>();
        for (int index = 0; index < 101; index++) {
            TopicIdPartition partition = new TopicIdPartition(wideTopicId, index, "north.wide");
            cluster.getLog(partition.topicPartition())
                    .appendRecords(List.of(new LogRecord(0, 1, null, null, new Header[0])));
            startOffsets.put(partition, 0L);
        }
        appendCopiedRecords(1);
        scheduler.schedule(Duration.ofMillis(400), this::storeMap);
        List<Integer> reportedIndexes = new ArrayList<>();

        CompletableFuture<Set<TopicIdPartition>> undecided = CopyTailProbe.findForeignRecords(
                scheduler,
                cluster.createLogReader(scheduler),
                partition -> partition.partition() < 100 ? storedMap : null,
                startOffsets,
                (partition, offset) -> reportedIndexes.add(partition.partition()));
        scheduler.advanceTime(Duration.ofSeconds(3));

        assertThat(undecided).isCompletedWithValue(Set.of());
        assertThat(reportedIndexes).containsExactly(100);
    }

    @Test
    void unreadableCopyIsPending() {
        appendCopiedRecords(1);
        log.setHealth(SimulatedLog.Health.LEADERLESS);

        assertThat(inspectGroup(0).getLookupPending()).isTrue();
    }

    private void appendCopiedRecords(int count) {
        for (int offset = 0; offset < count; offset++) {
            Header header =
                    ProduceBatch.createHeader(OriginHeader.KEY, new OriginHeader(Uuid.ONE_UUID, 0, offset).encode());
            log.appendRecords(List.of(new LogRecord(0, 1, null, null, new Header[] {header})));
        }
    }

    private void storeMap() {
        OffsetMapBuilder builder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
        builder.startSegment(new OriginPosition(Uuid.ONE_UUID, 0, 0));
        builder.advanceCopyEnd(log.getEndOffset(), 0);
        storedMap = builder.build(0, 0, 0);
    }

    private GroupSummary inspectGroup(long committedOffset) {
        return inspectGroups(1, committedOffset).get(0);
    }

    private List<GroupSummary> inspectGroups(int groupCount, long committedOffset) {
        PositionsResponse.Builder response = PositionsResponse.newBuilder().addGroups(group);
        for (int index = 1; index < groupCount; index++) {
            response.addGroups(group.clone().setGroup("group-" + index));
        }
        RemoteTopic copy = new RemoteTopic(
                new OriginTopic("north", "orders", Uuid.ONE_UUID, 1, Map.of()), COPY, topicId, 1, 1 << 20, true);
        CompletableFuture<PositionsResponse> result = new ForeignRecordInspector(
                        scheduler,
                        cluster.createLogReader(scheduler),
                        partition -> storedMap,
                        problems,
                        new TopicCatalog(true, Map.of(), Map.of(COPY, copy), Map.of()),
                        "north")
                .inspectGroups(
                        response.build(),
                        name -> List.of(GroupSummary.Position.newBuilder()
                                .setTopic(COPY)
                                .setCommittedOffset(committedOffset)
                                .build()));
        scheduler.advanceTime(Duration.ofSeconds(3));
        assertThat(result).isDone();
        return result.join().getGroupsList();
    }
}
