package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.worker.kafka.fetch.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an {@link OffsetMap} that changes with each append.
 *
 * @param localLeaderEpoch the copy's log had the described content in this leader epoch or a later one
 * @param originEnd the copy is complete up to this position of the last segment's origin topic
 * @param endsWithLoss whether retention deleted origin records between the last copied record and {@code originEnd}
 * @param ranges in copy order. Any range may be omitted except the one with the copy's last record.
 * @param lastRecord describes the last record of {@code ranges}; null if the writer has neither appended nor read it
 */
public record SyncProgress(
        SyncVersion version,
        int localLeaderEpoch,
        long copyEndOffset,
        LogPosition originEnd,
        boolean endsWithLoss,
        List<OffsetRange> ranges,
        @Nullable LastRecord lastRecord) {
    /** Returns whether this is a later state of {@code previous} in the same leader epoch and with no new range. */
    public boolean extendsLastRangeOf(SyncProgress previous) {
        return version.hasSameSegments(previous.version)
                && version.sequence() > previous.version.sequence()
                && localLeaderEpoch == previous.localLeaderEpoch
                && ranges.size() == 1
                && !previous.ranges.isEmpty()
                && ranges.get(0).copyOffset()
                        == previous.ranges.get(previous.ranges.size() - 1).copyOffset();
    }
}
