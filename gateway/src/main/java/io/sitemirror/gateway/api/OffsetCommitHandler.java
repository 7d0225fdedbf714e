package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.api.CommitCheck.Action;
import io.sitemirror.gateway.api.CommitCheck.Decision;
import io.sitemirror.gateway.api.LookupFailures.BeyondOriginException;
import io.sitemirror.gateway.log.AmbiguousPositionException;
import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.site.ClientPositions;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.worker.proto.GroupStartQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Stores commits as ordinary local offsets, so workers, lag monitors and direct consumers read them unchanged. A position
 * beyond a copy is stored as the copy's end, with a {@link ClampedCommit}.
 */
final class OffsetCommitHandler {
    private static final int RETRY_DELAY_MS = 100;
    private static final int MAX_WAIT_MS = 1_000;

    /** The commit in one partition that the site has. */
    private static final class PartitionCommit {
        final TopicPartition virtual;
        final PartitionLog log;
        final OffsetCommitRequestPartition request;
        final OffsetCommitResponsePartition result;
        final CompletableFuture<LocalPosition> lookup;

        SessionPositions.@Nullable Entry previous;

        /** Null while the decision needs the group's current position. */
        @Nullable
        CompletableFuture<Decision> pendingDecision;

        @Nullable
        Decision decision;

        PartitionCommit(
                TopicPartition virtual,
                PartitionLog log,
                OffsetCommitRequestPartition request,
                OffsetCommitResponsePartition result,
                CompletableFuture<LocalPosition> lookup) {
            this.virtual = virtual;
            this.log = log;
            this.request = request;
            this.result = result;
            this.lookup = lookup;
        }

        boolean hasMetadata() {
            return request.committedMetadata() != null
                    && !request.committedMetadata().isEmpty();
        }
    }

    private final SessionContext context;
    private final TopicAccess access;
    private final SessionPositions positions;
    private final Handover handover;
    private final StartResolver resolver;
    private final CommitCheck check;
    private final CommitSender sender;

    OffsetCommitHandler(
            SessionContext context,
            MetadataHandler metadata,
            TopicAccess access,
            SessionPositions positions,
            Handover handover) {
        this.context = context;
        this.access = access;
        this.positions = positions;
        this.handover = handover;
        resolver = new StartResolver(context);
        check = new CommitCheck(context, resolver);
        sender = new CommitSender(context, metadata);
    }

    CompletableFuture<OffsetCommitResponseData> commitOffsets(Request request, OffsetCommitRequestData body) {
        return access.checkTopics(request, body.topics(), OffsetCommitRequestTopic::name)
                .thenCompose(errors -> new Commit(request, body).start(errors));
    }

    /** The state of one request. A partition keeps a retriable error unless a step replaces it. */
    private final class Commit {
        private final OffsetCommitResponseData response = new OffsetCommitResponseData();
        private final Map<TopicIdPartition, PartitionCommit> commits = new LinkedHashMap<>();
        private final long deadlineMs = context.site().getAgeMs() + MAX_WAIT_MS;
        private final Request request;
        private final OffsetCommitRequestData body;
        private final @Nullable String formerSite;

        Commit(Request request, OffsetCommitRequestData body) {
            this.request = request;
            this.body = body;
            formerSite = handover.findFormerSite(body.groupId(), body.memberId());
        }

        CompletableFuture<OffsetCommitResponseData> start(Map<String, Errors> topicErrors) {
            for (OffsetCommitRequestTopic topic : body.topics()) {
                OffsetCommitResponseTopic topicResult = new OffsetCommitResponseTopic().setName(topic.name());
                response.topics().add(topicResult);
                for (OffsetCommitRequestPartition partition : topic.partitions()) {
                    OffsetCommitResponsePartition result =
                            new OffsetCommitResponsePartition().setPartitionIndex(partition.partitionIndex());
                    topicResult.partitions().add(result);
                    Errors error = addPartition(topic.name(), partition, result, topicErrors.get(topic.name()));
                    result.setErrorCode(error.code());
                }
            }
            return context.awaitAll(commits.values().stream()
                            .map(commit -> commit.lookup)
                            .toList())
                    .thenCompose(unused -> checkCommits(decideKnownCommits()))
                    .thenCompose(unused -> context.awaitAll(commits.values().stream()
                            .map(commit -> commit.pendingDecision)
                            .filter(Objects::nonNull)
                            .toList()))
                    .thenCompose(unused -> storeCommits())
                    .thenApply(unused -> response);
        }

