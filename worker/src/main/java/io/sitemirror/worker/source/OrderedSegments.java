package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import java.util.ArrayList;
import java.util.List;

/**
 * A copy's map without its {@link Segment#late} segments, so that the others follow each other in time. A target gets the late
 * records after an audit.
 *
 * @param indexes for each segment of {@code map}, its index in the complete map
 */
record OrderedSegments(OffsetMap map, List<Integer> indexes) {
    static OrderedSegments create(OffsetMap complete) {
        List<Segment> segments = new ArrayList<>();
        List<Integer> indexes = new ArrayList<>();
        // The first of the late segments that follow the last of the others.
        Segment firstLate = null;
        for (int index = 0; index < complete.segments().size(); index++) {
            Segment segment = complete.segments().get(index);
            if (segment.late()) {
                firstLate = firstLate == null ? segment : firstLate;
            } else {
                LogPosition previousEnd = (firstLate == null ? segment : firstLate).previousEnd();
                segments.add(new Segment(segment.copyOffset(), segment.start(), previousEnd, segment.historyId()));
                indexes.add(index);
                firstLate = null;
            }
        }
        if (segments.size() == complete.segments().size()) {
            return new OrderedSegments(complete, indexes);
        }
        SyncProgress progress = complete.progress();
        List<OffsetRange> ranges = progress.ranges().stream()
                .filter(range -> indexes.contains(complete.findSegmentIndex(range.copyOffset())))
                .toList();
        SyncProgress orderedProgress = new SyncProgress(
                progress.version(),
                progress.localLeaderEpoch(),
                firstLate == null ? progress.copyEndOffset() : firstLate.copyOffset(),
                firstLate == null ? progress.originEnd() : firstLate.previousEnd(),
                progress.endsWithLoss(),
                ranges,
                null);
        return new OrderedSegments(new OffsetMap(segments, complete.losses(), orderedProgress), indexes);
    }
}
