package io.sitemirror.gateway.site;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.log.LocalPrefix;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.proto.LogDescription;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** One answer of the workers about a local partition, from which its records are numbered. Immutable. */
final class LogNumbering {
    /** No position has this incarnation or a later one. */
    private static final int UNREACHABLE_INCARNATION = Integer.MAX_VALUE;

    private final OriginHistory history;
    private final Incarnations incarnations;
    private final List<Segment> segments;
    private final LocalPrefix prefix;

    /** {@code slot} is that of the local site. */
    LogNumbering(LogDescription description, List<HistoryEntry> witnessedEntries, int slot) {
        history = HistoryCodec.decodeHistory(description.getHistory());
        incarnations = new Incarnations(history, witnessedEntries);
        segments =
                description.getSegmentsList().stream().map(Segment::fromProto).toList();
        prefix = findPrefix(description, slot);
    }

    LocalPrefix getPrefix() {
        return prefix;
    }

    private boolean hasRestore() {
        return incarnations.hasRestore();
    }

    List<Long> listSegmentStarts() {
        return segments.stream().skip(1).map(Segment::copyOffset).toList();
    }

    /** Returns whether a record that {@code earlier} has numbered may have another virtual offset here. */
    boolean renumbers(LogNumbering earlier) {
        return incarnations.renumbers(earlier.incarnations)
                || prefix.endOffset() != earlier.prefix.endOffset()
                || segments.size() > Math.max(1, earlier.segments.size())
                || (hasRestore() && !(earlier.hasRestore() && segments.equals(earlier.segments)));
    }

    /** A leader epoch is served only once it has its entry, so that a restore which loses it is recognized. */
    int findOriginIncarnation(Uuid topicId, int leaderEpoch, long offset) {
        HistoryEntry head = history.getHead();
        return head == null || !head.topicId().equals(topicId) || head.leaderEpoch() < leaderEpoch
                ? Provenance.UNKNOWN_INCARNATION
                : incarnations.findIncarnation(topicId, leaderEpoch, offset, history::getHeadId);
    }

    int findEpochBefore(Uuid topicId, long offset) {
        HistoryEntry head = history.getHead();
        return head == null || !head.topicId().equals(topicId)
                ? OriginPosition.UNKNOWN_EPOCH
                : history.findChainPosition(head.id(), topicId, offset).leaderEpoch();
    }

    /** A position in a lost tail gets the offset at which that was replaced. */
    @Nullable
    OriginPosition decodePosition(Uuid topicId, long position) {
        long endOffset = Long.MAX_VALUE;
        for (int index = history.chain().size() - 1; index >= 0; index--) {
            HistoryEntry entry = history.chain().get(index);
            int incarnation =
                    incarnations.findIncarnation(topicId, entry.leaderEpoch(), entry.startOffset(), entry::id);
            if (!entry.topicId().equals(topicId)
                    || !VirtualOffsets.isEncodable(incarnation, entry.leaderEpoch(), entry.startOffset())) {
                return null;
            }
            long start = VirtualOffsets.encodeOffset(incarnation, entry.leaderEpoch(), entry.startOffset());
            if (position >= start && VirtualOffsets.isSameEpoch(position, start)) {
                return new OriginPosition(
                        topicId, entry.leaderEpoch(), Math.min(endOffset, entry.startOffset() + position - start));
            }
            endOffset = entry.startOffset();
        }
        return null;
    }

    int predictOriginIncarnation(Uuid topicId, int leaderEpoch, long offset) {
        int incarnation = findOriginIncarnation(topicId, leaderEpoch, offset);
        if (incarnation != Provenance.UNKNOWN_INCARNATION) {
            return incarnation;
        }
        HistoryEntry head = history.getHead();
        long predecessorId = head != null && head.topicId().equals(topicId) ? head.id() : HistoryEntry.NO_ID;
        // Workers assign only odd IDs.
        List<HistoryEntry> chain = history.startEpoch(-2, topicId, Math.max(0, leaderEpoch), offset, predecessorId)
                .chain();
        return chain.get(chain.size() - 1).incarnation();
    }

    /** A segment that reuses the coordinates of its predecessor has no numbers until its origin has raised its incarnation. */
    int findCopyIncarnation(long localOffset, Uuid topicId, int leaderEpoch, long offset) {
        int index = segments.size() - 1;
        while (index >= 0 && segments.get(index).copyOffset() > localOffset) {
            index--;
        }
        int incarnation = findSegmentIncarnation(index, topicId, leaderEpoch, offset);
        if (index < 1 || !segments.get(index - 1).start().topicId().equals(topicId)) {
            return incarnation;
        }
        Segment segment = segments.get(index);
        LogPosition previousEnd = segment.previousEnd();
        boolean reuses = segment.start().offset() < previousEnd.offset()
                && leaderEpoch <= previousEnd.leaderEpoch()
                && incarnation
                        <= findSegmentIncarnation(
                                index - 1, topicId, previousEnd.leaderEpoch(), previousEnd.offset() - 1);
        return reuses ? Provenance.UNKNOWN_INCARNATION : incarnation;
    }

    private int findSegmentIncarnation(int index, Uuid topicId, int leaderEpoch, long offset) {
        return incarnations.findIncarnation(
                topicId,
                leaderEpoch,
                offset,
                () -> index < 0 ? HistoryEntry.NO_ID : segments.get(index).historyId());
    }

    private boolean hasHistory(Segment segment) {
        return incarnations.findRange(segment.start().topicId()) != null;
    }

    /**
     * A topic that never had records has no history either, and must not renumber its predecessors. The end of the last segment
     * is not known, but workers that stored an earlier history store one for any record, which waits for it.
     */
    private boolean isEmptySuccessor(int index) {
        return segments.subList(0, index).stream().anyMatch(this::hasHistory)
                && (index == segments.size() - 1
                        || segments.get(index + 1).previousEnd().offset()
                                <= segments.get(index).start().offset());
    }

    /** A topic without a history gets one only while its origin exports it. */
    private LocalPrefix findPrefix(LogDescription description, int slot) {
        Uuid exportedId = TopicIds.fromProto(description.getOriginTopicId());
        for (int index = segments.size() - 1; index >= 0; index--) {
            Uuid topicId = segments.get(index).start().topicId();
            boolean last = index == segments.size() - 1;
            if (hasHistory(segments.get(index)) || topicId.equals(exportedId) || isEmptySuccessor(index)) {
                continue;
            }
            if (last) {
                return new LocalPrefix(VirtualOffsets.MAX_LOCAL_OFFSET, slot, UNREACHABLE_INCARNATION, 0);
            }
            Segment next = segments.get(index + 1);
            IntSummaryStatistics range = incarnations.findRange(next.start().topicId());
            return new LocalPrefix(
                    next.copyOffset(), slot, range == null ? UNREACHABLE_INCARNATION : range.getMin(), 0);
        }
        if (description.getAdoptedEndOffset() == 0) {
            return LocalPrefix.NONE;
        }
        OriginPosition end = HistoryCodec.decodePosition(description.getAdoptedOriginEnd());
        IntSummaryStatistics range = incarnations.findRange(end.topicId());
        return range != null
                ? new LocalPrefix(description.getAdoptedEndOffset(), slot, range.getMax(), end.offset())
                : new LocalPrefix(
                        description.getAdoptedEndOffset(),
                        slot,
                        end.topicId().equals(exportedId) ? UNREACHABLE_INCARNATION : 0,
                        0);
    }
}
