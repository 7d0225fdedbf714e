package io.sitemirror.worker.sink.status;

import io.sitemirror.worker.feed.FeedSubscription;
import org.jspecify.annotations.Nullable;

/** The latest time for which everything then readable at the origin is known to have left a {@link RecordQueue}. */
public final class CaughtUpClock {
    private @Nullable FeedSubscription subscription;
    private long subscribedNanos;
    private long receivedAllNanos;
    private long copiedAllNanos;
    private long sampledReceivedAllNanos;
    private int sampledEntryCount;

    public CaughtUpClock(long nowNanos) {
        receivedAllNanos = nowNanos;
        copiedAllNanos = nowNanos;
    }

    public long getCaughtUpNanos(int entryCount) {
        return entryCount == 0 ? getReceivedAllNanos() : copiedAllNanos;
    }

    public void onSubscribed(FeedSubscription newSubscription) {
        subscription = newSubscription;
        subscribedNanos = newSubscription.getCaughtUpNanos();
    }

    public void beforeUnsubscribe() {
        receivedAllNanos = getReceivedAllNanos();
        subscription = null;
    }

    public void beforeEntryAdded(int entryCount) {
        copiedAllNanos = getCaughtUpNanos(entryCount);
    }

    /** A busy partition's queue is never empty, so a sample takes effect once the entries before it are appended. */
    public void beforeHeadRemoved(int entryCount) {
        if (sampledEntryCount == 0) {
            sampledEntryCount = entryCount;
            sampledReceivedAllNanos = getReceivedAllNanos();
        }
        if (--sampledEntryCount == 0) {
            copiedAllNanos = sampledReceivedAllNanos;
        }
    }

    /** There is no subscription. Dropped entries no longer count as received. */
    public void beforeEntriesDropped(int entryCount) {
        receivedAllNanos = getCaughtUpNanos(entryCount);
        sampledEntryCount = 0;
    }

    /** A subscription reports its own start until it has caught up, which must not reset the lag. */
    public long getReceivedAllNanos() {
        return subscription != null && subscription.getCaughtUpNanos() > subscribedNanos
                ? subscription.getCaughtUpNanos()
                : receivedAllNanos;
    }
}
