package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.worker.proto.GroupStartQuery;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Serves OffsetFetch only from current positions. While one is not, it asks again, and then lets the client retry. */
final class OffsetFetchHandler {
    private static final int RETRY_DELAY_MS = 200;
    private static final int MAX_WAIT_MS = 3_000;

    private final SessionContext context;
    private final TopicAccess access;
    private final StartResolver resolver;
    private final SessionPositions positions;
    private final Handover handover;
    private final ClientSoftware software;

    OffsetFetchHandler(
            SessionContext context,
            TopicAccess access,
            SessionPositions positions,
            Handover handover,
            ClientSoftware software) {
        this.software = software;
        this.context = context;
        this.access = access;
        this.positions = positions;
        this.handover = handover;
        resolver = new StartResolver(context);
    }

    CompletableFuture<OffsetFetchResponseData> fetchOffsets(Request request, OffsetFetchRequestData body) {
        List<OffsetFetchRequestTopic> topics = Objects.requireNonNullElse(body.topics(), List.of());
        return access.checkTopics(request, topics, OffsetFetchRequestTopic::name)
                .thenCompose(errors -> new Query(request, body, errors).startAttempt());
    }

    /** The state of one request. Its partitions are virtual. */
    private final class Query {
        private final Set<TopicPartition> requestedPartitions = new LinkedHashSet<>();
        private final long deadlineMs = context.site().getAgeMs() + MAX_WAIT_MS;
        private final Request request;
        private final OffsetFetchRequestData body;
        private final Map<String, Errors> topicErrors;

        Query(Request request, OffsetFetchRequestData body, Map<String, Errors> topicErrors) {
            this.request = request;
            this.body = body;
            this.topicErrors = topicErrors;
            if (body.topics() != null) {
                body.topics()
                        .forEach(topic -> topic.partitionIndexes()
                                .forEach(index -> requestedPartitions.add(new TopicPartition(topic.name(), index))));
            }
        }

        /** The broker authorizes the group before any worker is asked. */
        CompletableFuture<OffsetFetchResponseData> startAttempt() {
            List<TopicPartition> localPartitions = requestedPartitions.stream()
                    .map(partition -> context.getNamespace().toLocal(partition.topic(), partition.partition()))
                    .filter(Objects::nonNull)
                    .toList();
            return resolver.fetchCommits(
                            request.header().clientId(), body.groupId(), body.topics() == null ? null : localPartitions)
                    .thenCompose(commits -> commits.error() == Errors.NONE
                            ? convertCommits(commits)
                            : completedFuture(createErrorResponse(commits.error())));
        }

