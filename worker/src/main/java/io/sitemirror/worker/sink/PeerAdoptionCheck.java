package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.RetentionLoss;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reports a peer's adopted records that one partition lacks. They have no origin coordinates, so only the origin can send them. */
final class PeerAdoptionCheck {
    private record Holder(String peer, OriginPosition adoptedEnd) {}

    private final PartitionProblems problems;
    private @Nullable Holder holder;

    PeerAdoptionCheck(PartitionProblems problems) {
        this.problems = problems;
    }

    void addAnswer(String peer, OriginPosition adoptedEnd) {
        if (holder == null || adoptedEnd.offset() > holder.adoptedEnd().offset()) {
            holder = new Holder(peer, adoptedEnd);
        }
    }

    /** Returns a peer with adopted records that the copy may lack and has not passed, or null. */
    @Nullable
    String getHolder() {
        return holder == null ? null : holder.peer();
    }

    /** With {@code exhausted}, neither the origin nor a peer has further records. */
    void checkCopy(OffsetMap map, CopySettings settings, int partition, boolean exhausted) {
        if (holder == null) {
            return;
        }
        OriginPosition end = holder.adoptedEnd();
        if (!lacksRecordBefore(end, map, settings, partition)) {
            holder = null;
        } else if (exhausted || hasPassed(end, map, settings)) {
            problems.reportAdoptedRecords(holder.peer(), end);
            holder = null;
        }
    }

    private static boolean lacksRecordBefore(OriginPosition end, OffsetMap map, CopySettings settings, int partition) {
        AdoptedPrefix prefix = settings.topic().adoptedPrefixes().get(partition);
        if (map.hasEvictedSegments() || (prefix != null && reaches(prefix.originEnd(), end))) {
            return false;
        }
        int[] earlierIndexes = IntStream.range(0, map.segments().size())
                .filter(index -> precedes(map.segments().get(index).start(), end))
                .toArray();
        if (earlierIndexes.length == 0) {
            return settings.getStart(partition).equals(StartPosition.EARLIEST)
                    && !settings.topic().history().lateStart();
        }
        return IntStream.of(earlierIndexes).noneMatch(index -> reaches(map.getSegmentEnd(index), end))
                || map.losses().stream()
                        .map(RetentionLoss::gap)
                        .anyMatch(gap -> precedes(gap.start(), end) && reaches(gap.end(), end));
    }

    private static boolean hasPassed(OriginPosition end, OffsetMap map, CopySettings settings) {
        if (map.segments().isEmpty()) {
            return false;
        }
        OriginPosition position = map.getSegmentEnd(map.segments().size() - 1);
        return position.topicId().equals(end.topicId())
                ? reaches(position, end)
                : position.topicId().equals(settings.topic().origin().topicId());
    }

    private static boolean precedes(OriginPosition position, OriginPosition end) {
        return position.topicId().equals(end.topicId()) && position.offset() < end.offset();
    }

    private static boolean reaches(OriginPosition position, OriginPosition end) {
        return position.topicId().equals(end.topicId()) && position.offset() >= end.offset();
    }
}
