package io.sitemirror.gateway.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * The bounds on what clients can make one gateway hold.
 *
 * @param maxUnauthenticatedCount the connections among those that have not authenticated and sent a request yet
 * @param maxRequestBytes the largest request of an authenticated client
 * @param bufferedBytes the total size of large requests in memory, and separately that of large responses and that of parsed requests
 * @param transferTimeout the time in which a client must authenticate, send the rest of a request, or accept a response
 * @param idleTimeout the time after which a connection without requests is closed
 */
public record Limits(
        int maxConnectionCount,
        int maxUnauthenticatedCount,
        int maxRequestBytes,
        long bufferedBytes,
        Duration transferTimeout,
        Duration idleTimeout) {
    /** The request size is Kafka's default for {@code socket.request.max.bytes}. Direct memory has the limit of the heap. */
    public static final Limits DEFAULT = new Limits(
            computeMaxConnectionCount(
                    getMaxDescriptorCount(), Runtime.getRuntime().maxMemory()),
            4_096,
            100 << 20,
            Runtime.getRuntime().maxMemory() / 8,
            Duration.ofSeconds(30),
            Duration.ofMinutes(10));

    /** It fits a commit of 200,000 partitions. */
    static final int MAX_PARSED_REQUEST_BYTES = 64 << 20;

    /** Above librdkafka's default for {@code receive.message.max.bytes}. */
    static final int MAX_RESPONSE_BYTES = 128 << 20;

    private static final int MAX_CONNECTION_COUNT = 50_000;

    /** For the listening ports, and for the gateway's own connections, without which it could not follow a switch. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 2_048;

    /** The read buffer that a waiting connection holds outside the budgets is 40% of this, and its objects are 15%. */
    private static final int MEMORY_BYTES_PER_CONNECTION = 40 << 10;

    /** Each client connection has a second file descriptor for its broker. */
    static int computeMaxConnectionCount(long maxDescriptorCount, long maxMemoryBytes) {
        long reservedCount = Math.min(RESERVED_DESCRIPTOR_COUNT, maxDescriptorCount / 2);
        long count = Math.min((maxDescriptorCount - reservedCount) / 2, maxMemoryBytes / MEMORY_BYTES_PER_CONNECTION);
        return (int) Math.min(MAX_CONNECTION_COUNT, count);
    }

    private static long getMaxDescriptorCount() {
        long count = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : -1;
        return count > 0 ? count : Long.MAX_VALUE;
    }
}