        private CompletableFuture<OffsetFetchResponseData> convertCommits(StartResolver.Commits commits) {
            Map<TopicPartition, OffsetFetchResponsePartition> virtualCommits = new LinkedHashMap<>();
            commits.partitions().forEach((local, commit) -> {
                TopicPartition virtual = context.getNamespace().toVirtual(local.topic(), local.partition());
                if (virtual != null) {
                    virtualCommits.put(virtual, commit);
                }
            });
            Set<TopicPartition> partitions = body.topics() == null ? virtualCommits.keySet() : requestedPartitions;
            Map<TopicPartition, OffsetFetchResponsePartition> results = new HashMap<>();
            Map<TopicPartition, PartitionLog> logs = new HashMap<>();
            for (TopicPartition partition : partitions) {
                OffsetFetchResponsePartition commit = virtualCommits.get(partition);
                PartitionLog log = context.getPartitions().findLog(partition.topic(), partition.partition());
                // A broker also denies the name of a topic that does not exist.
                if (topicErrors.get(partition.topic()) == Errors.TOPIC_AUTHORIZATION_FAILED
                        || (log != null
                                && commit != null
                                && commit.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code())) {
                    results.put(partition, createError(Errors.TOPIC_AUTHORIZATION_FAILED));
                } else if (commit != null && log != null) {
                    logs.put(partition, log);
                    if (mayCheckBoundsElsewhere(log)) {
                        commit.setMetadata(ClampedCommit.selectClientMetadata(commit.metadata()));
                    }
                } else if (commit != null
                        && (commit.committedOffset() >= 0
                                || commit.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code())) {
                    context.getPartitions().refreshMetadata();
                    return retryAttempt(
                            partition, new KafkaException("It has a commit, but is not in the gateway's metadata"));
                } else {
                    // A placeholder's reset policy must not pass the records of a partition that appears meanwhile.
                    positions.removeEntry(body.groupId(), partition);
                    results.put(
                            partition, new OffsetFetchResponsePartition().setCommittedOffset(VirtualOffsets.BEGINNING));
                }
            }
            boolean ranElsewhere = handover.hasRunElsewhere(body.groupId());
            // The group's last commits and rewinds before the switch must have arrived.
            GroupStartQuery.Builder query = resolver.createQuery(body.groupId(), ranElsewhere)
                    .setMaxAgeMs(context.site().getAgeMs())
                    .setSeedsNewOrigins(true);
            var starts = resolver.resolveStarts(request.header().clientId(), query, logs.values(), commits);

            starts.replaceAll(
                    (log, start) -> start.thenCompose(result -> replaceResetPolicy(log, result, ranElsewhere)));
            Map<PartitionLog, CompletableFuture<Long>> logStarts = findLogStarts(logs.values(), commits);
            return context.awaitAll(starts.values())
                    .thenCompose(unused -> context.awaitAll(logStarts.values()))
                    .thenCompose(unused -> {
                        for (var entry : logs.entrySet()) {
                            Throwable failure = requireNonNull(starts.get(entry.getValue()))
                                    .handle((start, cause) -> cause)
                                    .join();
                            if (failure != null || !entry.getValue().isValid()) {
                                return retryAttempt(
                                        entry.getKey(),
                                        failure != null
                                                ? failure
                                                : new KafkaException("Its log changed during the lookup"));
                            }
                        }
                        logs.forEach((partition, log) -> {
                            StartResolver.Start start =
                                    requireNonNull(starts.get(log)).join();
                            CompletableFuture<Long> logStart = logStarts.get(log);
                            if (logStart != null && isDeleted(start, logStart.join()) && !isReading(partition, log)) {
                                recordDeletedStart(log, start);
                            }
                            results.put(partition, acceptStart(partition, log, start));
                        });
                        return completedFuture(
                                createResponse(partitions, partition -> requireNonNull(results.get(partition)))
                                        .setThrottleTimeMs(commits.throttleTimeMs()));
                    });
        }

        /**
         * Sarama asks for one partition at a time, and resets a position above the log end, which only this gateway would raise.
         * Without its {@link ClampedCommit}, it repeats the missing records instead of the whole log.
         */
        private boolean mayCheckBoundsElsewhere(PartitionLog log) {
            return requestedPartitions.size() == 1
                    && handover.hasClassicMember(body.groupId())
                    && !software.isJava()
                    && !software.isLibrdkafka()
                    && !context.site()
                            .clientPositions()
                            .isInRange(
                                    request.header().clientId(),
                                    log.getPartition().topicPartition());
        }

        /** Only a member is certain to fetch or reset next, and Java always fetches. An observer of the group must get the log end. */
        private Map<PartitionLog, CompletableFuture<Long>> findLogStarts(
                Collection<PartitionLog> logs, StartResolver.Commits commits) {
            Map<PartitionLog, CompletableFuture<Long>> logStarts = new HashMap<>();
            boolean needed = handover.hasClassicMember(body.groupId()) && !software.isJava();
            for (PartitionLog log : needed ? logs : List.<PartitionLog>of()) {
                if (requireNonNull(commits.partitions().get(log.getPartition().topicPartition()))
                                .committedOffset()
                        >= 0) {
                    logStarts.put(
                            log, context.site().lookup().findStartOffset(log).exceptionally(failure -> 0L));
                }
            }
            return logStarts;
        }

