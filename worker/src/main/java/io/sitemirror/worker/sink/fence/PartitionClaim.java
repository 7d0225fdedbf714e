package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Takes over one partition while the primary ID can write no marker, by continuing the partition's producer epoch and sequence after a <em>claim marker</em>, which any unused transactional ID can write.
 *
 * <p>That marker fences nobody, but it moves every later batch away from the offset that a predecessor expects. The predecessor therefore reads it, and stops, after at most one more batch. That batch and this session's first have the same sequence, so the broker appends only one, and {@link FencedLog} reads which. See {@code journal/incomplete-transactions.md}.
 */
final class PartitionClaim implements Cancellable {
    private static final long INITIAL_MARKER_TIMEOUT_MS = 2_000;
    private static final long MAX_MARKER_TIMEOUT_MS = 20_000;
    private static final int TIMEOUT_TO_BACKOFF_RATIO = 10;
    /** 2^31 divided by the golden ratio, which keeps the sequences of nearby markers far apart. */
    private static final long SEQUENCE_STRIDE = 1_327_217_885;

    private final FenceScope scope;
    private final Function<FencePlan, FenceScan> scanFactory;
    private Cancellable operation = () -> {};
    private Cancellable timer = () -> {};
    private long markerTimeoutMs = INITIAL_MARKER_TIMEOUT_MS;

    PartitionClaim(FenceScope scope, Function<FencePlan, FenceScan> scanFactory) {
        this.scope = scope;
        this.scanFactory = scanFactory;
        startAttempt();
    }

    /** A sink aborts no other transaction, and a coordinator that aborts one increments the epoch. */
    static boolean isClaimMarker(LogBatch batch) {
        return batch.kind() == LogBatch.Kind.ABORT_MARKER && batch.producerEpoch() == 0;
    }

    /**
     * Returns the first sequence after the claim marker at {@code markerOffset} if the broker has no producer state. It then accepts any batch, also that of a predecessor whose state has expired. With the highest epoch, and a sequence that is neither 0 nor near a predecessor's, each of the two batches excludes the other.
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
            operation = scope.findHighWatermark(endOffset -> operation = new Attempt(leaderEpoch, endOffset));
        } else {
            scope.onError().accept(error);
            scheduleAttempt();
        }
    }

    private void scheduleAttempt() {
        operation.cancel();
        timer.cancel();
        timer = scope.context()
                .scheduler()
                .schedule(Duration.ofMillis(markerTimeoutMs / TIMEOUT_TO_BACKOFF_RATIO), this::startAttempt);
        markerTimeoutMs = Math.min(2 * markerTimeoutMs, MAX_MARKER_TIMEOUT_MS);
    }

    /** Reads the producer state, and then writes the marker of a transactional ID that has none in this partition. */
    private final class Attempt implements Cancellable {
        private final int leaderEpoch;
        private final long endOffset;
        private Cancellable lookup = () -> {};
        private @Nullable FenceScan scan;
        private boolean ended;

        Attempt(int leaderEpoch, long endOffset) {
            this.leaderEpoch = leaderEpoch;
            this.endOffset = endOffset;
            timer = scope.context().scheduler().schedule(Duration.ofMillis(markerTimeoutMs), () -> {
                if (scan == null || !scan.hasReadMarker()) {
                    scope.onError()
                            .accept(new TimeoutException("The partition did not get a transaction marker within "
                                    + markerTimeoutMs + " ms."));
                    scheduleAttempt();
                }
            });
            // The monitor's result may be older than a change of the producer ID.
            scope.context()
                    .transactions()
                    .findPreparedTransaction(
                            scope.session().getShard().getTransactionalId(),
                            result -> result.ifPresent(transaction -> findProducerStates(transaction.producer())),
                            error -> {
                                if (!ended) {
                                    scope.onError().accept(error);
                                }
                            });
        }

        @Override
        public void cancel() {
            ended = true;
            lookup.cancel();
            if (scan != null) {
                scan.cancel();
            }
        }

        private void findProducerStates(ProducerIdentity stalled) {
            if (!ended) {
                MarkerWriter writer = scope.session()
                        .getUnusedClaimWriter(scope.appender().getPartition().topicPartition());
                lookup = scope.findProducerStates(states -> writer.awaitIdentity(
                        () -> ended,
                        () -> startScan(
                                writer,
                                stalled,
                                states.getOrDefault(
                                        stalled.producerId(),
                                        new ProducerState(stalled.epoch(), FencePlan.NO_SEQUENCE, false))),
                        scope.onError()));
            }
        }

        private void startScan(MarkerWriter writer, ProducerIdentity stalled, ProducerState state) {
            if (writer.getIdentity().epoch() != 0) {
                scheduleAttempt();
                return;
            }
            scan = scanFactory.apply(new FencePlan(
                    writer,
                    new ProducerIdentity(stalled.transactionalId(), stalled.producerId(), state.epoch()),
                    state.nextSequence(),
                    Math.max(state.epoch(), stalled.epoch()),
                    endOffset,
                    new FencePlan.Claim(leaderEpoch, PartitionClaim.this::scheduleAttempt)));
        }
    }
}
