package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.session.ShardPosition;
import java.util.List;
import org.apache.kafka.common.KafkaException;

/** Receives the outcomes of the writes that it has planned. Each write and position is one that it created. */
public interface WritePlanner {
    /** Returns whether nothing has happened since {@code write} was planned that it must not overwrite. */
    boolean isStillValid(OffsetWrite write);

    /** Records that the broker holds the offset of {@code write}. */
    void confirmWrite(OffsetWrite write);

    /** Queues a write of an aborted transaction again. */
    void retryWrite(OffsetWrite write);

    void rejectWrite(OffsetWrite write, KafkaException error);

    /** Queues {@code positions}, which a transaction did not send, before all others. */
    void prependPositions(List<ShardPosition> positions);

    /** Translates {@code position} again even if its value is unchanged. */
    void requestRewrite(ShardPosition position);
}
