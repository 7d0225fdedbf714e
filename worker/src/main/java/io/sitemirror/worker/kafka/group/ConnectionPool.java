package io.sitemirror.worker.kafka.group;

import io.sitemirror.worker.kafka.ConnectionRange;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Selects among the connections to one broker, which handles the requests of a connection serially, including the wait
 * for replication. A connection is used only if all lower ones are busy, so their number follows the broker's latency.
 */
final class ConnectionPool {
    private static final int FIRST_CONNECTION_INDEX = ConnectionRange.GROUP_WRITE.getFirstIndex();
    private static final int MAX_CONNECTION_COUNT = ConnectionRange.GROUP_WRITE.getCount();

    private final int[] requestCounts = new int[MAX_CONNECTION_COUNT];

    /** Returns the index of the first connection with the fewest requests, and counts one more. */
    int acquireConnection() {
        int selected = 0;
        for (int index = 1; index < requestCounts.length && requestCounts[selected] > 0; index++) {
            if (requestCounts[index] < requestCounts[selected]) {
                selected = index;
            }
        }
        requestCounts[selected]++;
        return FIRST_CONNECTION_INDEX + selected;
    }

    boolean hasIdleConnection() {
        return Arrays.stream(requestCounts).anyMatch(count -> count == 0);
    }

    /** Returns a callback that ends a request on {@code connectionIndex} and then calls {@code callback}. */
    <T> Consumer<T> releaseBefore(int connectionIndex, Consumer<T> callback) {
        return result -> {
            requestCounts[connectionIndex - FIRST_CONNECTION_INDEX]--;
            callback.accept(result);
        };
    }
}
