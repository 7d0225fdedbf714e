package io.sitemirror.worker.position.session;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.TranslationState;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A group's position in one local partition, as the reader, the transactions and the stores of a shard see it. */
public interface ShardPosition {
    long NO_OFFSET = -1;

    String getGroupName();

    TopicPartition getPartition();

    /** Returns the offset that the broker holds, or {@link #NO_OFFSET}. */
    long getCommittedOffset();

    /** Returns the origin position that the committed offset stands for while it is clamped, or null. */
    @Nullable
    OriginPosition getUnclamped();

    TranslationState getTranslationState();
}
