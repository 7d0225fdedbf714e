package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.IncidentLedger;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The I/O and the state that a worker's fences share. Everything calls back on one scheduler. */
public final class FenceContext {
    private static final Duration MAX_ID_RENEWAL_INTERVAL = Duration.ofMinutes(5);
    private static final int RENEWALS_PER_EXPIRATION = 4;

    /** An older claim ID may be stalled or expired. */
    private static final Duration CLAIM_ID_REUSE_TIME = Duration.ofSeconds(2);

    /** An older claim's late marker only costs a producer epoch. */
    private static final int MAX_REMEMBERED_CLAIM_COUNT = 1_000;

    final Scheduler scheduler;
    final ProduceClient producer;
    final TransactionClient transactions;
    final LogReader reader;
    final SyncRecorder syncs;
    final IncidentLedger incidents;
    final TransactionLimiter limiter;

    private final Set<TopicPartition> claimedPartitions = new HashSet<>();
    private final LongLinkedOpenHashSet claimProducerIds = new LongLinkedOpenHashSet();
    private @Nullable MarkerWriter claimWriter;
    private Set<ProducerSession> claimSessions = Set.of();
    private long claimWriterNanos;
    private long brokerClockLeadMs;
    private long idRenewalIntervalNanos = MAX_ID_RENEWAL_INTERVAL.toNanos();

    public FenceContext(
            Scheduler scheduler,
            ProduceClient producer,
            TransactionClient transactions,
            LogReader reader,
            SyncRecorder syncs,
            IncidentLedger incidents) {
        this.scheduler = scheduler;
        this.producer = producer;
        this.transactions = transactions;
        this.reader = reader;
        this.syncs = syncs;
        this.incidents = incidents;
        limiter = new TransactionLimiter(scheduler);
    }

    /** Notes that a broker's clock has reached {@code timestampMs}. */
    void recordBrokerTime(long timestampMs) {
        brokerClockLeadMs = Math.max(brokerClockLeadMs, timestampMs - scheduler.getCurrentTimeMillis());
    }

    /** Returns this worker's time, or the brokers' if that is later. Too late a time only makes more timestamps old. */
    long getBrokerTimeMs() {
        return scheduler.getCurrentTimeMillis() + brokerClockLeadMs;
    }

    long getIdRenewalIntervalNanos() {
        Duration expiration = producer.getBrokerTimeouts().transactionalIdExpiration();
        return expiration == null
                ? idRenewalIntervalNanos
                : Math.min(idRenewalIntervalNanos, expiration.toNanos() / RENEWALS_PER_EXPIRATION);
    }

    /** Notes that the coordinator has expired a transactional ID within {@code idleNanos}. */
    void recordExpiredId(long idleNanos) {
        idRenewalIntervalNanos = Math.min(idRenewalIntervalNanos, idleNanos / RENEWALS_PER_EXPIRATION);
    }

    void recordClaimProducerId(long producerId) {
        claimProducerIds.add(producerId);
        if (claimProducerIds.size() > MAX_REMEMBERED_CLAIM_COUNT) {
            claimProducerIds.removeFirstLong();
        }
    }

    /** Returns whether a session of this worker has requested claim markers with {@code producerId}. */
    boolean isOwnClaimProducerId(long producerId) {
        return claimProducerIds.contains(producerId);
    }

    /** Returns a writer of claim markers that {@code partition} has not used. Partitions of all shards share it. */
    MarkerWriter getUnusedClaimWriter(ProducerSession session, TopicPartition partition) {
        long nowNanos = scheduler.getNanoTime();
        if (claimWriter == null
                || claimedPartitions.contains(partition)
                || nowNanos - claimWriterNanos > CLAIM_ID_REUSE_TIME.toNanos()) {
            Set<ProducerSession> sessions = new LinkedHashSet<>();
            claimSessions = sessions;
            claimWriter = new MarkerWriter(
                    this,
                    session.getShard().createClaimId(),
                    MarkerWriter.Role.CLAIM,
                    reason -> sessions.forEach(user -> user.restartProducerSession(reason)));
            claimWriterNanos = nowNanos;
            claimedPartitions.clear();
        }
        claimedPartitions.add(partition);
        claimSessions.add(session);
        return claimWriter;
    }
}
