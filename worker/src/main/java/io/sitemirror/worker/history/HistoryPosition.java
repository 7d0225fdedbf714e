package io.sitemirror.worker.history;

import io.sitemirror.client.OriginPosition;
import org.apache.kafka.common.Uuid;

/**
 * An {@link OriginPosition} in one history of its partition.
 *
 * @param leaderEpoch that of the log entry before {@code offset}, or {@link OriginPosition#UNKNOWN_EPOCH}
 * @param historyId that of the same log entry, or {@link HistoryEntry#NO_ID}
 */
public record HistoryPosition(Uuid topicId, int leaderEpoch, long offset, long historyId) {
    public static HistoryPosition of(OriginPosition position, long historyId) {
        return new HistoryPosition(position.topicId(), position.leaderEpoch(), position.offset(), historyId);
    }

    public OriginPosition toOriginPosition() {
        return new OriginPosition(topicId, leaderEpoch, offset);
    }
}
