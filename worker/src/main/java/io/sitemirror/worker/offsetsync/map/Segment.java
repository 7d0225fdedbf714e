package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.proto.StoredSyncSegment;

/**
 * A part of a copy within which origin offsets and leader epochs increase. A divergence or a new incarnation of the
 * origin topic starts the next one.
 *
 * @param previousEnd the origin position at which the preceding segment ended
 * @param historyId the ID whose chain has the segment's records, or {@link HistoryEntry#NO_ID}. That of the last segment
 *     follows the origin's head.
 */
public record Segment(long copyOffset, OriginPosition start, LogPosition previousEnd, long historyId) {
    public Segment(long copyOffset, OriginPosition start, LogPosition previousEnd) {
        this(copyOffset, start, previousEnd, HistoryEntry.NO_ID);
    }

    public Segment withHistoryId(long id) {
        return new Segment(copyOffset, start, previousEnd, id);
    }

    /** Returns whether {@code other} differs at most in its history ID. */
    boolean hasSameBounds(Segment other) {
        return copyOffset == other.copyOffset && start.equals(other.start) && previousEnd.equals(other.previousEnd);
    }

    public static Segment fromProto(StoredSyncSegment stored) {
        return new Segment(
                stored.getCopyOffset(),
                new OriginPosition(
                        TopicIds.fromProto(stored.getOriginTopicId()),
                        stored.getStartLeaderEpoch(),
                        stored.getStartOffset()),
                new LogPosition(stored.getPreviousEndLeaderEpoch(), stored.getPreviousEndOffset()),
                stored.getHistoryId());
    }

    public StoredSyncSegment toProto() {
        return StoredSyncSegment.newBuilder()
                .setCopyOffset(copyOffset)
                .setOriginTopicId(TopicIds.toProto(start.topicId()))
                .setStartLeaderEpoch(start.leaderEpoch())
                .setStartOffset(start.offset())
                .setPreviousEndLeaderEpoch(previousEnd.leaderEpoch())
                .setPreviousEndOffset(previousEnd.offset())
                .setHistoryId(historyId)
                .build();
    }
}
