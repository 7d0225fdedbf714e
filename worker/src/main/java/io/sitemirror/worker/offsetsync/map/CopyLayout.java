package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Divides a copy's partition by the origin history of its records. The origin's log start says nothing about a former
 * topic or a lost tail, which are <em>replaced</em> records.
 *
 * @param sections in copy order
 */
public record CopyLayout(List<Section> sections) {
    /**
     * A range of copy offsets.
     *
     * @param originStartOffset no record has a lower origin offset
     * @param commonEndOffset the records below this origin offset belong to the origin's current history
     * @param hasReplacedRecords whether it may have any others
     * @param hasHeaders whether its records have origin headers, with increasing offsets
     */
    public record Section(
            long startOffset,
            long endOffset,
            long originStartOffset,
            long commonEndOffset,
            boolean hasReplacedRecords,
            boolean hasHeaders) {}

    /** {@code originTopicId} is zero if the origin does not export the partition. */
    public static CopyLayout create(OffsetMap map, @Nullable AdoptedPrefix prefix, Uuid originTopicId) {
        List<Section> sections = new ArrayList<>();
        List<Segment> segments = map.segments();
        // The lowest offset from which a later segment has copied the current topic again.
        long restartOffset = Long.MAX_VALUE;
        for (int index = segments.size() - 1; index >= 0; index--) {
            Segment segment = segments.get(index);
            boolean last = index == segments.size() - 1;
            boolean current = segment.start().topicId().equals(originTopicId);
            long originEndOffset =
                    last ? Long.MAX_VALUE : map.getSegmentEnd(index).offset();
            sections.add(
                    0,
                    new Section(
                            segment.copyOffset(),
                            last
                                    ? map.getRecordsEndOffset()
                                    : segments.get(index + 1).copyOffset(),
                            segment.start().offset(),
                            current ? Math.min(originEndOffset, restartOffset) : 0,
                            !current || restartOffset < originEndOffset,
                            true));
            if (current) {
                restartOffset = Math.min(restartOffset, segment.start().offset());
            }
        }
        long prefixEndOffset = prefix == null ? 0 : prefix.copyEndOffset();
        if (map.hasEvictedSegments() && !segments.isEmpty()) {
            long commonEndOffset = restartOffset == Long.MAX_VALUE ? 0 : restartOffset;
            sections.add(
                    0, new Section(prefixEndOffset, segments.get(0).copyOffset(), 0, commonEndOffset, true, false));
        }
        if (prefix != null) {
            boolean current = prefix.originEnd().topicId().equals(originTopicId);
            long originEndOffset = prefix.originEnd().offset();
            sections.add(
                    0,
                    new Section(
                            0,
                            prefixEndOffset,
                            0,
                            current ? Math.min(originEndOffset, restartOffset) : 0,
                            !current || restartOffset < originEndOffset,
                            false));
        }
        return new CopyLayout(List.copyOf(sections));
    }

    /** Returns the section that has {@code copyOffset}, or null. */
    public @Nullable Section findSection(long copyOffset) {
        for (Section section : sections) {
            if (section.startOffset() <= copyOffset && copyOffset < section.endOffset()) {
                return section;
            }
        }
        return null;
    }

    /** Returns the copy offset from which on no record is replaced. */
    public long getReplacedEndOffset() {
        return sections.stream()
                .filter(Section::hasReplacedRecords)
                .mapToLong(Section::endOffset)
                .max()
                .orElse(0);
    }

    /** Returns the origin offset at which the copy's last history starts, or {@link Long#MAX_VALUE} if that is replaced too. */
    public long getCurrentStartOffset() {
        return sections.isEmpty() || sections.get(sections.size() - 1).hasReplacedRecords()
                ? Long.MAX_VALUE
                : sections.get(sections.size() - 1).originStartOffset();
    }
}
