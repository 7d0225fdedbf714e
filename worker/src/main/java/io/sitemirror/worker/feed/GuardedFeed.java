package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Runs the events of {@code feed} inside {@code boundary}. */
public record GuardedFeed(OriginFeed feed, FaultBoundary boundary) implements OriginFeed {
    @Override
    public FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener) {
        GuardedListener guarded = new GuardedListener(listener);
        return guarded.bindSubscription(feed.resume(partition, position, guarded));
    }

    @Override
    public FeedSubscription start(OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
        GuardedListener guarded = new GuardedListener(listener);
        return guarded.bindSubscription(feed.start(partition, topicId, start, guarded));
    }

    private final class GuardedListener implements FeedListener {
        private final FeedListener listener;
        private Cancellable subscription = () -> {};

        GuardedListener(FeedListener listener) {
            this.listener = listener;
        }

        FeedSubscription bindSubscription(FeedSubscription newSubscription) {
            subscription = newSubscription;
            return newSubscription;
        }

        @Override
        public @Nullable RecordFingerprint getLastRecord() {
            AtomicReference<@Nullable RecordFingerprint> lastRecord = new AtomicReference<>();
            deliverEvent(() -> lastRecord.set(listener.getLastRecord()));
            return lastRecord.get();
        }

        @Override
        public @Nullable OriginHistory getHistory() {
            AtomicReference<@Nullable OriginHistory> history = new AtomicReference<>();
            deliverEvent(() -> history.set(listener.getHistory()));
            return history.get();
        }

        @Override
        public int[] getReplicaIds() {
            return listener.getReplicaIds();
        }

        @Override
        public void onHistory(List<HistoryEntry> entries, long headId) {
            deliverEvent(() -> listener.onHistory(entries, headId));
        }

        @Override
        public void onStart(OriginPosition position) {
            deliverEvent(() -> listener.onStart(position));
        }

        @Override
        public void onOtherLastRecord(OtherLastRecord record) {
            deliverEvent(() -> listener.onOtherLastRecord(record));
        }

        @Override
        public void onEndOffset(long endOffset, long measuredNanos) {
            deliverEvent(() -> listener.onEndOffset(endOffset, measuredNanos));
        }

        @Override
        public void onOriginStalled() {
            deliverEvent(listener::onOriginStalled);
        }

        @Override
        public void onBlock(RecordBlock block) {
            deliverEvent(() -> listener.onBlock(block));
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            deliverEvent(() -> listener.onRecordsLost(firstLostOffset, nextPosition));
        }

        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            deliverEvent(() -> listener.onDivergence(previousOffset, divergence));
        }

        private void deliverEvent(Runnable event) {
            boundary.runTask(event);
            if (boundary.hasFailed()) {
                // The exception may have kept the owner from storing the subscription, which holds credit.
                subscription.cancel();
            }
        }
    }
}
