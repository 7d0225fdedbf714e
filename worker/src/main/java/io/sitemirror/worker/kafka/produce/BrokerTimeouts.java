package io.sitemirror.worker.kafka.produce;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.ObjectUtils;
import org.jspecify.annotations.Nullable;

/**
 * The broker settings that decide whether a delayed batch can outlast its fence.
 *
 * @param producerExpiration {@code producer.id.expiration.ms}, up to one day
 * @param transactionalIdExpiration {@code transactional.id.expiration.ms}, or null if it is unreadable
 * @param maxBatchDelay the time after a writer's last check of a log within which its batch can arrive. A batch is sent
 *     only on the connection of that check, which the broker closes after {@code connections.max.idle.ms}.
 */
public record BrokerTimeouts(
        Duration producerExpiration, @Nullable Duration transactionalIdExpiration, Duration maxBatchDelay) {
    public static final String PRODUCER_EXPIRATION_KEY = "producer.id.expiration.ms";
    public static final String ID_EXPIRATION_KEY = "transactional.id.expiration.ms";
    public static final String IDLE_TIMEOUT_KEY = "connections.max.idle.ms";
    public static final List<String> KEYS = List.of(PRODUCER_EXPIRATION_KEY, ID_EXPIRATION_KEY, IDLE_TIMEOUT_KEY);

    /** A takeover can wait for this long. A longer wait would risk a loss by retention to avoid one duplicate batch. */
    private static final Duration MAX_TAKEOVER_WAIT =
            computeBatchDelay(Duration.ofHours(1).toMillis());

    /** A century, which still fits into a count of nanoseconds. */
    private static final long UNLIMITED_IDLE_TIMEOUT_MS =
            Duration.ofDays(36_500).toMillis();

    private static final long DEFAULT_IDLE_TIMEOUT_MS = 600_000;
    private static final long MAX_PRODUCER_EXPIRATION_MS = 86_400_000;

    /** Assuming too short a time only moves more batches to backfill IDs. */
    private static final long UNKNOWN_PRODUCER_EXPIRATION_MS = 60_000;

    /** Creates the timeouts of one broker from the readable values of {@link #KEYS}. */
    public static BrokerTimeouts fromConfigs(Map<String, Long> configs) {
        Long idExpirationMs = configs.get(ID_EXPIRATION_KEY);
        long idleTimeoutMs = configs.getOrDefault(IDLE_TIMEOUT_KEY, DEFAULT_IDLE_TIMEOUT_MS);
        idleTimeoutMs =
                idleTimeoutMs < 0 ? UNLIMITED_IDLE_TIMEOUT_MS : Math.min(idleTimeoutMs, UNLIMITED_IDLE_TIMEOUT_MS);
        return new BrokerTimeouts(
                Duration.ofMillis(Math.min(
                        configs.getOrDefault(PRODUCER_EXPIRATION_KEY, UNKNOWN_PRODUCER_EXPIRATION_MS),
                        MAX_PRODUCER_EXPIRATION_MS)),
                idExpirationMs == null ? null : Duration.ofMillis(idExpirationMs),
                computeBatchDelay(idleTimeoutMs));
    }

    /** Returns whether the state of a marker or a recent batch outlasts {@link #getTakeoverWait}. */
    public boolean isProducerStateLongLived() {
        return producerExpiration.dividedBy(4).compareTo(getTakeoverWait()) >= 0;
    }

    /** Returns whether the owner of an expired transactional ID is known to have lost its connections. */
    public boolean isTransactionalIdLongLived() {
        return transactionalIdExpiration != null
                && transactionalIdExpiration.dividedBy(4).compareTo(getTakeoverWait()) >= 0;
    }

    /** Returns how long a new owner waits for a batch that nothing else excludes. */
    public Duration getTakeoverWait() {
        return ObjectUtils.min(maxBatchDelay, MAX_TAKEOVER_WAIT);
    }

    /** Returns the timeouts that are safe for both brokers. */
    BrokerTimeouts mergeWith(BrokerTimeouts other) {
        return new BrokerTimeouts(
                ObjectUtils.min(producerExpiration, other.producerExpiration),
                ObjectUtils.min(transactionalIdExpiration, other.transactionalIdExpiration),
                ObjectUtils.max(maxBatchDelay, other.maxBatchDelay));
    }

    /** A network thread closes one idle connection per poll, so the tenth is slack. */
    private static Duration computeBatchDelay(long idleTimeoutMs) {
        return KnownLogEnd.MAX_CHECK_AGE.plusMillis(idleTimeoutMs + idleTimeoutMs / 10);
    }
}
