package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Converts exactly between the offsets of a local partition, an origin or a copy, and origin coordinates. All calls
 * and callbacks are on one scheduler.
 *
 * <p>A null result means "not known yet": the translator loads what it lacks, then calls the change listener.
 */
public interface OffsetTranslator {
    /**
     * Converts a committed offset.
     *
     * @param leaderEpoch the local leader epoch in the commit, or -1
     */
    @Nullable
    OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch);

    /** Returns the local offset of the first record that a consumer at {@code position} has not read. */
    @Nullable
    LocalPosition toLocal(TopicPartition partition, OriginPosition position);

    /**
     * Sets the listener that is called when a null or clamped result for a partition may have changed, or when earlier
     * results became invalid because the local log was truncated or recreated.
     */
    void setChangeListener(Consumer<TopicPartition> listener);
}
