package io.sitemirror.worker.source;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.PeerFeed;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Forwards a target's inquiry about a local topic to its peer, over the connections of this worker's sink. */
public final class InquiryForwarder {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final Scheduler sinkScheduler;
    private @Nullable PeerFeed peers;

    InquiryForwarder(Scheduler sinkScheduler) {
        this.sinkScheduler = sinkScheduler;
    }

    /** Belongs to the sink's scheduler. */
    public void setPeers(PeerFeed newPeers) {
        peers = newPeers;
    }

    /** Runs {@code onAnswer} once on {@code executor}, the caller's. */
    Cancellable forwardInquiry(
            OriginPartition partition, CopyRequest request, Executor executor, Consumer<CopyListener.End> onAnswer) {
        Forwarding forwarding =
                new Forwarding(requireNonNull(request.inquiry()), end -> executor.execute(() -> onAnswer.accept(end)));
        sinkScheduler.execute(() -> forwarding.start(partition, request));
        return () -> sinkScheduler.execute(forwarding::stop);
    }

    private final class Forwarding implements CopyListener {
        private final CopyRequest.Inquiry inquiry;
        private final Consumer<End> onAnswer;
        private @Nullable CopySubscription subscription;
        private Cancellable check = () -> {};

        Forwarding(CopyRequest.Inquiry inquiry, Consumer<End> onAnswer) {
            this.inquiry = inquiry;
            this.onAnswer = onAnswer;
        }

        void start(OriginPartition partition, CopyRequest request) {
            PeerFeed feed = peers;
            if (feed == null || feed.isUnreachable(inquiry.peer(), inquiry.target())) {
                // A peer that has been dark since the target was current holds no record that the target lacks.
                long currentAgeMs = request.origin().currentAgeMs();
                boolean covered = feed != null
                        && currentAgeMs > 0
                        && (sinkScheduler.getNanoTime() - feed.getConnectionChangeNanos(inquiry.peer())) / 1_000_000
                                >= currentAgeMs;
                onEnd(covered ? End.COMPLETE : End.UNREACHABLE);
                return;
            }
            CopySubscription started = feed.subscribe(inquiry.peer(), partition, request, this);
            subscription = started;
            check = sinkScheduler.scheduleRepeatedly(CHECK_INTERVAL, () -> {
                if (feed.isUnreachable(inquiry.peer(), inquiry.target())
                        || started.getUnavailableNanos() >= CopySubscription.UNAVAILABLE_TIMEOUT_NANOS) {
                    onEnd(End.UNREACHABLE);
                }
            });
        }

        void stop() {
            check.cancel();
            if (subscription != null) {
                subscription.cancel();
                subscription = null;
            }
        }

        @Override
        public void onEnd(End end) {
            stop();
            onAnswer.accept(end);
        }

        @Override
        public void onFound(CopyStart start) {
            throw new IllegalStateException("Site " + inquiry.peer() + " has answered an inquiry with a stream");
        }

        @Override
        public void onHistory(OriginHistory history, long segmentHistoryId) {}

        @Override
        public void onBlock(RecordBlock block) {}
    }
}
