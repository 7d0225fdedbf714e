package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.GroupStart;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.PartitionStart;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Finds a group's current positions. It reads the committed offsets with the client's principal, and then asks the workers
 * whether a checkpoint replaces them.
 */
final class StartResolver {
    static final long NO_POSITION = -1;

    /** The last version with one group, and the first that waits for transactions, in which translations are committed. */
    private static final int LOCAL_VERSION = 7;

    private static final int PROBE_VERSION = 6;
    private static final String PROBE_MEMBER_ID = "sitemirror-access-probe";

    /** Covers the time in which gateways learn of a switch, and the error of the clock that has decided it. */
    private static final long SWITCH_MARGIN_MS = 60_000;

    /**
     * Where a consumer of the group must start in one partition.
     *
     * @param position negative if the consumer's reset policy decides
     * @param localPosition that of {@code localOffset}, which is below {@code position} if the checkpoint is beyond the copy,
     *     and negative if the log is unreadable
     * @param localOffset the committed offset, or the translation that replaces it
     * @param committedOffset the offset that the broker holds
     */
    record Start(
            long position,
            long localPosition,
            long localOffset,
            long committedOffset,
            @Nullable String metadata,
            PartitionStart facts) {
        Start withPositions(long newPosition, long newLocalPosition) {
            return new Start(newPosition, newLocalPosition, localOffset, committedOffset, metadata, facts);
        }
    }

    /** The broker's answer, by local partition. */
    record Commits(Errors error, Map<TopicPartition, OffsetFetchResponsePartition> partitions, int throttleTimeMs) {}

    private final SessionContext context;

    StartResolver(SessionContext context) {
        this.context = context;
    }

    /** {@code ranElsewhere} tells whether this gateway has seen the group at another site. */
    GroupStartQuery.Builder createQuery(String groupId, boolean ranElsewhere) {
        GroupStartQuery.Builder query =
                GroupStartQuery.newBuilder().setGroup(groupId).setRanElsewhere(ranElsewhere);
        long decisionAgeMs = System.currentTimeMillis() - context.route().decisionTimeMs();
        return context.route().generation() == 1
                ? query
                : query.setSwitchAgeMs(Math.max(context.site().getAgeMs(), decisionAgeMs - SWITCH_MARGIN_MS));
    }

    /** Reads the group's offsets in the local {@code partitions}, or in all if that is null. */
    CompletableFuture<Commits> fetchCommits(
            String clientId, String groupId, @Nullable Collection<TopicPartition> partitions) {
        OffsetFetchRequestData request =
                new OffsetFetchRequestData().setGroupId(groupId).setTopics(null).setRequireStable(true);
        if (partitions != null) {
            ByTopic<String, Integer> indexes = new ByTopic<>();
            partitions.forEach(partition -> indexes.addPartition(partition.topic(), partition.partition()));
            request.setTopics(indexes.listTopics(
                    (name, items) -> new OffsetFetchRequestTopic().setName(name).setPartitionIndexes(items)));
        }
        return context.broker()
                .<OffsetFetchResponseData>sendRequest(request, LOCAL_VERSION, clientId)
                .thenApply(response -> {
                    Map<TopicPartition, OffsetFetchResponsePartition> commits = new LinkedHashMap<>();
                    response.topics()
                            .forEach(topic -> topic.partitions()
                                    .forEach(commit -> commits.put(
                                            new TopicPartition(topic.name(), commit.partitionIndex()), commit)));
                    return new Commits(Errors.forCode(response.errorCode()), commits, response.throttleTimeMs());
                });
    }

    /**
     * Returns the start in each of {@code logs}, which fails if it is not current. The results complete on any thread.
     *
     * @param query has all fields but the topics
     */
    Map<PartitionLog, CompletableFuture<Start>> resolveStarts(
            String clientId, GroupStartQuery.Builder query, Collection<PartitionLog> logs, Commits commits) {
        List<PartitionLog> orderedLogs = new ArrayList<>();
        logs.stream()
                .collect(Collectors.groupingBy(log -> log.getPartition().topic()))
                .forEach((name, topicLogs) -> {
                    GroupStartQuery.Topic.Builder topic =
                            query.addTopicsBuilder().setName(name);
                    topicLogs.forEach(
                            log -> topic.addPartitions(log.getPartition().partition()));
                    orderedLogs.addAll(topicLogs);
                });
        Map<PartitionLog, CompletableFuture<Start>> starts = new HashMap<>();
        if (logs.isEmpty()) {
            return starts;
        }
        query.setDescribesCheckpoints(logs.stream().anyMatch(log -> log.getLeaderId() < 0));
        var answer = checkSeedAccess(clientId, query, logs, commits)
                .thenCompose(maySeed -> context.site()
                        .workers()
                        .sendQuery(GatewayQuery.newBuilder().setGroup(query.setMaySeed(maySeed))))
                .thenCompose(result -> replaceLogEndResets(
                                clientId, query.getGroup(), orderedLogs, commits, result.getGroup())
                        .thenApply(current -> Map.entry(result.getGroup(), current)));
        for (int index = 0; index < orderedLogs.size(); index++) {
            int partitionIndex = index;
            PartitionLog log = orderedLogs.get(index);
            starts.put(
                    log,
                    answer.thenCompose(result -> resolveStart(
                            log,
                            requireNonNull(
                                    result.getValue().get(log.getPartition().topicPartition())),
                            result.getKey(),
                            result.getKey().getPartitions(partitionIndex))));
        }
        return starts;
    }

