package io.sitemirror.worker.position.exchange;

import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import java.util.List;
import java.util.function.Predicate;

/** The positions of one shard that one {@link ExportTarget} has yet to receive. */
public interface ShardExport {
    /** Queues those of the shard's {@code positions} that the target needs. It is called in every tick of the shard. */
    void queueChanges(List<? extends ShardPosition> positions);

    /** Queues the whole state of the groups that {@code groupFilter} selects. */
    void queueSnapshot(Predicate<String> groupFilter);

    boolean isEmpty();

    /** Moves queued positions to {@code encoder} until that is full, and returns whether the queue was emptied. */
    boolean encodePositions(CheckpointEncoder encoder);
}
