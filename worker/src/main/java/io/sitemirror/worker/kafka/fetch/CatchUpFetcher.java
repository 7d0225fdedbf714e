package io.sitemirror.worker.kafka.fetch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Serves new and lagging cursors round-robin, with sessionless fetches that never wait.
 *
 * <p>Each cursor is fetched at its own position, so the broker validates its leader epoch. A cursor that got nothing
 * because the response was full stays at the head of the queue; the first partition of a request gets a batch of any
 * size. In every second request, one cursor with a backlog may pass the queue, so that a hot partition does not finish last.
 */
final class CatchUpFetcher extends Fetcher {
    private static final int MIN_PARTITION_LIMIT = 16;
    private static final int MAX_PARTITION_LIMIT = 2048;

    private final ArrayDeque<BrokerCursor> queue = new ArrayDeque<>();
    private final Map<PartitionKey, BrokerCursor> inFlight = new LinkedHashMap<>();

    /** Follows the number of partitions that fit in a response, because the broker reads each one requested. */
    private int partitionLimit = MAX_PARTITION_LIMIT;

    private int requestsUntilPass;

    CatchUpFetcher(FetchContext context, int brokerId, int connectionIndex, IsolationLevel isolation) {
        super(context, brokerId, connectionIndex, isolation);
    }

    int getCursorCount() {
        return queue.size() + inFlight.size();
    }

    void addCursor(BrokerCursor cursor) {
        if (requestsUntilPass == 0
                && !queue.isEmpty()
                && cursor.getRemainingOffsetCount()
                        > Math.max(0, queue.element().getRemainingOffsetCount())) {
            // The following request starts with the head of the queue, whose batch may need a whole response.
            requestsUntilPass = 2;
            queue.addFirst(cursor);
        } else {
            queue.add(cursor);
        }
        scheduleFetch();
    }

    @Override
    boolean needsFetch() {
        return !queue.isEmpty();
    }

    @Override
    Duration getFetchDelay() {
        return Duration.ZERO;
    }

    @Override
    boolean fillRequest(FetchRequestData request) {
        requestsUntilPass = Math.max(0, requestsUntilPass - 1);
        List<BrokerCursor> deferred = new ArrayList<>();
        while (!queue.isEmpty() && inFlight.size() + deferred.size() < partitionLimit) {
            BrokerCursor cursor = queue.remove();
            if (cursor.detachIfInactive()) {
                continue;
            }
            if (inFlight.putIfAbsent(cursor.getKey(), cursor) == null) {
                addPartition(request, cursor.getKey(), cursor.getPosition(), cursor.getCurrentLeaderEpoch());
            } else {
                deferred.add(cursor);
            }
        }
        prependCursors(deferred);
        return !inFlight.isEmpty();
    }

    @Override
    void onResponse(FetchResponseData response, long sentNanos) {
        if (response.errorCode() != Errors.NONE.code()) {
            failAllCursors(Errors.forCode(response.errorCode()).exception());
            return;
        }
        Map<PartitionKey, PartitionData> results = new HashMap<>();
        long recordsSize = 0;
        for (var topic : response.responses()) {
            for (PartitionData data : topic.partitions()) {
                results.put(new PartitionKey(topic.topicId(), data.partitionIndex()), data);
                recordsSize += FetchResponse.recordsSize(data);
            }
        }
        context.recordCatchUpFetch(recordsSize);
        List<BrokerCursor> unserved = new ArrayList<>();
        for (BrokerCursor cursor : inFlight.values()) {
            PartitionData data = results.get(cursor.getKey());
            if (data == null || !cursor.handleOwnFetch(data, sentNanos)) {
                unserved.add(cursor);
            }
        }
        int servedCount = unserved.isEmpty() ? partitionLimit : inFlight.size() - unserved.size();
        partitionLimit = Math.max(MIN_PARTITION_LIMIT, Math.min(2 * servedCount, MAX_PARTITION_LIMIT));
        inFlight.clear();
        if (recordsSize > 0 || response.throttleTimeMs() > 0) {
            prependCursors(unserved);
        } else {
            unserved.forEach(cursor -> cursor.retryFetch(null));
        }
    }

    @Override
    Stream<BrokerCursor> getCursors() {
        return Stream.concat(inFlight.values().stream(), queue.stream());
    }

    @Override
    void removeAllCursors() {
        inFlight.clear();
        queue.clear();
    }

    private void prependCursors(List<BrokerCursor> cursors) {
        for (int index = cursors.size() - 1; index >= 0; index--) {
            queue.addFirst(cursors.get(index));
        }
    }
}
