package io.sitemirror.worker.kafka.fetch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Serves the cursors that have reached the end of their logs, with one incremental fetch session. Work per fetch is
 * proportional to the partitions that changed.
 *
 * <p>The cursors of a partition share one fetch from the lowest of their positions. A cursor leaves for the {@link
 * CatchUpFetcher} if a response does not take it to the end of the log, for whatever reason; errors are handled there.
 */
final class TailFetcher extends Fetcher {
    private static final Duration MAX_WAIT = Duration.ofMillis(250);
    private static final Duration JOIN_TIMEOUT = Duration.ofMillis(20);

    private final Map<PartitionKey, SessionPartition> partitions = new LinkedHashMap<>();
    private final Set<SessionPartition> changedPartitions = new LinkedHashSet<>();
    private final List<BrokerCursor> joiningCursors = new ArrayList<>();
    private final TailSchedule schedule;
    private final @Nullable FetchBackoff backoff;
    private int sessionId = FetchMetadata.INVALID_SESSION_ID;
    private int sessionEpoch = FetchMetadata.INITIAL_EPOCH;
    private long nextFetchNanos;
    private long requestCount;
    private long caughtUpRequestCount;
    private long caughtUpNanos = Long.MIN_VALUE;

    TailFetcher(
            FetchContext context,
            int brokerId,
            int connectionIndex,
            IsolationLevel isolation,
            TailSchedule schedule,
            @Nullable FetchBackoff backoff) {
        super(context, brokerId, connectionIndex, isolation);
        this.schedule = schedule;
        this.backoff = backoff;
        nextFetchNanos = context.getScheduler().getNanoTime();
    }

    /** Adds {@code cursor} to the next request. While a long poll delays that, the cursor polls by itself. */
    void addCursor(BrokerCursor cursor) {
        if (joiningCursors.isEmpty()) {
            long previousRequestCount = requestCount;
            context.getScheduler()
                    .schedule(
                            JOIN_TIMEOUT.plusNanos(getPauseNanos()
                                    + schedule.getPeriodNanos(
                                            partitions.size(),
                                            context.getScheduler().getNanoTime())),
                            () -> {
                                if (requestCount == previousRequestCount) {
                                    takeJoiningCursors().forEach(BrokerCursor::requestFetch);
                                }
                            });
        }
        joiningCursors.add(cursor);
        scheduleFetch();
    }

    @Override
    boolean needsFetch() {
        return !partitions.isEmpty() || !joiningCursors.isEmpty();
    }

    @Override
    Duration getFetchDelay() {
        return Duration.ofNanos(
                Math.max(0, nextFetchNanos - context.getScheduler().getNanoTime()));
    }

    @Override
    boolean fillRequest(FetchRequestData request) {
        int previousPartitionCount = partitions.size();
        requestCount++;
        for (BrokerCursor cursor : takeJoiningCursors()) {
            if (!cursor.detachIfInactive()) {
                partitions
                        .computeIfAbsent(cursor.getKey(), SessionPartition::new)
                        .addCursor(cursor);
            }
        }
        if (sessionEpoch == FetchMetadata.INITIAL_EPOCH) {
            changedPartitions.addAll(partitions.values());
        }
        changedPartitions.forEach(partition -> partition.addToRequest(request));
        changedPartitions.clear();
        schedule.onSessionResized(previousPartitionCount, partitions.size());
        nextFetchNanos = schedule.getNextFetchNanos(
                partitions.size(), context.getScheduler().getNanoTime());
        request.setSessionId(sessionId);
        if (partitions.isEmpty()) {
            request.setSessionEpoch(FetchMetadata.FINAL_EPOCH)
                    .forgottenTopicsData()
                    .clear();
            return sessionId != FetchMetadata.INVALID_SESSION_ID;
        }
        request.setSessionEpoch(sessionEpoch).setMinBytes(1).setMaxWaitMs(isProbing() ? 0 : (int) MAX_WAIT.toMillis());
        return true;
    }

    @Override
    void onResponse(FetchResponseData response, long sentNanos) {
        if (response.errorCode() != Errors.NONE.code()) {
            if (sessionEpoch == FetchMetadata.INITIAL_EPOCH) {
                failAllCursors(Errors.forCode(response.errorCode()).exception());
            }
            // A full request replaces the session, if the broker still has it.
            sessionEpoch = FetchMetadata.INITIAL_EPOCH;
            return;
        }
        sessionId = response.sessionId();
        sessionEpoch = sessionId == FetchMetadata.INVALID_SESSION_ID
                ? FetchMetadata.INITIAL_EPOCH
                : FetchMetadata.nextEpoch(sessionEpoch);
        for (var topic : response.responses()) {
            for (PartitionData data : topic.partitions()) {
                SessionPartition partition = partitions.get(new PartitionKey(topic.topicId(), data.partitionIndex()));
                if (partition != null) {
                    partition.deliverData(data, sentNanos);
                }
            }
        }
        delayNextFetch(sentNanos);
        // A throttled response is empty even if there are records.
        if (response.throttleTimeMs() == 0) {
            long expiryNanos = sentNanos + MAX_WAIT.minusMillis(1).toNanos();
            boolean expired = !isProbing()
                    && response.responses().isEmpty()
                    && context.getScheduler().getNanoTime() >= expiryNanos;
            caughtUpNanos = expired ? expiryNanos : sentNanos;
            caughtUpRequestCount = requestCount;
        }
    }

