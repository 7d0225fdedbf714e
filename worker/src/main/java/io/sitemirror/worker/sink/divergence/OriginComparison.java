package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Subscribes at a copied record's origin offset to find whether the origin still has that record there.
 * The result is the position after the record, or nothing if the origin lost it. */
final class OriginComparison implements FeedListener, Cancellable {
    private static final Duration END_CHECK_INTERVAL = Duration.ofMillis(200);

    private final LogRecord copied;
    private final OriginHeader header;
    private final Consumer<Optional<OriginPosition>> onResult;
    private final FeedSubscription subscription;
    private final Cancellable endCheck;

    OriginComparison(
            SearchScope scope, LogRecord copied, OriginHeader header, Consumer<Optional<OriginPosition>> onResult) {
        this.copied = copied;
        this.header = header;
        this.onResult = onResult;
        subscription = scope.feed()
                .resume(
                        scope.origin(),
                        new OriginPosition(header.topicId(), OriginPosition.UNKNOWN_EPOCH, header.offset()),
                        this);
        long subscribedNanos = subscription.getCaughtUpNanos();
        // A stream that starts at the end of the log has no event.
        endCheck = scope.scheduler().scheduleRepeatedly(END_CHECK_INTERVAL, () -> {
            if (subscription.getCaughtUpNanos() > subscribedNanos) {
                finish(Optional.empty());
            }
        });
    }

    @Override
    public void cancel() {
        subscription.cancel();
        endCheck.cancel();
    }

    @Override
    public void onStart(OriginPosition position) {
        throw new IllegalStateException("A resumed stream started at " + position);
    }

    @Override
    public void onBlock(RecordBlock block) {
        finish(
                !block.records().isEmpty() && equalsCopy(block.records().get(0))
                        ? Optional.of(header.getNextPosition())
                        : Optional.empty());
    }

    /** No record before a deleted one can be skipped, so the search continues after it. */
    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        finish(Optional.of(new OriginPosition(header.topicId(), OriginPosition.UNKNOWN_EPOCH, header.offset() + 1)));
    }

    @Override
    public void onDivergence(long previousOffset, OriginPosition divergence) {
        finish(Optional.empty());
    }

    private boolean equalsCopy(OriginRecord record) {
        return RecordFingerprint.of(header.topicId(), record).equals(RecordFingerprint.of(header, copied))
                && Objects.equals(record.key(), copied.key())
                && Objects.equals(record.value(), copied.value());
    }

    private void finish(Optional<OriginPosition> position) {
        cancel();
        onResult.accept(position);
    }
}
