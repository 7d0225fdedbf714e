package io.sitemirror.gateway.transport;

import java.time.Duration;

/**
 * The bounds on what clients can make one gateway hold.
 *
 * @param maxRequestBytes the largest request of an authenticated client
 * @param bufferedBytes the total size of large requests in memory, and separately that of large responses
 * @param transferTimeout the time in which a client must send the rest of a request, or accept a response
 * @param idleTimeout the time after which a connection without requests is closed
 */
public record Limits(
        int maxConnectionCount,
        int maxRequestBytes,
        long bufferedBytes,
        Duration transferTimeout,
        Duration idleTimeout) {
    public static final Limits DEFAULT =
            new Limits(50_000, 16 << 20, 256L << 20, Duration.ofSeconds(30), Duration.ofMinutes(10));

    /** Kafka's default for {@code sasl.server.max.receive.size}. */
    static final int MAX_UNAUTHENTICATED_REQUEST_BYTES = 512 << 10;

    /** The limit for requests without records, which grow when they are parsed. It fits a commit of 200,000 partitions. */
    static final int MAX_CONTROL_REQUEST_BYTES = 4 << 20;

    /** Above librdkafka's default for {@code receive.message.max.bytes}. */
    static final int MAX_RESPONSE_BYTES = 128 << 20;
}
