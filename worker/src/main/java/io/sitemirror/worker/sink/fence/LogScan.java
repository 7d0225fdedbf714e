package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/**
 * Reads a copy up to its high watermark, and further until it has read all required markers. A committed transaction
 * can miss a partition, so a marker counts only once it has been read, and is requested again until then.
 */
abstract class LogScan implements LogListener, Cancellable {
    private static final long INITIAL_MARKER_TIMEOUT_MS = 500;
    private static final long MAX_MARKER_TIMEOUT_MS = 30_000;

    final FenceScope scope;
    final ProducerIdentity primary;
    private final Map<MarkerWriter, Cancellable> missingMarkers = new LinkedHashMap<>();
    private Cancellable read = () -> {};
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
            if (batch.fencesProducer(primary)) {
                abort("was fenced by producer epoch " + batch.producerEpoch());
            } else {
                if (batch.isMarker()) {
                    removeMissingMarker(batch);
                }
                onBatch(batch);
            }
            if (cancelled) {
                return;
            }
        }
        if (missingMarkers.isEmpty() && chunk.nextPosition().offset() >= chunk.highWatermark()) {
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

    /** Cancels this scan and ends the session. */
    final void abort(String event) {
        cancel();
        scope.restartProducerSession(event);
    }

    /** Ends the session if {@code batch} is another one's claim marker, and returns whether it is. */
    final boolean abortIfClaimed(LogBatch batch) {
        boolean claimed =
                PartitionClaim.isClaimMarker(batch) && !scope.session().hasProducerId(batch.producerId());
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
        setRead(scope.context()
                .reader()
                .openCursor(scope.appender().getPartition(), position, IsolationLevel.READ_UNCOMMITTED, this));
    }

    /** Requests and requires a marker of {@code writer}. */
    final void requestMarker(MarkerWriter writer) {
        commitMarker(writer, INITIAL_MARKER_TIMEOUT_MS);
    }

    /** Requires a marker of {@code writer} that has been committed already. */
    final void expectMarker(MarkerWriter writer) {
        if (!missingMarkers.containsKey(writer)) {
            startMarkerTimeout(writer, INITIAL_MARKER_TIMEOUT_MS);
        }
    }

    private void commitMarker(MarkerWriter writer, long timeoutMs) {
        missingMarkers.put(
                writer,
                writer.requestMarker(scope.appender(), () -> startMarkerTimeout(writer, timeoutMs), scope.onError()));
    }

    private void startMarkerTimeout(MarkerWriter writer, long timeoutMs) {
        missingMarkers.put(
                writer,
                scope.context()
                        .scheduler()
                        .schedule(
                                Duration.ofMillis(timeoutMs),
                                () -> commitMarker(writer, Math.min(2 * timeoutMs, MAX_MARKER_TIMEOUT_MS))));
    }

    private void removeMissingMarker(LogBatch marker) {
        missingMarkers.keySet().stream()
                .filter(candidate -> candidate.hasWritten(marker))
                .findFirst()
                .map(missingMarkers::remove)
                .ifPresent(Cancellable::cancel);
    }
}
