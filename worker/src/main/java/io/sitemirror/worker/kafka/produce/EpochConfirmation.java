package io.sitemirror.worker.kafka.produce;

import io.sitemirror.worker.kafka.EpochEndQuery;
import io.sitemirror.worker.kafka.produce.ActiveLogs.Log;
import io.sitemirror.worker.kafka.produce.ProduceQueue.Append;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/** One query for the leader epochs that {@link LogContinuity} requires before a produce request. */
final class EpochConfirmation {
    /** A later response is discarded, because the worker may have been paused since the broker sent it. */
    static final Duration TIMEOUT = Duration.ofSeconds(4);

    private static final int MAX_QUEUED_APPEND_COUNT = 1_000;

    private final Map<TopicPartition, Log> queriedLogs = new HashMap<>();
    private final List<Append> unconfirmedAppends = new ArrayList<>();
    private final long startNanos;

    /**
     * Selects the appends to query.
     *
     * @param queuedAppends are included if a query is required anyway, which saves their requests a round trip
     * @param activeLogs gets the queried logs, and adds those whose evidence is about to expire
     * @param connectedNanos the time of the connection's first response, or null if it has had none
     */
    EpochConfirmation(
            Collection<Append> appends,
            Supplier<Stream<Append>> queuedAppends,
            @Nullable ActiveLogs activeLogs,
            @Nullable Long connectedNanos,
            long nowNanos) {
        startNanos = nowNanos;
        Predicate<Append> isUnconfirmed = append -> append.batch().producer().producerId() >= 0
                && (connectedNanos == null
                        || !append.continuity().isConfirmed(append.knownEnd(), connectedNanos, nowNanos));
        for (Append append : appends) {
            if (isUnconfirmed.test(append)) {
                unconfirmedAppends.add(append);
            }
        }
        if (unconfirmedAppends.isEmpty()) {
            return;
        }
        Stream.concat(
                        unconfirmedAppends.stream(),
                        queuedAppends.get().limit(MAX_QUEUED_APPEND_COUNT).filter(isUnconfirmed))
                .forEach(append -> addLog(
                        new Log(append.partition().topicPartition(), append.leaderEpoch(), append.continuity())));
        if (activeLogs != null) {
            queriedLogs.values().forEach(activeLogs::addLog);
            activeLogs.takeDueLogs(nowNanos).forEach(this::addLog);
        }
    }

    private void addLog(Log log) {
        queriedLogs.putIfAbsent(log.partition(), log);
    }

    /** Returns the request's appends that must wait for the response. */
    List<Append> getUnconfirmedAppends() {
        return unconfirmedAppends;
    }

    long getStartNanos() {
        return startNanos;
    }

    OffsetsForLeaderEpochRequest.Builder createRequest() {
        EpochEndQuery query = new EpochEndQuery();
        queriedLogs.forEach((partition, log) -> query.addPartition(partition, log.leaderEpoch(), log.leaderEpoch()));
        return query.toRequest();
    }

    /** Confirms the logs that have lost nothing, and returns all results. */
    Map<TopicPartition, EpochEndOffset> recordResponse(OffsetsForLeaderEpochResponse response) {
        Map<TopicPartition, EpochEndOffset> ends = EpochEndQuery.parseResponse(response);
        queriedLogs.forEach((partition, log) -> {
            // A deposed leader's answer says nothing about the log of its successor.
            if (log.leaderEpoch() == log.continuity().getLeaderEpoch()) {
                log.continuity().recordEpochEnd(startNanos, ends.get(partition));
            }
        });
        return ends;
    }
}
