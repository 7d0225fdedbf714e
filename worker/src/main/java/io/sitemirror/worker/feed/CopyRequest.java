package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.FeedRequest;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer for the origin records that follow {@code position} in the peer's copy.
 *
 * @param lastRecord the last record of the target's copy, which the peer must hold too. It is null if no record has
 *     been copied since the stream started, diverged or passed a loss.
 * @param minLeaderEpoch the target may already hold records with a lower leader epoch after {@code position}
 * @param originSuccessor if present, only records that the origin has lost are requested
 * @param follow whether the stream continues when the peer's copy grows
 */
public record CopyRequest(
        OriginPosition position,
        @Nullable RecordFingerprint lastRecord,
        int minLeaderEpoch,
        @Nullable Successor originSuccessor,
        boolean follow) {
    /**
     * How the origin continues: with an entry of a new leader epoch at {@code offset}.
     *
     * @param record that entry, unless the target has received only skipped offsets of the epoch
     */
    public record Successor(
            int leaderEpoch, long offset, @Nullable RecordFingerprint record) {
        /** Returns whether the origin lacks {@code candidate}, which is the next record of a copy. */
        public boolean lacksRecord(RecordFingerprint candidate) {
            return candidate.coordinates().leaderEpoch() < leaderEpoch
                    || (candidate.coordinates().offset() <= offset && !candidate.equals(record));
        }
    }

    /** Decodes a subscription that has copy options. */
    public static CopyRequest fromProto(FeedRequest.Subscribe subscribe) {
        Uuid topicId = TopicIds.fromProto(subscribe.getTopicId());
        FeedRequest.CopyOptions options = subscribe.getCopy();
        RecordFingerprint originRecord =
                options.hasOriginRecord() ? RecordFingerprint.fromProto(topicId, options.getOriginRecord()) : null;
        return new CopyRequest(
                new OriginPosition(
                        topicId,
                        subscribe.getPosition().getLeaderEpoch(),
                        subscribe.getPosition().getOffset()),
                subscribe.hasLastRecord() ? RecordFingerprint.fromProto(topicId, subscribe.getLastRecord()) : null,
                options.getMinLeaderEpoch(),
                options.hasOriginLeaderEpoch()
                        ? new Successor(options.getOriginLeaderEpoch(), options.getOriginOffset(), originRecord)
                        : null,
                options.getFollow());
    }

    public CopyRequest withPosition(OriginPosition newPosition) {
        return new CopyRequest(newPosition, lastRecord, minLeaderEpoch, originSuccessor, follow);
    }

    public CopyRequest withFollow() {
        return new CopyRequest(position, lastRecord, minLeaderEpoch, originSuccessor, true);
    }

    FeedRequest.CopyOptions encodeOptions() {
        FeedRequest.CopyOptions.Builder options = FeedRequest.CopyOptions.newBuilder()
                .setMinLeaderEpoch(minLeaderEpoch)
                .setFollow(follow);
        if (originSuccessor != null) {
            options.setOriginLeaderEpoch(originSuccessor.leaderEpoch()).setOriginOffset(originSuccessor.offset());
            if (originSuccessor.record() != null) {
                options.setOriginRecord(originSuccessor.record().toProto());
            }
        }
        return options.build();
    }
}
