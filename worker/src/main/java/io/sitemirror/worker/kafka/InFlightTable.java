package io.sitemirror.worker.kafka;

import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.kafka.clients.NetworkClient;

/**
 * Removes idle connections from a {@link NetworkClient}'s table of requests, which it searches for timeouts in every poll.
 * It keeps a connection's empty queue, although it treats a missing one in the same way. The table is private.
 */
final class InFlightTable {
    /** Unlike Kafka's {@code HashMap}, it is iterated in a time that does not depend on its former size. */
    private final Map<String, Deque<?>> requestsByConnectionId = new LinkedHashMap<>();

    /** {@code client} must not have sent a request yet. */
    InFlightTable(NetworkClient client) {
        try {
            FieldUtils.writeField(
                    FieldUtils.readField(client, "inFlightRequests", true), "requests", requestsByConnectionId, true);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException("Cannot access NetworkClient.inFlightRequests", e);
        }
    }

    int getConnectionCount() {
        return requestsByConnectionId.size();
    }

    void removeIfIdle(String connectionId) {
        requestsByConnectionId.computeIfPresent(connectionId, (id, requests) -> requests.isEmpty() ? null : requests);
    }
}
