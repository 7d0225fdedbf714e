package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.position.session.ShardSession;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * A transaction that is opened while its slow predecessor runs. It sends AddOffsetsToTxn and one commit of the shard's
 * standby group, which the broker verifies in place of the first translation. It holds no application's offset until a
 * {@link TranslationTransaction} continues it.
 */
final class StandbyTransaction {
    private final CommitContext context;
    private final ShardSession session;
    private final ShardProducer producer;
    private final ProducerIdentity identity;
    private final long startOffset;
    private final long startNanos;
    private final long timeoutNanos;
    private long stepNanos;
    private long beginDurationNanos;
    private long commitLatencyNanos = -1;
    private boolean verified;
    private boolean discarded;

    /** Continues the transaction that {@code identity} began at {@code startNanos}, when the reader was at {@code startOffset}. */
    StandbyTransaction(
            CommitContext context,
            ShardProducer producer,
            ProducerIdentity identity,
            long timeoutNanos,
            long startOffset,
            long startNanos) {
        this.context = context;
        this.producer = producer;
        this.identity = identity;
        this.timeoutNanos = timeoutNanos;
        this.startOffset = startOffset;
        this.startNanos = startNanos;
        session = context.session();
        stepNanos = startNanos;
    }

    /** Begins a transaction of {@code producer}, which must have an identity. */
    static StandbyTransaction openTransaction(CommitContext context, ShardProducer producer) {
        ShardSession session = context.session();
        StandbyTransaction standby = new StandbyTransaction(
                context,
                producer,
                Objects.requireNonNull(producer.findIdentity()),
                producer.getTimeout().toNanos(),
                context.reader().getReadPosition().offset(),
                session.getNanoTime());
        session.getContext()
                .transactions()
                .addOffsets(
                        standby.identity,
                        session.getControlGroup(),
                        session.guardTask(standby::sendCommit),
                        session.guardCallback(standby::applyFailure));
        return standby;
    }

    /** Discards the transaction if it has stalled or expired. No other transaction may be running. */
    void checkProgress() {
        if (isDiscarded()) {
            return;
        }
        if (isOpen()) {
            if (getAgeNanos() > timeoutNanos) {
                abortExpiringTransaction();
            }
        } else if (context.producers().isStalled(stepNanos)
                && context.producers().tryReplaceProducer(producer, stepNanos, false)) {
            discardTransaction();
        }
    }

    /** Discards the open transaction once it has been unused for a third of its timeout. */
    void recordIdleTick() {
        if (getAgeNanos() > timeoutNanos / 3) {
            abortExpiringTransaction();
        }
    }

    void discardTransaction() {
        if (!discarded) {
            discarded = true;
            producer.renewEpoch(identity);
        }
    }

    /** Returns whether the transaction must not be continued. {@link #discardTransaction} then ends it. */
    boolean isDiscarded() {
        return discarded || !identity.equals(producer.findIdentity());
    }

    boolean isOpen() {
        return commitLatencyNanos >= 0;
    }

    /** Returns whether the broker has appended the commit, and so verifies no further one. */
    boolean isVerified() {
        return verified;
    }

    boolean includesBatch(LogBatch batch) {
        return !discarded
                && batch.isWrittenBy(identity)
                && context.reader().getOpenPositions(identity.producerId()).isEmpty();
    }

    ShardProducer getProducer() {
        return producer;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getStartNanos() {
        return startNanos;
    }

    long getBeginDurationNanos() {
        return beginDurationNanos;
    }

    long getCommitLatencyNanos() {
        return commitLatencyNanos;
    }

    /** Takes the step after AddOffsetsToTxn. */
    void sendCommit() {
        if (isDiscarded()) {
            return;
        }
        stepNanos = session.getNanoTime();
        beginDurationNanos = stepNanos - startNanos;
        context.producers().recordBeginning(startNanos);
        CommitPipeline.Request request = new CommitPipeline.Request(
                session.getStandbyGroup(), Map.of(session.getShard().getOffsetsPartition(), new OffsetAndMetadata(0)));
        new CommitPipeline(session, identity, List.of(request), this::applyResults, this::applyFailure)
                .startRequests(startNanos + timeoutNanos, -1);
    }

    private long getAgeNanos() {
        return session.getNanoTime() - startNanos;
    }

    /** The coordinator would abort it soon in any case, so a claim would prevent no marker. */
    private void abortExpiringTransaction() {
        producer.renewEpochWithoutClaim();
        discarded = true;
    }

    private void applyResults(List<Map<TopicPartition, KafkaException>> rejectionsByRequest) {
        verified = rejectionsByRequest.get(0).isEmpty();
        commitLatencyNanos = session.getNanoTime() - stepNanos;
        context.producers().recordCommitLatency(commitLatencyNanos);
    }

    private void applyFailure(KafkaException unused) {
        discardTransaction();
    }
}
