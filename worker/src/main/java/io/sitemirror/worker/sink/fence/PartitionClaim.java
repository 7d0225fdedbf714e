package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Takes over one partition without a marker of the primary ID, by continuing the partition's producer epoch and
 * sequence after a <em>claim marker</em>, which any unused transactional ID can write.
 *
 * <p>That marker fences nobody, but it moves every later batch away from the offset that a predecessor expects. The
 * predecessor therefore reads it, and stops, after at most one more batch. That batch and this session's first have the
 * same sequence, so the broker appends only one, and {@link FencedLog} reads which.
 * The package comment has the proof.
 */
final class PartitionClaim implements Cancellable {
    /** After this time without an epoch, the offset syncs supply the primary producer ID. */
    static final Duration COORDINATOR_TIMEOUT = Duration.ofMillis(500);

    private static final int TIMEOUT_TO_BACKOFF_RATIO = 10;
    /** 2^31 divided by the golden ratio, which keeps the sequences of nearby markers far apart. */
    private static final long SEQUENCE_STRIDE = 1_327_217_885;

    private final FenceScope scope;
    private final Function<FencePlan, FenceScan> scanFactory;
    private final Runnable onUnclaimable;
    private final Backoff markerTimeout = new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(20));
    private Cancellable operation = () -> {};
    private Cancellable timer = () -> {};

    /** Starts the claim. {@code onUnclaimable} runs if the partition needs an {@link EpochFence} instead. */
    PartitionClaim(FenceScope scope, Function<FencePlan, FenceScan> scanFactory, Runnable onUnclaimable) {
        this.scope = scope;
        this.scanFactory = scanFactory;
        this.onUnclaimable = onUnclaimable;
        startAttempt();
    }

    /** A sink aborts no other transaction, and a coordinator that aborts one increments the epoch. */
    static boolean isClaimMarker(LogBatch batch) {
        return batch.kind() == LogBatch.Kind.ABORT_MARKER && batch.producerEpoch() == 0;
    }

    /**
     * Returns the first sequence after the claim marker at {@code markerOffset} if the broker has no producer state. It
     * then accepts any batch, also that of a predecessor whose state has expired. With the highest epoch, and a
     * sequence that is neither 0 nor near a predecessor's, each of the two batches excludes the other.
     */
    static int getInitialSequence(long markerOffset) {
        return 1 + Math.floorMod((markerOffset + 1) % Integer.MAX_VALUE * SEQUENCE_STRIDE, Integer.MAX_VALUE);
    }

    @Override
    public void cancel() {
        operation.cancel();
        timer.cancel();
    }

    private void startAttempt() {
        KafkaException error = scope.appender().findWriteError();
        if (error == null) {
            int leaderEpoch = scope.appender().getLeaderEpoch();
            operation = scope.findHighWatermark(endOffset -> operation = scope.findProducerStates(states -> {
                Attempt attempt = new Attempt(leaderEpoch, endOffset, states);
                operation = attempt;
                attempt.findPrimary();
            }));
        } else {
            scope.onError().accept(error);
            scheduleAttempt();
        }
    }

    private void scheduleAttempt() {
        operation.cancel();
        timer.cancel();
        timer = scope.boundary()
                .schedule(markerTimeout.nextDelay().dividedBy(TIMEOUT_TO_BACKOFF_RATIO), this::startAttempt);
    }

    /**
     * Finds the primary producer ID, and then writes the marker of a transactional ID that has none in this partition.
     */
    private final class Attempt implements Cancellable {
        private final Scheduler scheduler = scope.boundary();
        private final int leaderEpoch;
        private final long endOffset;
        private final Map<Long, ProducerState> states;
        private @Nullable MarkerWriter writer;
        private @Nullable FenceScan scan;
        private boolean ended;

        Attempt(int leaderEpoch, long endOffset, Map<Long, ProducerState> states) {
            this.leaderEpoch = leaderEpoch;
            this.endOffset = endOffset;
            this.states = states;
        }

        @Override
        public void cancel() {
            ended = true;
            if (scan != null) {
                scan.cancel();
            }
        }

        /** Uses the first answer of the session's epoch, the incomplete transaction and the offset syncs. */
        void findPrimary() {
            ProducerSession session = scope.session();
            if (session.isPrimaryStalled()) {
                // The monitor's result may be older than a change of the producer ID.
                scope.context()
                        .transactions
                        .findPreparedTransaction(
                                session.getShard().getTransactionalId(),
                                result -> result.ifPresentOrElse(
                                        transaction -> claimAs(transaction.producer()), this::awaitSessionEpoch),
                                error -> {
                                    if (!ended) {
                                        scope.onError().accept(error);
                                        scheduleAttempt();
                                    }
                                });
            } else {
                awaitSessionEpoch();
            }
        }

        private boolean hasPrimaryOrEnded() {
            return ended || writer != null;
        }

        private void awaitSessionEpoch() {
            if (ended) {
                return;
            }
            timer = scheduler.schedule(
                    COORDINATOR_TIMEOUT,
                    () -> scope.context()
                            .syncs
                            .findStoredTail(scope.appender().getPartition(), this::claimAsStoredProducer));
            MarkerWriter primaryWriter = scope.session().getPrimaryWriter();
            primaryWriter.awaitIdentity(
                    this::hasPrimaryOrEnded,
                    () -> {
                        ProducerState state =
                                states.get(primaryWriter.getIdentity().producerId());
                        if (state != null
                                && state.epoch() <= primaryWriter.getIdentity().epoch()) {
                            claimAs(primaryWriter.getIdentity());
                        } else {
                            onUnclaimable.run();
                        }
                    },
                    scope.onError());
        }

        private void claimAsStoredProducer(@Nullable StoredTail stored) {
            // Epoch 0 may be that of a backfill ID.
            if (stored != null && stored.producerEpoch() > 0 && states.containsKey(stored.producerId())) {
                claimAs(new ProducerIdentity(
                        scope.session().getShard().getTransactionalId(), stored.producerId(), stored.producerEpoch()));
            }
        }

        private void claimAs(ProducerIdentity primary) {
            if (!hasPrimaryOrEnded()) {
                MarkerWriter claimWriter = scope.session()
                        .getUnusedClaimWriter(scope.appender().getPartition().topicPartition());
                writer = claimWriter;
                timer.cancel();
                timer = scheduler.schedule(markerTimeout.getDelay(), () -> checkProgress(claimWriter));
                claimWriter.awaitIdentity(
                        () -> ended,
                        scope.boundary().guardTask(() -> startScan(claimWriter, primary)),
                        scope.onError());
            }
        }

        /** Another ID helps only if this one is stalled. On a slow cluster it would add to the queue. */
        private void checkProgress(MarkerWriter claimWriter) {
            if (scan != null && scan.hasReadMarker()) {
                return;
            }
            Duration remaining =
                    markerTimeout.getDelay().minusNanos(scheduler.getNanoTime() - claimWriter.getProgressNanos());
            if (remaining.toNanos() > 0) {
                timer = scheduler.schedule(remaining, () -> checkProgress(claimWriter));
            } else if (scan != null && scan.isReading()) {
                timer = scheduler.schedule(COORDINATOR_TIMEOUT, () -> checkProgress(claimWriter));
            } else {
                scope.onError()
                        .accept(new TimeoutException("The partition did not get a transaction marker within "
                                + markerTimeout.getDelay().toMillis() + " ms."));
                scheduleAttempt();
            }
        }

        private void startScan(MarkerWriter claimWriter, ProducerIdentity primary) {
            if (claimWriter.getIdentity().epoch() != 0) {
                scheduleAttempt();
                return;
            }
            scope.context().recordClaimProducerId(claimWriter.getIdentity().producerId());
            ProducerState state = states.get(primary.producerId());
            short epoch = state == null ? primary.epoch() : state.epoch();
            scan = scanFactory.apply(new FencePlan(
                    claimWriter,
                    new ProducerIdentity(primary.transactionalId(), primary.producerId(), epoch),
                    state == null ? FencePlan.NO_SEQUENCE : state.nextSequence(),
                    Math.max(epoch, primary.epoch()),
                    endOffset,
                    states,
                    new FencePlan.Claim(leaderEpoch, PartitionClaim.this::scheduleAttempt)));
        }
    }
}