        private Errors addPartition(
                String topic,
                OffsetCommitRequestPartition partition,
                OffsetCommitResponsePartition result,
                @Nullable Errors topicError) {
            TopicPartition virtual = new TopicPartition(topic, partition.partitionIndex());
            PartitionLog log = context.getPartitions().findLog(topic, partition.partitionIndex());
            long position = partition.committedOffset();
            if (topicError != null) {
                return topicError == Errors.LEADER_NOT_AVAILABLE ? Errors.COORDINATOR_LOAD_IN_PROGRESS : topicError;
            }
            if (log == null) {
                return checkPlaceholder(virtual, position);
            }
            if (commits.containsKey(log.getPartition())) {
                return Errors.INVALID_REQUEST;
            }
            // A negative offset is a client's code for a reset.
            CompletableFuture<LocalPosition> lookup = position < 0
                    ? completedFuture(new LocalPosition(LocalPosition.Kind.WITHIN, position, -1, position))
                    : LookupFailures.findClientPosition(context, log, position);
            commits.put(log.getPartition(), new PartitionCommit(virtual, log, partition, result, lookup));
            return Errors.COORDINATOR_LOAD_IN_PROGRESS;
        }

        /** No offset can be stored there. Dropping an advance costs repeats, but dropping a rewind would skip its replay. */
        private Errors checkPlaceholder(TopicPartition partition, long position) {
            SessionPositions.Entry previous = positions.findEntry(body.groupId(), partition);
            if (previous != null
                    ? position >= previous.position()
                    : position <= VirtualOffsets.BEGINNING || isMember()) {
                return Errors.NONE;
            }
            context.getPartitions().refreshMetadata();
            reportFailure(
                    partition, new KafkaException("Site " + context.route().activeSite() + " lacks the partition"));
            return Errors.UNKNOWN_TOPIC_OR_PARTITION;
        }

        /** Returns the commits whose decision needs the group's current position. */
        private List<PartitionCommit> decideKnownCommits() {
            List<PartitionCommit> unchecked = new ArrayList<>();
            for (PartitionCommit commit : commits.values()) {
                LocalPosition local = LookupFailures.getResult(context, commit.log, commit.lookup);
                long position = commit.request.committedOffset();
                SessionPositions.Entry previous = positions.findEntry(body.groupId(), commit.virtual);
                commit.previous = previous;
                if (local == null
                        && commit.log.getLeaderId() < 0
                        && previous != null
                        && position == previous.position()) {
                    commit.pendingDecision = completedFuture(CommitCheck.DEFERRED);
                } else if (position < CommitCheck.LOG_END) {
                    commit.pendingDecision = completedFuture(new Decision(Action.STORE, position, -1, false, true));
                } else if (local != null
                        && position >= 0
                        && formerSite == null
                        && previous != null
                        && (isMember() || !previous.queried())
                        && !mayHavePrefetched(commit, previous.position())
                        && (previous.confirmed() || CommitCheck.isUndecidable(position, local))) {
                    commit.pendingDecision = check.decideSuccessor(commit.log, position, local, previous);
                } else if (!(LookupFailures.findFailure(commit.lookup) instanceof BeyondOriginException)) {
                    unchecked.add(commit);
                }
            }
            return unchecked;
        }

