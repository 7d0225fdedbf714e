package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.state.MirrorScope;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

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

    Optional<ConvertedCommit> convertCopyEnd(TopicPartition partition) {
        // A position after all epochs is clamped to the known end without a lookup.
        return Optional.ofNullable(scope.topics().get(partition.topic()))
                .flatMap(topic -> convertPosition(
                        partition, new OriginPosition(topic.originId(), Integer.MAX_VALUE, Long.MAX_VALUE / 2)));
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
