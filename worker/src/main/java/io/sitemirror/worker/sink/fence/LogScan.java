package io.sitemirror.worker.sink.fence;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/**
 * Reads a copy up to its high watermark, and further until it has read all required markers. A committed transaction
 * can miss a partition, so a marker counts only once it has been read, and is requested again until then.
 */
abstract class LogScan implements LogListener, Cancellable {
    private static final Duration INITIAL_MARKER_TIMEOUT = Duration.ofMillis(500);
    private static final Duration MAX_MARKER_TIMEOUT = Duration.ofSeconds(30);

    final FenceScope scope;
    final ProducerIdentity primary;
    private final Map<MarkerWriter, Cancellable> missingMarkers = new LinkedHashMap<>();
    /** The applications whose transactional batches this scan has read. Their aborts are not claims. */
    private final Set<Long> transactionalProducerIds = new HashSet<>();

    private Cancellable read = () -> {};
    private boolean atLogEnd;
    private boolean cancelled;

    LogScan(FenceScope scope, ProducerIdentity primary) {
        this.scope = scope;
        this.primary = primary;
    }

    abstract void onBatch(LogBatch batch);

    /** Receives each chunk that ends at the high watermark with no marker missing, after its batches. */
    abstract void onLogEnd(LogChunk chunk);

    @Override
    public final void onChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if (batch.fencesProducer(primary)
                    && batch.isMarker()
                    && scope.session().getPrimaryWriter().hasWritten(batch)) {
                // The claim was made because this marker was late.
                cancel();
                scope.repeatTakeover();
            } else if (batch.fencesProducer(primary)) {
                abort("was fenced by producer epoch " + batch.producerEpoch());
            } else {
                if (batch.isMarker()) {
                    scope.context().recordBrokerTime(batch.maxTimestamp());
                    removeMissingMarker(batch);
                } else if (batch.kind() == LogBatch.Kind.TRANSACTIONAL) {
                    transactionalProducerIds.add(batch.producerId());
                }
                onBatch(batch);
            }
            if (cancelled) {
                return;
            }
        }
        atLogEnd = chunk.nextPosition().offset() >= chunk.highWatermark();
        if (missingMarkers.isEmpty() && atLogEnd) {
            onLogEnd(chunk);
        }
    }

    @Override
    public final void onError(KafkaException error) {
        scope.onError().accept(error);
    }

    @Override
    public final void cancel() {
        cancelled = true;
        read.cancel();
        missingMarkers.values().forEach(Cancellable::cancel);
    }

    final boolean isCancelled() {
        return cancelled;
    }

    final boolean isAtLogEnd() {
        return atLogEnd;
    }

    /**
     * A claim of this worker's former session counts as its own. That session ended before this one looked at the log, so it
     * never reads a marker that arrives later, and writes no batch after it.
     */
    final boolean isOtherOwnersClaim(LogBatch batch) {
        return PartitionClaim.isClaimMarker(batch)
                && !transactionalProducerIds.contains(batch.producerId())
                && !scope.session().hasProducerId(batch.producerId())
                && !scope.context().isOwnClaimProducerId(batch.producerId());
    }

    /** Cancels this scan and ends the session. */
    final void abort(String event) {
        cancel();
        scope.restartProducerSession(event);
    }

    /** Ends the session if {@code batch} is another one's claim marker, and returns whether it is. */
    final boolean abortIfClaimed(LogBatch batch) {
        boolean claimed = isOtherOwnersClaim(batch);
        if (claimed) {
            abort("was claimed by another owner at offset " + batch.baseOffset());
        }
        return claimed;
    }

    /** Replaces the pending operation, which {@link #cancel} stops. */
    final void setRead(Cancellable newRead) {
        read.cancel();
        read = newRead;
    }

    final void openCursor(LogPosition position) {
        atLogEnd = false;
        setRead(scope.getReader()
                .openCursor(scope.appender().getPartition(), position, IsolationLevel.READ_UNCOMMITTED, this));
    }

    /** Requests and requires a marker of {@code writer}. */
    final void requestMarker(MarkerWriter writer) {
        commitMarker(writer, new Backoff(INITIAL_MARKER_TIMEOUT, MAX_MARKER_TIMEOUT));
    }

    /** Requires a marker of {@code writer} that has been committed already. */
    final void expectMarker(MarkerWriter writer) {
        if (!missingMarkers.containsKey(writer)) {
            startMarkerTimeout(writer, new Backoff(INITIAL_MARKER_TIMEOUT, MAX_MARKER_TIMEOUT));
        }
    }

    private void commitMarker(MarkerWriter writer, Backoff timeout) {
        missingMarkers.put(
                writer,
                writer.requestMarker(scope.appender(), () -> startMarkerTimeout(writer, timeout), scope.onError()));
    }

    private void startMarkerTimeout(MarkerWriter writer, Backoff timeout) {
        missingMarkers.put(writer, scope.boundary().schedule(timeout.getDelay(), () -> {
            // The marker may be among the entries that a slow read has yet to deliver.
            if (atLogEnd
                    && scope.context().scheduler.getNanoTime() - writer.getProgressNanos()
                            >= INITIAL_MARKER_TIMEOUT.toNanos()) {
                timeout.nextDelay();
                commitMarker(writer, timeout);
            } else {
                startMarkerTimeout(writer, timeout);
            }
        }));
    }

    private void removeMissingMarker(LogBatch marker) {
        missingMarkers.keySet().stream()
                .filter(candidate -> candidate.hasWritten(marker))
                .findFirst()
                .ifPresent(writer -> {
                    writer.recordProgress();
                    requireNonNull(missingMarkers.remove(writer)).cancel();
                });
    }
}
