package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.group.CoordinatorReplicas;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.position.store.HeapLimitException;
import io.sitemirror.worker.topic.TopicNames;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** Reports why the positions of a shard are not mirrored, and how many groups that affects. */
final class ShardProblem {
    private static final String KIND = "position_shard_unavailable";
    private static final String ACL_FIX =
            "Grant Read on __consumer_offsets, and Read and Write on topics, groups and transactional IDs with the prefix "
                    + TopicNames.INTERNAL_PREFIX;

    private final ShardContext context;
    private final ShardId shard;
    private @Nullable String reportedFix;

    ShardProblem(ShardContext context, ShardId shard) {
        this.context = context;
        this.shard = shard;
    }

    /** {@code groupCount} is empty until the shard has been loaded. */
    void reportDelay(WriteDelay delay, Supplier<OptionalLong> groupCount) {
        CoordinatorReplicas.Replicas replicas =
                context.writer().getCoordinatorReplicas().getOffsetsReplicas(shard.index());
        List<Integer> missingBrokers = replicas.assigned().stream()
                .filter(broker -> !replicas.inSync().contains(broker))
                .toList();
        if (hasAuthorizationCause(delay.failure())) {
            reportProblem(groupCount, "a write was refused: " + delay.failure(), ACL_FIX);
        } else if (delay.partition().equals(shard.getOffsetsPartition()) && !missingBrokers.isEmpty()) {
            reportProblem(
                    groupCount,
                    "%s accepts no writes, and has %d of %d replicas in sync."
                            .formatted(
                                    delay.partition(),
                                    replicas.inSync().size(),
                                    replicas.assigned().size()),
                    "Restore the brokers " + missingBrokers + ", until the partition has min.insync.replicas.");
        } else {
            reportProblem(
                    groupCount,
                    "writes to " + delay.partition()
                            + (delay.failure() == null ? " get no response." : " fail: " + delay.failure()),
                    "Restore the local brokers, until " + delay.partition()
                            + " and __transaction_state have leaders and min.insync.replicas.");
        }
    }

    void reportLoadFailure(KafkaException failure) {
        if (failure instanceof HeapLimitException) {
            reportProblem(
                    OptionalLong::empty,
                    "their shard is not loaded: " + failure.getMessage() + ".",
                    "Add workers, or raise -Xmx. The shard's stored state is kept.");
            return;
        }
        reportProblem(
                OptionalLong::empty,
                "their state cannot be loaded: " + failure,
                hasAuthorizationCause(failure) ? ACL_FIX : "Remove the cause of this error. The worker retries.");
    }

    void clearProblem() {
        if (reportedFix != null) {
            reportedFix = null;
            context.problems().clear(KIND, shard.getOffsetsPartition().toString());
        }
    }

    private void reportProblem(Supplier<OptionalLong> groupCount, String cause, String fix) {
        // The errors of the retries alternate, and each change of a problem is logged.
        if (!fix.equals(reportedFix)) {
            reportedFix = fix;
            OptionalLong count = groupCount.get();
            String groups = count.isPresent() ? Long.toString(count.getAsLong()) : "about 1 in " + shard.count();
            context.problems()
                    .report(
                            KIND,
                            shard.getOffsetsPartition().toString(),
                            "The positions of " + groups + " groups are delayed, because " + cause,
                            fix);
        }
    }

    private static boolean hasAuthorizationCause(@Nullable Throwable failure) {
        return failure != null
                && (failure instanceof AuthorizationException || hasAuthorizationCause(failure.getCause()));
    }
}