        /** A member that has started in this generation and fetches in range only looks at its commit, and resets nothing. */
        private boolean isReading(TopicPartition partition, PartitionLog log) {
            return positions.hasStarted(body.groupId(), partition)
                    && context.site()
                            .clientPositions()
                            .isInRange(
                                    request.header().clientId(),
                                    log.getPartition().topicPartition());
        }

        /** Sarama resets a position below the log start without fetching there. */
        private void recordDeletedStart(PartitionLog log, StartResolver.Start start) {
            context.site()
                    .clientPositions()
                    .recordDeletedStart(
                            request.header().clientId(), log.getPartition().topicPartition(), start.position());
        }

        private CompletableFuture<StartResolver.Start> replaceResetPolicy(
                PartitionLog log, StartResolver.Start start, boolean ranElsewhere) {
            if (start.position() != VirtualOffsets.BEGINNING
                    && !(start.position() == StartResolver.NO_POSITION && ranElsewhere)) {
                return completedFuture(start);
            }
            return UnreadableStarts.isUnreadable(log, start.facts())
                    ? completedFuture(start.withPositions(VirtualOffsets.BEGINNING, StartResolver.NO_POSITION))
                    : context.site()
                            .lookup()
                            .findStartPosition(log)
                            .thenApply(position -> start.withPositions(position, position));
        }

        private OffsetFetchResponsePartition acceptStart(
                TopicPartition partition, PartitionLog log, StartResolver.Start start) {
            long position = start.position();
            // The bounds of an empty origin can be the lower position of a consumer with this client ID.
            boolean atFirstOffset = start.localOffset() == 0 && position > VirtualOffsets.BEGINNING && !log.isCopy();
            if (start.localPosition() >= 0 && (position > start.localPosition() || atFirstOffset)) {
                context.site()
                        .clientPositions()
                        .recordCheckpoint(
                                request.header().clientId(), log.getPartition().topicPartition(), position);
            }
            if (positions.findEntry(body.groupId(), partition) == null) {
                context.site()
                        .movedConsumers()
                        .recordQuery(body.groupId(), log.getPartition().topicPartition());
            }
            positions.putEntry(
                    body.groupId(),
                    partition,
                    new SessionPositions.Entry(
                            position,
                            start.committedOffset(),
                            VirtualOffsets.isSameEpoch(start.position(), start.localPosition()),
                            /* queried= */ true));
            return new OffsetFetchResponsePartition()
                    .setCommittedOffset(position)
                    .setMetadata(start.metadata());
        }

        private CompletableFuture<OffsetFetchResponseData> retryAttempt(TopicPartition partition, Throwable cause) {
            if (context.site().getAgeMs() < deadlineMs) {
                return context.awaitDelay(RETRY_DELAY_MS).thenCompose(elapsed -> startAttempt());
            }
            LookupFailures.reportFailure(context, partition + " of group '" + body.groupId() + "'", cause);
            return completedFuture(createErrorResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS));
        }

        /** Version 1 has errors only per partition. */
        private OffsetFetchResponseData createErrorResponse(Errors error) {
            return createResponse(requestedPartitions, partition -> createError(error))
                    .setErrorCode(error.code());
        }
    }

    private static boolean isDeleted(StartResolver.Start start, long logStartOffset) {
        return start.localPosition() > VirtualOffsets.BEGINNING
                && start.position() == start.localPosition()
                && start.localOffset() < logStartOffset;
    }

    private static OffsetFetchResponsePartition createError(Errors error) {
        return new OffsetFetchResponsePartition()
                .setCommittedOffset(StartResolver.NO_POSITION)
                .setErrorCode(error.code());
    }

    private static OffsetFetchResponseData createResponse(
            Set<TopicPartition> partitions, Function<TopicPartition, OffsetFetchResponsePartition> createResult) {
        ByTopic<String, OffsetFetchResponsePartition> results = new ByTopic<>();
        partitions.forEach(partition -> results.addPartition(
                partition.topic(), createResult.apply(partition).setPartitionIndex(partition.partition())));
        return new OffsetFetchResponseData()
                .setTopics(results.listTopics((name, items) ->
                        new OffsetFetchResponseTopic().setName(name).setPartitions(items)));
    }
}
