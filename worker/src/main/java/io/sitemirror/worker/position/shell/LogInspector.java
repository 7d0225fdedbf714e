package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Describes what follows a position in a local log. An empty result waits for an offset lookup. */
record LogInspector(MirrorScope scope, OffsetTranslator offsets) {
    /** Considers at least the records that an origin had at {@code nanoTime}, or that a copy is known to have. */
    Optional<Boolean> hasRecordsFrom(TopicPartition partition, OriginPosition position, long nanoTime) {
        if (scope.isOrigin(partition)) {
            long endOffset = offsets.findLogEnd(partition, nanoTime);
            return Optional.ofNullable(offsets.toLocal(partition, position))
                    .filter(start -> endOffset >= 0)
                    .map(start -> start.offset() < endOffset);
        }
        Optional<ConvertedCommit> end = convertCopyEnd(partition);
        return convertPosition(partition, position)
                .flatMap(start -> end.map(last ->
                        !last.position().topicId().equals(start.position().topicId())
                                || last.position().offset() != start.position().offset()));
    }

    /** Returns whether a copy lacks origin records after {@code offset}, which another site may hold. */
    Optional<Boolean> hasGapAfter(TopicPartition partition, long offset) {
        if (scope.isOrigin(partition)) {
            return Optional.of(false);
        }
        return convertCopyEnd(partition)
                .flatMap(end -> end.gaps() == null || end.gaps().isEmpty()
                        ? Optional.of(false)
                        : convertOffset(partition, offset).map(start -> !Objects.equals(start.gaps(), end.gaps())));
    }

    /** Returns whether a copy holds records that its origin has lost, from {@code offset} or, if that is -1, {@code position}. */
    Optional<Boolean> hasLostTailAfter(TopicPartition partition, long offset, OriginPosition position) {
        List<OriginGap> gaps = scope.isOrigin(partition) ? List.of() : offsets.findGaps(partition);
        if (gaps == null) {
            return Optional.empty();
        }
        List<OriginGap> lostTails = gaps.stream().filter(OriginGap::isLostTail).toList();
        if (lostTails.isEmpty()) {
            return Optional.of(false);
        }
        return (offset < 0 ? convertPosition(partition, position) : convertOffset(partition, offset))
                .map(start -> lostTails.stream()
                        .filter(gap -> start.gaps() == null || !start.gaps().contains(gap))
                        .anyMatch(gap ->
                                gap.start().topicId().equals(start.position().topicId())
                                        && gap.start().offset()
                                                > start.position().offset()));
    }

    /** Returns whether consumers at both offsets receive the same record next. A takeover appends a marker to a copy. */
    Optional<Boolean> isSameRecord(TopicPartition partition, long offset, long otherOffset) {
        if (offset == otherOffset || offset < 0 || scope.isOrigin(partition)) {
            return Optional.of(offset == otherOffset);
        }
        Optional<ConvertedCommit> other = convertOffset(partition, otherOffset);
        return convertOffset(partition, offset)
                .flatMap(first -> other.map(second -> first.exact() && first.equals(second)));
    }

    Optional<ConvertedCommit> convertCopyEnd(TopicPartition partition) {
        // A position after all epochs is clamped to the known end without a lookup.
        return Optional.ofNullable(scope.topics().get(partition.topic()))
                .flatMap(topic -> convertPosition(
                        partition, new OriginPosition(topic.originId(), Integer.MAX_VALUE, Long.MAX_VALUE / 2)));
    }

    /** Unlike {@link #convertCopyEnd}, omits trailing markers and aborted records, which no peer sends. Without a record, the offset is 0. */
    Optional<OriginPosition> findLastRecordEnd(TopicPartition partition) {
        Uuid localId = scope.findLocalTopicId(partition);
        MappedRecords map = localId == null ? null : offsets.findStoredMap(new TopicIdPartition(localId, partition));
        return convertCopyEnd(partition)
                .map(end -> map == null
                        ? end.position()
                        : Objects.requireNonNullElse(
                                map.getPositionAfterLastRecord(),
                                end.withOffset(0).position()));
    }

    private Optional<ConvertedCommit> convertPosition(TopicPartition partition, OriginPosition position) {
        return Optional.ofNullable(offsets.toLocal(partition, position))
                .flatMap(local -> convertOffset(partition, local.offset()));
    }

    /** The commit time is irrelevant without a leader epoch. */
    private Optional<ConvertedCommit> convertOffset(TopicPartition partition, long offset) {
        return Optional.ofNullable(offsets.convertCommit(partition, offset, OriginPosition.UNKNOWN_EPOCH, 0));
    }
}
