package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.fence.UnstoredRecords;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the last of a copy's {@link UnstoredRecords} at the origin. The result is null if the origin may have changed since they were copied. */
final class UnstoredRecordProbe implements FeedListener, Cancellable {
    private static final Duration END_CHECK_INTERVAL = Duration.ofMillis(200);

    private final UnstoredRecords records;
    private final Consumer<@Nullable RecordFingerprint> onResult;
    private final FeedSubscription subscription;
    private final Cancellable endCheck;
    private RecordFingerprint lastRecord;
    private int missingCount;
    private boolean finished;

    UnstoredRecordProbe(
            Scheduler scheduler,
            OriginFeed feed,
            OriginPartition origin,
            UnstoredRecords records,
            Consumer<@Nullable RecordFingerprint> onResult) {
        this.records = records;
        this.onResult = onResult;
        lastRecord = records.previous();
        missingCount = records.recordCount();
        subscription = feed.resume(origin, records.previous().coordinates().getNextPosition(), this);
        long subscribedNanos = subscription.getCaughtUpNanos();
        endCheck = scheduler.scheduleRepeatedly(END_CHECK_INTERVAL, () -> {
            if (subscription.getCaughtUpNanos() > subscribedNanos) {
                finishProbe(null);
            }
        });
    }

    @Override
    public RecordFingerprint getLastRecord() {
        return lastRecord;
    }

    @Override
    public void onStart(OriginPosition position) {
        finishProbe(null);
    }

    @Override
    public void onOtherLastRecord(OtherLastRecord record) {
        finishProbe(null);
    }

    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        finishProbe(null);
    }

    @Override
    public void onDivergence(long previousOffset, OriginPosition divergence) {
        finishProbe(null);
    }

    @Override
    public void onBlock(RecordBlock block) {
        if (missingCount > block.records().size()) {
            missingCount -= block.records().size();
            if (!block.records().isEmpty()) {
                lastRecord = RecordFingerprint.of(
                        block.nextPosition().topicId(),
                        block.records().get(block.records().size() - 1));
            }
            subscription.releaseCredit(block.size());
            return;
        }
        OriginRecord record = block.records().get(missingCount - 1);
        finishProbe(
                record.timestamp() >= 0 && record.timestamp() == records.state().lastTimestamp()
                        ? RecordFingerprint.of(block.nextPosition().topicId(), record)
                        : null);
    }

    @Override
    public void cancel() {
        finished = true;
        subscription.cancel();
        endCheck.cancel();
    }

    void finishProbe(@Nullable RecordFingerprint result) {
        if (!finished) {
            cancel();
            onResult.accept(result);
        }
    }
}
