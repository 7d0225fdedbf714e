package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link TranslationTransaction} of a shard at a time, and neutralizes all other open translations: those of
 * former owners and of abandoned transactions can still commit, so their positions are written again. While transactions are
 * slow, it keeps the next one open as a {@link StandbyTransaction}.
 */
public final class ShardCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardCommitter.class);

    /** From one transaction's start to the next. It trades checkpoint age against the brokers' cost per transaction. */
    private static final long TRANSACTION_INTERVAL_NANOS =
            Duration.ofMillis(550).toNanos();

    /** Between transactions, consumers can fetch stable offsets. */
    private static final long TRANSACTION_GAP_NANOS = Duration.ofMillis(150).toNanos();

    /** A transaction on standby holds its offsets at once, so the gap before it grows with its predecessor's duration. */
    private static final int DURATION_PER_STANDBY_GAP = 10;

    private static final long MAX_STANDBY_GAP_NANOS = Duration.ofMillis(400).toNanos();

    /** Covers the loading of the source's shard, its snapshot and the lookups of both sites. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(2).toNanos();

    private final RequestSizeLimit sizeLimit = new RequestSizeLimit();
    private final WriteOrder writeOrder = new WriteOrder();
    private final CommitContext context;
    private final ShardSession session;
    private final ShardClaim claim;
    private @Nullable TranslationTransaction transaction;
    private @Nullable StandbyTransaction standby;
    private @Nullable ShardProducer producer;
    private @Nullable KafkaException failure;
    private long nextTransactionNanos = Long.MIN_VALUE;
    private long catchUpEndNanos = Long.MIN_VALUE;
    private long progressNanos;
    private long markerNanos = Long.MIN_VALUE;
    private int lastRequestCount;
    private boolean overloaded;

    /** Whether the permit is kept for a postponed plan, which would otherwise wait for all other shards again. */
    private boolean permitRetained;

    private boolean permitRefused;

    /** For how long a transaction runs before the next one is opened. */
    private long standbyDelayNanos;

    /** The reader of {@code context} must have replayed the log. */
    public ShardCommitter(CommitContext context, ShardClaim claim) {
        this.context = context;
        this.claim = claim;
        session = context.session();
        progressNanos = session.getNanoTime();
        context.reader().getOpenTranslatorIds().forEach(this::supersedeTransaction);
    }

    /**
     * Passes the result of a finished transaction to {@code importProgress}.
     *
     * @param saturated whether ticks are so rare that the gap must count from the marker instead of from this tick
     */
    public void runTick(boolean saturated, ImportProgress importProgress) {
        if (transaction == null) {
            if (standby != null) {
                standby.checkProgress();
            }
            return;
        }
        transaction.advanceStep();
        transaction.checkCoordinator();
        openStandby(transaction);
        if (transaction.isPostponed()) {
            nextTransactionNanos = Long.MIN_VALUE;
            importProgress.finishTransaction(false);
            transaction = null;
            permitRetained = true;
        } else if (transaction.isFinished()) {
            failure = transaction.getFailure();
            if (failure == null) {
                progressNanos = session.getNanoTime();
                long gapStartNanos = saturated ? markerNanos : progressNanos;
                nextTransactionNanos = Math.max(nextTransactionNanos, gapStartNanos + getGapNanos(transaction));
            } else {
                LOG.debug(
                        "Abandoned a transaction in {}: {}",
                        session.getShard().getOffsetsPartition(),
                        failure.toString());
                nextTransactionNanos = Long.MIN_VALUE;
            }
            standbyDelayNanos = failure == null ? transaction.getStandbyDelayNanos() : 0;
            List<ShardPosition> unsentPositions = transaction.getUnsentPositions();
            overloaded = failure == null && !unsentPositions.isEmpty();
            writeOrder.recordUnsent(unsentPositions);
            if (transaction.isComplete() && !unsentPositions.isEmpty()) {
                importProgress.finishPartialTransaction(writeOrder.getMaxUnsentCount());
            } else {
                importProgress.finishTransaction(transaction.isComplete());
            }
            transaction = null;
            context.scheduler().releasePermit(session.getShard());
        }
    }

    /** Describes what the shard's commits wait for. */
    public String describeState() {
        return "%s. Positions were unsent up to %d times in a row. Last failure: %s"
                .formatted(
                        transaction == null
                                ? "No transaction runs"
                                : "Its transaction is in step " + transaction.describeStep(),
                        writeOrder.getMaxUnsentCount(),
                        Objects.toString(getDelay().failure(), "none"));
    }

    public boolean hasTransaction() {
        return transaction != null;
    }

    /** Returns whether the last transaction finished without having sent all of its commits. */
    public boolean isOverloaded() {
        return overloaded;
    }

    /** Returns whether {@link #commitWrites} may be called. If so, it must be. */
    public boolean tryPrepareTransaction() {
        long nowNanos = session.getNanoTime();
        if (transaction != null) {
            return false;
        }
        removeDiscardedStandby();
        if (standby == null) {
            producer = context.producers().findReadyProducer();
        } else {
            producer = standby.isOpen() ? standby.getProducer() : null;
        }
        if (producer == null || (nowNanos < nextTransactionNanos && nowNanos >= catchUpEndNanos)) {
            releaseUnusedPermit();
            return false;
        }
        boolean acquired = permitRetained
                || context.scheduler().tryAcquirePermit(session.getShard(), getCoordinatorId(), lastRequestCount);
        permitRefused |= !acquired;
        return acquired;
    }

    /** Lets other shards begin their transactions first, unless this one has queued for its permit. No transaction may be running. */
    public void cancelPreparation() {
        if (permitRefused) {
            permitRetained = true;
            context.scheduler().setRequestCount(session.getShard(), lastRequestCount);
        }
        releaseUnusedPermit();
    }

    /** Begins a transaction unless {@code writes} is empty. The next follows sooner if {@code moreQueued}. */
    public void commitWrites(List<OffsetWrite> writes, boolean moreQueued) {
        permitRetained = false;
        permitRefused = false;
        if (writes.isEmpty()) {
            overloaded = false;
            lastRequestCount = 0;
            if (standby != null) {
                standby.recordIdleTick();
            }
            progressNanos = session.getNanoTime();
            releaseUnusedPermit();
            return;
        }
        if (!moreQueued) {
            nextTransactionNanos = session.getNanoTime() + TRANSACTION_INTERVAL_NANOS;
        }
        transaction = new TranslationTransaction(
                context,
                Objects.requireNonNull(producer),
                standby,
                writeOrder.sortWrites(writes),
                sizeLimit,
                opened -> standby = opened);
        standby = null;
        lastRequestCount = transaction.getRequestCount();
        transaction.beginTransaction();
        openStandby(transaction);
    }

    /** Suspends the intervals between transactions, because the next checkpoints have waited for a takeover. */
    public void startCatchUp() {
        catchUpEndNanos = session.getNanoTime() + CATCH_UP_NANOS;
    }

    /** Shortens the current interval to the gap, because positions have waited for the store. */
    public void skipInterval() {
        nextTransactionNanos = Math.min(nextTransactionNanos, progressNanos + TRANSACTION_GAP_NANOS);
    }

    public Stream<ShardPosition> getWrittenPositions() {
        return transaction == null
                ? Stream.of()
                : transaction.getUnresolvedWrites().stream().map(OffsetWrite::position);
    }

    /** Returns since when no transaction has finished, although one may be needed. */
    public WriteDelay getDelay() {
        KafkaException cause = Stream.of(claim.getFailure(), context.producers().getFailure(), failure)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        return new WriteDelay(session.getShard().getOffsetsPartition(), progressNanos, cause);
    }

    public void applyRecords(LogBatch batch) {
        if ((transaction == null || !transaction.includesBatch(batch))
                && (standby == null || !standby.includesBatch(batch))) {
            supersedeTransaction(batch.producerId());
        }
    }

    public void applyMarker(LogBatch marker, List<ShardPosition> positions) {
        if (positions.isEmpty()) {
            return;
        }
        if (transaction != null && transaction.includesBatch(marker)) {
            markerNanos = session.getNanoTime();
            transaction.applyMarker(marker);
        } else {
            positions.forEach(context.planner()::requestRewrite);
        }
    }

    public void advanceTransaction() {
        if (transaction != null) {
            transaction.advanceStep();
        }
    }

    public void close() {
        if (transaction != null) {
            transaction.cancelRequests();
        }
        context.scheduler().releasePermit(session.getShard());
    }

    private void releaseUnusedPermit() {
        if (!permitRetained) {
            context.scheduler().releasePermit(session.getShard());
        }
    }

    private int getCoordinatorId() {
        return session.getContext()
                .writer()
                .getCoordinatorReplicas()
                .getOffsetsReplicas(session.getShard().index())
                .leader();
    }

    private long getGapNanos(TranslationTransaction finished) {
        return standby == null
                ? TRANSACTION_GAP_NANOS
                : Math.max(
                        TRANSACTION_GAP_NANOS,
                        Math.min(finished.getDurationNanos() / DURATION_PER_STANDBY_GAP, MAX_STANDBY_GAP_NANOS));
    }

    private void openStandby(TranslationTransaction running) {
        removeDiscardedStandby();
        // A transaction that waits for its predecessor or for a permit uses up its timeout.
        ShardProducer next = standby == null
                        && !running.isBeginning()
                        && running.getDurationNanos() >= standbyDelayNanos
                        && context.producers().isRotating()
                        && !context.scheduler().isBrokerFull(session.getShard(), getCoordinatorId())
                ? context.producers().findNextProducer(running.getProducer())
                : null;
        if (next != null) {
            standby = StandbyTransaction.openTransaction(context, next);
        }
        context.producers().updateTimeouts(running.getProducer(), standby == null ? null : standby.getProducer());
    }

    private void removeDiscardedStandby() {
        if (standby != null && standby.isDiscarded()) {
            standby.discardTransaction();
            permitRetained = false;
            standby = null;
        }
    }

    private void supersedeTransaction(long producerId) {
        context.reader().getOpenPositions(producerId).forEach(context.planner()::requestRewrite);
        context.producers().abortTransaction(claim.getIdIndex(producerId));
    }
}