        private CompletableFuture<Void> checkCommits(List<PartitionCommit> unchecked) {
            if (unchecked.isEmpty()) {
                return completedFuture(null);
            }
            List<TopicPartition> partitions = unchecked.stream()
                    .map(commit -> commit.log.getPartition().topicPartition())
                    .toList();
            return resolver.fetchCommits(request.header().clientId(), body.groupId(), partitions)
                    .thenCompose(stored -> {
                        if (stored.error() != Errors.NONE) {
                            unchecked.forEach(commit ->
                                    commit.result.setErrorCode(stored.error().code()));
                            return completedFuture(null);
                        }
                        // A rewind that arrives later supersedes these commits, so the workers need not wait for other
                        // sites.
                        GroupStartQuery.Builder query = resolver.createQuery(
                                        body.groupId(), handover.hasRunElsewhere(body.groupId()))
                                .setMaxAgeMs(Long.MAX_VALUE)
                                .setFormerSite(Objects.requireNonNullElse(formerSite, ""));
                        var starts = resolver.resolveStarts(
                                request.header().clientId(),
                                query,
                                unchecked.stream().map(commit -> commit.log).toList(),
                                stored);
                        List<CompletableFuture<Decision>> decisions = unchecked.stream()
                                .map(commit -> requireNonNull(starts.get(commit.log))
                                        .thenCompose(start -> decideCommit(commit, start, stored)))
                                .toList();
                        return context.awaitAll(decisions).thenCompose(unused -> applyDecisions(unchecked, decisions));
                    });
        }

        /** Runs on any thread. */
        private CompletableFuture<Decision> decideCommit(
                PartitionCommit commit, StartResolver.Start start, StartResolver.Commits stored) {
            String clientId = request.header().clientId();
            long position = commit.request.committedOffset();
            SessionPositions.Entry previous = commit.previous;
            CommitCheck.Committer committer = new CommitCheck.Committer(
                    clientId,
                    isMember(),
                    context.site().members().isHighestCommit(body.groupId(), commit.virtual, position),
                    formerSite != null
                            || mayHavePrefetched(
                                    commit,
                                    previous == null || previous.queried() ? start.position() : previous.position()));
            Throwable failure = LookupFailures.findFailure(commit.lookup);
            if (failure instanceof AmbiguousPositionException) {
                return completedFuture(check.returnToStart(committer, commit.log, position, start));
            }
            if ((previous == null || previous.queried())
                    && !isMember()
                    && !start.facts().getLocal()
                    && commit.log.isCopy()) {
                context.site()
                        .movedConsumers()
                        .recordMove(
                                body.groupId(),
                                commit.log.getPartition().topicPartition(),
                                commit.log.getProvenance().getLatestEpochStart(),
                                previous != null);
            }
            if (failure != null || UnreadableStarts.isUnreadable(commit.log, start.facts())) {
                int storedEpoch = requireNonNull(stored.partitions()
                                .get(commit.log.getPartition().topicPartition()))
                        .committedLeaderEpoch();
                return UnreadableCommits.decideCommit(
                        committer, commit.log, position, start, storedEpoch, commit.hasMetadata());
            }
            if (position == CommitCheck.LOG_END) {
                return check.decideReset(clientId, commit.log, start);
            }
            return check.decideFirst(committer, commit.log, position, commit.lookup.join(), start);
        }

        private boolean mayHavePrefetched(PartitionCommit commit, long previousPosition) {
            TopicPartition partition = commit.log.getPartition().topicPartition();
            long position = commit.request.committedOffset();
            return !isMember()
                    && context.site()
                            .movedConsumers()
                            .mayHavePrefetched(
                                    body.groupId(),
                                    partition,
                                    previousPosition,
                                    position,
                                    () -> context.site()
                                                    .clientPositions()
                                                    .findStart(request.header().clientId(), partition, position)
                                            != ClientPositions.UNKNOWN_START);
        }

        private CompletableFuture<Void> applyDecisions(
                List<PartitionCommit> checked, List<CompletableFuture<Decision>> decisions) {
            boolean retries = context.site().getAgeMs() < deadlineMs;
            List<PartitionCommit> failed = new ArrayList<>();
            for (int index = 0; index < checked.size(); index++) {
                PartitionCommit commit = checked.get(index);
                if (retries && decisions.get(index).isCompletedExceptionally()) {
                    failed.add(commit);
                } else {
                    commit.pendingDecision = decisions.get(index);
                }
            }
            return failed.isEmpty()
                    ? completedFuture(null)
                    : context.awaitDelay(RETRY_DELAY_MS).thenCompose(elapsed -> checkCommits(failed));
        }