    @Override
    Stream<BrokerCursor> getCursors() {
        return Stream.concat(
                joiningCursors.stream(),
                partitions.values().stream()
                        .flatMap(partition -> partition.members.stream())
                        .map(member -> member.cursor));
    }

    @Override
    void removeAllCursors() {
        partitions
                .values()
                .forEach(partition -> List.copyOf(partition.members).forEach(member -> member.cursor.leaveSession()));
        schedule.onSessionResized(partitions.size(), 0);
        partitions.clear();
        changedPartitions.clear();
        joiningCursors.clear();
        sessionEpoch = FetchMetadata.INITIAL_EPOCH;
    }

    /** Returns whether the last request is one that the broker answers without waiting for records. */
    private boolean isProbing() {
        return backoff != null && backoff.isProbe(requestCount);
    }

    private long getPauseNanos() {
        return backoff == null ? 0 : backoff.getPauseNanos();
    }

    private void delayNextFetch(long sentNanos) {
        long nowNanos = context.getScheduler().getNanoTime();
        if (backoff != null && isProbing()) {
            backoff.recordProbe(nowNanos - sentNanos);
        }
        if (getPauseNanos() > 0) {
            nextFetchNanos = Math.max(nextFetchNanos, schedule.roundUpToInterval(nowNanos + getPauseNanos()));
        }
    }

    private List<BrokerCursor> takeJoiningCursors() {
        List<BrokerCursor> cursors = List.copyOf(joiningCursors);
        joiningCursors.clear();
        return cursors;
    }

    /** A cursor's membership in the session. */
    final class Member {
        private final SessionPartition partition;
        private final BrokerCursor cursor;
        private final long firstRequestCount = requestCount;

        private Member(SessionPartition partition, BrokerCursor cursor) {
            this.partition = partition;
            this.cursor = cursor;
        }

        long getCaughtUpNanos() {
            return caughtUpRequestCount >= firstRequestCount
                            && cursor.getPosition().offset() >= partition.endOffset
                    ? caughtUpNanos
                    : Long.MIN_VALUE;
        }

        void removeFromSession() {
            partition.members.remove(this);
            changedPartitions.add(partition);
        }
    }

    private final class SessionPartition {
        private final PartitionKey key;
        private final List<Member> members = new ArrayList<>(2);
        private LogPosition fetchPosition = LogPosition.ofOffset(0);
        private long endOffset;

        /**
         * Whether this session has had a valid response since the last cursor joined. The log cannot diverge afterwards,
         * because a new leader epoch fails the fetch, and a restart ends the session.
         */
        private boolean validated;

        SessionPartition(PartitionKey key) {
            this.key = key;
        }

        void addCursor(BrokerCursor cursor) {
            Member member = new Member(this, cursor);
            members.add(member);
            cursor.joinSession(member);
            validated = false;
            changedPartitions.add(this);
        }

        void addToRequest(FetchRequestData request) {
            if (members.isEmpty()) {
                partitions.remove(key);
                if (sessionEpoch != FetchMetadata.INITIAL_EPOCH) {
                    request.forgottenTopicsData()
                            .add(new ForgottenTopic()
                                    .setTopicId(key.topicId())
                                    .setPartitions(List.of(key.partition())));
                }
                return;
            }
            LogPosition lowest = members.get(0).cursor.getPosition();
            // The oldest epoch makes the broker reject the fetch if any member was validated by an earlier leader.
            int currentLeaderEpoch = Integer.MAX_VALUE;
            for (Member member : members) {
                LogPosition position = member.cursor.getPosition();
                if (position.offset() < lowest.offset()
                        || (position.offset() == lowest.offset() && position.leaderEpoch() > lowest.leaderEpoch())) {
                    lowest = position;
                }
                currentLeaderEpoch = Math.min(currentLeaderEpoch, member.cursor.getCurrentLeaderEpoch());
            }
            fetchPosition = lowest;
            validated &= sessionEpoch != FetchMetadata.INITIAL_EPOCH && currentLeaderEpoch != LogReader.UNKNOWN_EPOCH;
            // The broker would look up the position's epoch for every partition of the session in every fetch.
            addPartition(request, key, validated ? LogPosition.ofOffset(lowest.offset()) : lowest, currentLeaderEpoch);
        }

        void deliverData(PartitionData data, long sentNanos) {
            changedPartitions.add(this);
            FetchedPartition fetched = data.errorCode() != Errors.NONE.code() || FetchResponse.isDivergingEpoch(data)
                    ? null
                    : new FetchedPartition(data, fetchPosition, context.getDecompressionBuffers());
            validated = fetched != null;
            for (Member member : members.toArray(new Member[0])) {
                BrokerCursor cursor = member.cursor;
                if (fetched != null) {
                    endOffset = cursor.getReadableEndOffset(data);
                }
                if (fetched == null || !cursor.handleSharedFetch(fetched, sentNanos)) {
                    cursor.leaveSession();
                    cursor.requestFetch();
                }
            }
        }
    }
}