    /**
     * Returns the partitions of {@code commits}, in which a member's commit of -1 has the log end that the workers have recorded
     * for it. Only a listing of all offsets tells that commit from a deletion which they have yet to read.
     */
    private CompletableFuture<Map<TopicPartition, OffsetFetchResponsePartition>> replaceLogEndResets(
            String clientId, String groupId, List<PartitionLog> logs, Commits commits, GroupStart group) {
        Map<TopicPartition, Long> recordedOffsets = new HashMap<>();
        for (int index = 0; index < logs.size(); index++) {
            TopicPartition partition = logs.get(index).getPartition().topicPartition();
            PartitionStart facts = group.getPartitions(index);
            if (requireNonNull(commits.partitions().get(partition)).committedOffset() == NO_POSITION
                    && !facts.getExcluded()
                    && facts.getCommittedOffset() >= 0) {
                recordedOffsets.put(partition, facts.getCommittedOffset());
            }
        }
        if (recordedOffsets.isEmpty()) {
            return completedFuture(commits.partitions());
        }
        return context.awaitDelay(0)
                .thenCompose(unused -> fetchCommits(clientId, groupId, null))
                .thenApply(listing -> {
                    Map<TopicPartition, OffsetFetchResponsePartition> result = new HashMap<>(commits.partitions());
                    recordedOffsets.forEach((partition, offset) -> {
                        OffsetFetchResponsePartition stored =
                                listing.partitions().get(partition);
                        if (stored != null && stored.committedOffset() == NO_POSITION) {
                            result.put(
                                    partition, stored.setCommittedOffset(offset).setCommittedLeaderEpoch(-1));
                        }
                    });
                    return result;
                });
    }

    /**
     * Returns whether a consumer that continues from {@code position} passes records which the group may never have received,
     * because they are in a lost tail or a former topic that another site lacks.
     *
     * @param localOffset that of {@code position}
     */
    CompletableFuture<Boolean> passesUnreadSegment(PartitionLog log, Start start, long position, long localOffset) {
        return context.site()
                .lookup()
                .listSegmentEnds(log, start.localOffset(), localOffset)
                .thenApply(ends -> ends.stream()
                        .anyMatch(end -> end > start.localPosition()
                                && !(VirtualOffsets.isSameEpoch(end, start.position()) && end <= start.position())
                                && !VirtualOffsets.isSameEpoch(end, position)));
    }

