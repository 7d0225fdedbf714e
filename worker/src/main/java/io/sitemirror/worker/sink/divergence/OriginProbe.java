package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** A short subscription whose result is an origin position, or nothing if the origin's log ends or diverges first. */
abstract class OriginProbe implements FeedListener, Cancellable {
    private static final Duration END_CHECK_INTERVAL = Duration.ofMillis(200);

    private final Consumer<Optional<OriginPosition>> onResult;
    private final FeedSubscription subscription;
    private final Cancellable endCheck;

    OriginProbe(SearchScope scope, OriginPosition start, Consumer<Optional<OriginPosition>> onResult) {
        this.onResult = onResult;
        subscription = scope.feed().resume(scope.origin(), start, this);
        long subscribedNanos = subscription.getCaughtUpNanos();
        // A stream that starts at the end of the log has no event.
        endCheck = scope.scheduler().scheduleRepeatedly(END_CHECK_INTERVAL, () -> {
            if (subscription.getCaughtUpNanos() > subscribedNanos) {
                onLogEnd();
            }
        });
    }

    @Override
    public final void cancel() {
        subscription.cancel();
        endCheck.cancel();
    }

    @Override
    public final void onStart(OriginPosition position) {
        throw new IllegalStateException("A resumed stream started at " + position);
    }

    @Override
    public void onDivergence(long previousOffset, OriginPosition divergence) {
        finishProbe(Optional.empty());
    }

    void onLogEnd() {
        finishProbe(Optional.empty());
    }

    final void skipBlock(RecordBlock block) {
        subscription.releaseCredit(block.size());
    }

    final void finishProbe(Optional<OriginPosition> position) {
        cancel();
        onResult.accept(position);
    }
}
