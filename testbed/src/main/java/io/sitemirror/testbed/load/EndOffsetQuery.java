package io.sitemirror.testbed.load;

import java.util.OptionalLong;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Combines the {@code ListOffsets} responses of all replicas of one partition. A leader that was paused past its replacement
 * answers with its old end offset when it resumes, so the result is the first response with the highest leader epoch.
 */
final class EndOffsetQuery {
    private OptionalLong endOffset = OptionalLong.empty();
    private int leaderEpoch = Integer.MIN_VALUE;
    private int pendingCount;
    private boolean attemptFailed;

    void startAttempt(int replicaCount) {
        pendingCount = replicaCount;
        attemptFailed = replicaCount == 0;
    }

    /** Adds one replica's {@code response}, which is null if the request failed. */
    void addResponse(@Nullable ListOffsetsPartitionResponse response) {
        pendingCount--;
        if (response == null || response.errorCode() != Errors.NONE.code()) {
            attemptFailed |= response == null || response.errorCode() != Errors.NOT_LEADER_OR_FOLLOWER.code();
        } else if (response.leaderEpoch() > leaderEpoch) {
            leaderEpoch = response.leaderEpoch();
            endOffset = OptionalLong.of(response.offset());
        }
    }

    boolean isAttemptComplete() {
        return pendingCount == 0;
    }

    /** Returns the result of a complete attempt, or nothing if comparing it with {@code position} needs another attempt. */
    OptionalLong getEndOffset(long position) {
        // Any leader's high watermark is a lower bound of the end offset.
        return attemptFailed && endOffset.orElse(-1) < position ? OptionalLong.empty() : endOffset;
    }
}