    /** A broker authorizes a commit before its coordinator rejects the unknown member, so this one stores nothing. */
    private CompletableFuture<Boolean> checkSeedAccess(
            String clientId, GroupStartQuery.Builder query, Collection<PartitionLog> logs, Commits commits) {
        ByTopic<String, OffsetCommitRequestPartition> partitions = new ByTopic<>();
        logs.stream()
                .map(log -> log.getPartition().topicPartition())
                .filter(partition ->
                        requireNonNull(commits.partitions().get(partition)).committedOffset() == NO_POSITION)
                .forEach(partition -> partitions.addPartition(
                        partition.topic(),
                        new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partition())
                                .setCommittedOffset(NO_POSITION)));
        OffsetCommitRequestData probe = new OffsetCommitRequestData()
                .setGroupId(query.getGroup())
                .setMemberId(PROBE_MEMBER_ID)
                .setGenerationIdOrMemberEpoch(Integer.MAX_VALUE)
                .setTopics(partitions.listTopics((name, items) ->
                        new OffsetCommitRequestTopic().setName(name).setPartitions(items)));
        if (probe.topics().isEmpty() || (context.route().generation() == 1 && !query.getSeedsNewOrigins())) {
            return completedFuture(false);
        }
        return context.broker()
                .<OffsetCommitResponseData>sendRequest(probe, PROBE_VERSION, clientId)
                .thenApply(response -> response.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .noneMatch(result ->
                                Errors.forCode(result.errorCode()).exception() instanceof AuthorizationException));
    }

    private CompletableFuture<Start> resolveStart(
            PartitionLog log, OffsetFetchResponsePartition commit, GroupStart group, PartitionStart facts) {
        long committedOffset = commit.committedOffset();
        if (commit.errorCode() != Errors.NONE.code()) {
            return failedFuture(Errors.forCode(commit.errorCode()).exception());
        }
        if (committedOffset < NO_POSITION) {
            // A client's code for a reset
            return completedFuture(
                    new Start(committedOffset, NO_POSITION, 0, committedOffset, commit.metadata(), facts));
        }
        if (facts.getExcluded()) {
            return completedFuture(UnreadableStarts.createExcludedStart(log, commit, facts));
        }
        String pendingCause = findPendingCause(committedOffset, facts);
        if (log.getLeaderId() < 0 && (committedOffset >= 0 || pendingCause != null)) {
            return UnreadableStarts.resolveLeaderlessStart(
                    log, commit, facts, pendingCause == null, findClampedPosition(commit, facts));
        }
        if (pendingCause != null) {
            return failedFuture(new KafkaException("Its position is not current: " + pendingCause));
        }
        if (committedOffset < 0) {
            long position = mayHaveUnreadRecords(log, group, facts) ? VirtualOffsets.BEGINNING : NO_POSITION;
            return completedFuture(new Start(position, position, 0, committedOffset, commit.metadata(), facts));
        }
        boolean replaced = facts.hasTranslatedOffset() && facts.getTranslatedOffset() != committedOffset;
        long localOffset = replaced ? facts.getTranslatedOffset() : committedOffset;
        String metadata =
                ClampedCommit.selectClientMetadata(replaced ? facts.getTranslatedMetadata() : commit.metadata());
        return context.site()
                .lookup()
                .findCommittedPosition(log, localOffset, replaced ? -1 : commit.committedLeaderEpoch())
                .thenCompose(position -> unclampStart(
                        log,
                        new Start(position, position, localOffset, committedOffset, metadata, facts),
                        findClampedPosition(commit, facts)));
    }

    private static @Nullable String findPendingCause(long committedOffset, PartitionStart facts) {
        if (!facts.getPendingCause().isEmpty()) {
            return facts.getPendingCause();
        }
        return committedOffset != facts.getCommittedOffset()
                        && (!facts.getLocal() || facts.hasUnclamped() || committedOffset < 0)
                ? "the broker has offset " + committedOffset + ", and the workers have read "
                        + facts.getCommittedOffset()
                : null;
    }

    /** Returns the position that {@code commit} has stored beyond the copy, unless another site has rewound the group. */
    private long findClampedPosition(OffsetFetchResponsePartition commit, PartitionStart facts) {
        ClampedCommit clamped = ClampedCommit.parseMetadata(commit.metadata());
        return clamped != null
                        && clamped.site().equals(context.route().activeSite())
                        && clamped.offset() == commit.committedOffset()
                        && (!facts.hasTranslatedOffset() || facts.getTranslationAdvances())
                        && !facts.getBeforeGap()
                ? clamped.position()
                : NO_POSITION;
    }

    /** Returns whether a group without an offset in {@code log} has already started, so that its reset policy could skip records. */
    private boolean mayHaveUnreadRecords(PartitionLog log, GroupStart group, PartitionStart facts) {
        String localTopic = log.getPartition().topic();
        List<String> origins = context.getNamespace()
                .listLocalTopics(requireNonNull(context.getNamespace().toVirtualTopic(localTopic)));
        boolean isNewOrigin = !group.getCommittedTopicsList().contains(localTopic)
                && origins.stream().anyMatch(group.getCommittedTopicsList()::contains);
        return facts.getSeeded() || group.getRanElsewhere() || isNewOrigin;
    }

    /**
     * Returns {@code clamped} at its checkpoint or at {@code committedPosition}, unless this copy may get or hold records before
     * that which the group has not read.
     */
    private CompletableFuture<Start> unclampStart(PartitionLog log, Start clamped, long committedPosition) {
        long checkpointPosition = clamped.facts().hasUnclamped()
                ? log.findPosition(
                        clamped.localOffset(),
                        HistoryCodec.decodePosition(clamped.facts().getUnclamped()))
                : NO_POSITION;
        long position = Math.max(checkpointPosition, committedPosition);
        if (position <= clamped.position()
                || VirtualOffsets.getIncarnation(position)
                        != Math.max(0, VirtualOffsets.getIncarnation(clamped.position()))) {
            return completedFuture(clamped);
        }
        Start unclamped = clamped.withPositions(position, clamped.localPosition());
        return VirtualOffsets.isSameEpoch(position, clamped.position())
                ? completedFuture(unclamped)
                : context.site()
                        .lookup()
                        .findLocalPosition(log, position)
                        .thenCompose(local -> passesUnreadSegment(log, clamped, position, local.offset()))
                        .thenApply(passes -> passes ? clamped : unclamped);
    }
}
