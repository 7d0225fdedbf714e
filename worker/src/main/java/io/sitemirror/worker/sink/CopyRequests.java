package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.offsetsync.StoredTail;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.OptionalInt;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Derives from a copy's offset map what its peers may send without causing a repeated record or a gap. */
final class CopyRequests {
    private CopyRequests() {}

    static OffsetMap getMap(PartitionRecorder recorder) {
        return (OffsetMap) recorder.getMap();
    }

    /** Returns the request for the records after the copy's end, or null if a peer could not validate that end. */
    static @Nullable CopyRequest createContinuation(
            OffsetMap map, CopyRequest.@Nullable Successor successor, boolean adopted) {
        int lastIndex = map.segments().size() - 1;
        if (lastIndex < 0) {
            return null;
        }
        OriginPosition position = map.getSegmentEnd(lastIndex);
        OffsetRange lastRange = map.getLastRange();
        RecordFingerprint lastRecord = null;
        if (lastRange != null
                && map.findSegmentIndex(lastRange.copyOffset()) == lastIndex
                && !map.progress().endsWithLoss()) {
            StoredTail tail = map.getStoredTail();
            if (tail == null) {
                return null;
            }
            lastRecord = tail.lastRecord();
            if (successor == null) {
                return new CopyRequest(position, lastRecord, OriginPosition.UNKNOWN_EPOCH, null, false);
            }
        } else if (adopted) {
            return null;
        }
        OptionalInt minLeaderEpoch = findMinLeaderEpoch(map, position);
        return minLeaderEpoch.isEmpty()
                ? null
                : new CopyRequest(position, lastRecord, minLeaderEpoch.getAsInt(), successor, false);
    }

    /** Returns the request for all records of {@code topicId}, or null if the copy may already hold some. */
    static @Nullable CopyRequest createStart(OffsetMap map, Uuid topicId) {
        if (map.hasEvictedSegments()
                || map.segments().stream()
                        .anyMatch(segment -> segment.start().topicId().equals(topicId))) {
            return null;
        }
        return new CopyRequest(
                new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0),
                null,
                OriginPosition.UNKNOWN_EPOCH,
                null,
                false);
    }

    /** Returns the first leader epoch after those of the lost tails that the copy holds beyond {@code position}. */
    private static OptionalInt findMinLeaderEpoch(OffsetMap map, OriginPosition position) {
        if (map.hasEvictedSegments()) {
            return OptionalInt.empty();
        }
        int minLeaderEpoch = OriginPosition.UNKNOWN_EPOCH;
        for (int index = 0; index < map.segments().size() - 1; index++) {
            OriginPosition end = map.getSegmentEnd(index);
            if (end.topicId().equals(position.topicId()) && end.offset() > position.offset()) {
                if (end.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH) {
                    return OptionalInt.empty();
                }
                minLeaderEpoch = Math.max(minLeaderEpoch, end.leaderEpoch() + 1);
            }
        }
        return OptionalInt.of(minLeaderEpoch);
    }
}
