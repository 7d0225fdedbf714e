package io.sitemirror.worker.source;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the segments of a copy's offset map that can answer a {@link CopyRequest}. */
record CopySegments(OffsetMap map, CopyRequest request) {
    /** Returns the segments in the order in which they are tried. */
    List<Segment> findCandidates() {
        List<Segment> candidates = new ArrayList<>();
        OriginPosition position = request.position();
        Segment lastOfTopic = null;
        for (int index = 0; index < map.segments().size(); index++) {
            Segment segment = map.segments().get(index);
            if (!segment.start().topicId().equals(position.topicId())) {
                continue;
            }
            lastOfTopic = null;
            if (!mayServePosition(index)) {
                continue;
            }
            if (request.lastRecord() != null) {
                if (mayContainRecord(index, request.lastRecord().coordinates())) {
                    candidates.add(0, segment);
                }
            } else if (segment.start().offset() == position.offset()) {
                candidates.add(segment);
            } else if (segment.start().offset() < position.offset()
                    && position.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH) {
                lastOfTopic = segment;
            } else if (segment.start().offset() < position.offset()) {
                candidates.add(segment);
            }
        }
        // Without a last record or a leader epoch, nothing relates the position to the lost tail of an earlier segment.
        if (lastOfTopic != null) {
            candidates.add(lastOfTopic);
        }
        return candidates;
    }

    /** Returns whether the copy has not passed the position, so that it may answer the request when it has grown. */
    boolean isBehind() {
        OriginPosition position = request.position();
        if (map.segments().stream()
                .noneMatch(segment -> segment.start().topicId().equals(position.topicId()))) {
            return true;
        }
        OriginPosition end = map.getSegmentEnd(map.segments().size() - 1);
        return end.topicId().equals(position.topicId())
                && end.offset() <= position.offset()
                && (end.leaderEpoch() <= position.leaderEpoch()
                        || position.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH);
    }

    /** Returns whether a segment of the requested topic extends beyond the position. */
    boolean extendsBeyondPosition() {
        return IntStream.range(0, map.segments().size())
                .mapToObj(map::getSegmentEnd)
                .anyMatch(end -> end.topicId().equals(request.position().topicId())
                        && end.offset() > request.position().offset());
    }

    /** Returns the copy offset at which the segment with {@code index} ends. */
    static long getCopyEndOffset(OffsetMap map, int index) {
        return index == map.segments().size() - 1
                ? map.progress().copyEndOffset()
                : map.segments().get(index + 1).copyOffset();
    }

    private boolean mayServePosition(int index) {
        long endOffset = map.getSegmentEnd(index).offset();
        if (endOffset > request.position().offset()) {
            return true;
        }
        return request.follow()
                && index == map.segments().size() - 1
                && (request.lastRecord() != null
                        || endOffset == request.position().offset());
    }

    private boolean mayContainRecord(int index, OriginHeader record) {
        OriginPosition start = map.segments().get(index).start();
        OriginPosition end = map.getSegmentEnd(index);
        return start.offset() <= record.offset()
                && record.offset() < end.offset()
                && (record.leaderEpoch() <= end.leaderEpoch() || end.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH);
    }
}
