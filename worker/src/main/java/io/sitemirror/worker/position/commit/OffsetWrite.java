package io.sitemirror.worker.position.commit;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.session.ShardPosition;
import org.jspecify.annotations.Nullable;

/** An offset that a transaction is to commit. */
public interface OffsetWrite {
    ShardPosition position();

    long getOffset();

    String getMetadata();

    /** Returns the origin position to store for record filters if the offset is clamped, otherwise null. */
    @Nullable
    OriginPosition getUnclamped();

    /** Returns the site of the translated checkpoint. */
    String getSource();
}
