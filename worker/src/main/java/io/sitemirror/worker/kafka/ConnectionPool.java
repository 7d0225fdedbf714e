package io.sitemirror.worker.kafka;

import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Selects among the connections to one broker, which handles the requests of a connection serially, including the wait
 * for replication. A connection is used only if all lower ones are busy, so their number follows the broker's latency.
 */
public final class ConnectionPool {
    private final int firstIndex;
    private final int[] requestCounts;

    public ConnectionPool(ConnectionRange range) {
        firstIndex = range.getFirstIndex();
        requestCounts = new int[range.getCount()];
    }

    /** Returns the index of the first connection with the fewest requests, and counts one more. */
    public int acquireConnection() {
        int selected = 0;
        for (int index = 1; index < requestCounts.length && requestCounts[selected] > 0; index++) {
            if (requestCounts[index] < requestCounts[selected]) {
                selected = index;
            }
        }
        requestCounts[selected]++;
        return firstIndex + selected;
    }

    public boolean hasIdleConnection() {
        return Arrays.stream(requestCounts).anyMatch(count -> count == 0);
    }

    /** Returns a callback that ends a request on {@code connectionIndex} and then calls {@code callback}. */
    public <T> Consumer<T> releaseBefore(int connectionIndex, Consumer<T> callback) {
        return result -> {
            requestCounts[connectionIndex - firstIndex]--;
            callback.accept(result);
        };
    }
}
