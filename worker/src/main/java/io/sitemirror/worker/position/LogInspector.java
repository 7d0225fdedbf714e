package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.state.MirrorScope;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/** Describes what follows a position in a local log. An empty result waits for an offset lookup. */
record LogInspector(MirrorScope scope, OffsetTranslator offsets) {
    Optional<Boolean> hasRecordsFrom(TopicPartition partition, OriginPosition position) {
        Optional<ConvertedCommit> end = convertLogEnd(partition);
        return convertPosition(partition, position).flatMap(start -> end.map(last ->
                !last.position().topicId().equals(start.position().topicId()) || last.position().offset() != start.position().offset()));
    }

    /** Returns whether a copy lacks origin records after {@code offset}, which another site may hold. */
    Optional<Boolean> hasGapAfter(TopicPartition partition, long offset) {
        if (scope.isOrigin(partition)) {
            return Optional.of(false);
        }
        return convertLogEnd(partition).flatMap(end -> end.gaps() == null || end.gaps().isEmpty() ? Optional.of(false)
                : convertOffset(partition, offset).map(start -> !Objects.equals(start.gaps(), end.gaps())));
    }

    private Optional<ConvertedCommit> convertLogEnd(TopicPartition partition) {
        // An origin would wait for the highest epoch to begin; in a copy, that epoch selects the last segment.
        int leaderEpoch = scope.isOrigin(partition) ? OriginPosition.UNKNOWN_EPOCH : Integer.MAX_VALUE;
        return Optional.ofNullable(scope.topics().get(partition.topic()))
                .flatMap(topic -> convertPosition(partition, new OriginPosition(topic.originId(), leaderEpoch, Long.MAX_VALUE / 2)));
    }

    private Optional<ConvertedCommit> convertPosition(TopicPartition partition, OriginPosition position) {
        return Optional.ofNullable(offsets.toLocal(partition, position)).flatMap(local -> convertOffset(partition, local.offset()));
    }

    /** The commit time is irrelevant without a leader epoch. */
    private Optional<ConvertedCommit> convertOffset(TopicPartition partition, long offset) {
        return Optional.ofNullable(offsets.convertCommit(partition, offset, OriginPosition.UNKNOWN_EPOCH, 0));
    }
}
