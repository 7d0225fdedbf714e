package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import java.time.Duration;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** Translates the positions of one local partition, and reports when a result may have changed. */
abstract sealed class PartitionTranslator implements LocalLog.Listener permits OriginTranslator, CopyTranslator {
    final PartitionReader reader;
    final LocalLog log;
    private final OffsetTranslator.ChangeListener changeListener;
    /** Whether a null or clamped result was returned since the last notification. */
    private boolean resultPending;

    PartitionTranslator(
            PartitionReader reader,
            LeaderEpochs leaderEpochs,
            Duration endLookupDelay,
            OffsetTranslator.ChangeListener changeListener) {
        this.reader = reader;
        this.changeListener = changeListener;
        this.log = new LocalLog(reader, leaderEpochs, endLookupDelay, this);
    }

    /** Converts a commit whose {@code leaderEpoch} is -1 or at most the current one. */
    abstract @Nullable OriginPosition findOriginPosition(long offset, int leaderEpoch);

    abstract @Nullable LocalPosition findLocalPosition(OriginPosition position);

    /** Discards all that was derived from the log in an earlier leader epoch. */
    void discardDerivedState() {}

    /** Applies the updates that were deferred until the next query. */
    void prepareQuery() {}

    final TopicIdPartition getPartition() {
        return reader.getPartition();
    }

    final @Nullable OriginPosition toOrigin(long offset, int leaderEpoch) {
        prepareQuery();
        // An epoch that this partition has not reached was committed by a tool for another cluster's log.
        OriginPosition result = log.isLoaded() && log.checkLeaderEpoch(leaderEpoch)
                ? findOriginPosition(Math.max(0, offset), leaderEpoch > log.getLeaderEpoch() ? -1 : leaderEpoch)
                : null;
        resultPending |= result == null;
        return result;
    }

    final @Nullable LocalPosition toLocal(OriginPosition position) {
        prepareQuery();
        LocalPosition result = log.isLoaded() ? findLocalPosition(position) : null;
        resultPending |= result == null || result.kind() == LocalPosition.Kind.CLAMPED;
        return result;
    }

    final void onMetadataUpdate() {
        if (log.updateLeaderEpoch()) {
            discardDerivedState();
            onInvalidation();
        }
    }

    @Override
    public final void onLookupComplete() {
        if (resultPending) {
            notifyListener(false);
        }
    }

    @Override
    public final void onInvalidation() {
        notifyListener(true);
    }

    private void notifyListener(boolean invalidated) {
        resultPending = false;
        changeListener.onChange(getPartition().topicPartition(), invalidated);
    }
}