        private CompletableFuture<Void> storeCommits() {
            List<PartitionCommit> stored = new ArrayList<>();
            for (PartitionCommit commit : commits.values()) {
                Decision decision = commit.pendingDecision == null
                        ? null
                        : LookupFailures.getResult(context, describePosition(commit.virtual), commit.pendingDecision);
                if (decision == null || !commit.log.isValid()) {
                    continue;
                }
                commit.decision = decision;
                switch (decision.action()) {
                    case RETRY -> {}
                    case STORE, CLAMP -> stored.add(commit);
                    case DEFER -> commit.result.setErrorCode(Errors.NONE.code());
                    case REWIND -> {
                        commit.result.setErrorCode(Errors.NONE.code());
                        reportUnreadRecords(commit, "Its consumer is returned to them");
                    }
                    case REFUSE -> {
                        commit.result.setErrorCode(Errors.UNKNOWN_MEMBER_ID.code());
                        reportUnreadRecords(
                                commit,
                                "A member rejoins. An assign() consumer must fetch and commit through the same gateway");
                    }
                }
            }
            return sendCommits(body, stored).thenCompose(unused -> {
                // The coordinator accepts a commit without a member only while the group has none.
                List<PartitionCommit> handedOver = stored.stream()
                        .filter(commit -> formerSite != null
                                && Handover.isUnknownMember(commit.result.errorCode())
                                && requireNonNull(commit.decision).advances())
                        .toList();
                return sendCommits(new OffsetCommitRequestData().setGroupId(body.groupId()), handedOver);
            });
        }

        private CompletableFuture<Void> sendCommits(OffsetCommitRequestData header, List<PartitionCommit> sent) {
            Map<TopicIdPartition, OffsetCommitRequestPartition> offsets = new LinkedHashMap<>();
            for (PartitionCommit commit : sent) {
                Decision decision = requireNonNull(commit.decision);
                offsets.put(
                        commit.log.getPartition(),
                        new OffsetCommitRequestPartition()
                                .setPartitionIndex(commit.log.getPartition().partition())
                                .setCommittedOffset(decision.offset())
                                .setCommittedLeaderEpoch(decision.leaderEpoch())
                                .setCommittedMetadata(selectMetadata(commit, decision)));
            }
            return sender.sendCommit(request, header, offsets).thenAccept(result -> {
                response.setThrottleTimeMs(Math.max(response.throttleTimeMs(), result.throttleTimeMs()));
                result.errors().forEach((partition, error) -> {
                    PartitionCommit commit = requireNonNull(commits.get(partition));
                    Decision decision = requireNonNull(commit.decision);
                    commit.result.setErrorCode(error.code());
                    handover.recordError(body.groupId(), error.code());
                    if (error == Errors.NONE) {
                        if (!isMember() && commit.log.isCopy()) {
                            context.site()
                                    .members()
                                    .recordCommit(body.groupId(), commit.virtual, commit.request.committedOffset());
                        }
                        positions.putEntry(
                                body.groupId(),
                                commit.virtual,
                                new SessionPositions.Entry(
                                        commit.request.committedOffset(),
                                        decision.offset(),
                                        decision.confirmed(),
                                        /* queried= */ false));
                    }
                });
            });
        }

        private @Nullable String selectMetadata(PartitionCommit commit, Decision decision) {
            boolean beyond = !commit.lookup.isCompletedExceptionally()
                    && commit.lookup.join().kind() == LocalPosition.Kind.BEYOND;
            return (beyond || decision.action() == Action.CLAMP) && !commit.hasMetadata()
                    ? new ClampedCommit(
                                    context.route().activeSite(), decision.offset(), commit.request.committedOffset())
                            .toMetadata()
                    : commit.request.committedMetadata();
        }

        private void reportUnreadRecords(PartitionCommit commit, String consequence) {
            reportFailure(
                    commit.virtual,
                    new KafkaException("Its commit may pass unread records of " + commit.log + ". " + consequence));
        }

        private boolean isMember() {
            return body.generationIdOrMemberEpoch() >= 0;
        }

        private String describePosition(TopicPartition partition) {
            return partition + " of group '" + body.groupId() + "'";
        }

        private void reportFailure(TopicPartition partition, KafkaException cause) {
            LookupFailures.reportFailure(context, describePosition(partition), cause);
        }
    }
}
