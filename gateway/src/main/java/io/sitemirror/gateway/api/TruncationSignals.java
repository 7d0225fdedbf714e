package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.OffsetLookup;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.RecordBatches;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Tells one connection's Java consumer of a deleted position by a truncation (KIP-320) instead of {@code OFFSET_OUT_OF_RANGE}, whose
 * reset looks like {@code endOffsets} and {@code seekToEnd}.
 *
 * <ol>
 *   <li>Its fetch is refused with a new leader epoch (KIP-951), so it validates its position.
 *   <li>The validation names the offset before that position. A consumer without a reset policy throws, and any other goes there.
 *   <li>Its fetch there gets an empty batch, which ends at the log start.
 * </ol>
 *
 * <p>Only a position with a leader epoch is validated, so batches and deleted commits have {@link #LEADER_EPOCH}. After a
 * {@code seek}, an empty batch supplies it, which advances the position by one deleted offset.
 */
final class TruncationSignals {
    /** It is the same at all sites. Metadata has none, so nothing else causes a validation. */
    static final int LEADER_EPOCH = 0;

    private static final long NO_POSITION = -1;

    /** A concurrent metadata response cancels a validation. */
    private static final int MAX_REFUSAL_COUNT = 3;

    /** The progress in one partition. */
    private static final class Signal {
        final PartitionLog log;
        final long position;

        /** The position of the log start, or {@link #NO_POSITION}. */
        final CompletableFuture<Long> start;

        int refusalCount;
        boolean advanced;
        boolean awaitsValidation;
        boolean truncated;

        Signal(OffsetLookup lookup, PartitionLog log, long position) {
            this.log = log;
            this.position = position;
            start = lookup.findStartPosition(log).exceptionally(failure -> NO_POSITION);
        }

        boolean continuesAt(PartitionLog currentLog, long fetchPosition) {
            return log.hasEpochOf(currentLog)
                    && (fetchPosition == position
                            || (advanced && fetchPosition == position + 1)
                            || (truncated && fetchPosition == position - 1));
        }
    }

    /** The keys are virtual. */
    private final Map<TopicPartition, Signal> signals = new HashMap<>();

    private final SessionContext context;
    private final ClientSoftware software;

    TruncationSignals(SessionContext context, ClientSoftware software) {
        this.software = software;
        this.context = context;
    }

    boolean isSupported() {
        return context.role() == ListenerRole.CONSUMERS && software.readsFetchLeader();
    }

    /** Answers the first fetch at a deleted position in {@code result}, or returns false if that must be out of range instead. */
    boolean startSignal(String topic, PartitionLog log, FetchPartition request, FetchedPartition result) {
        TopicPartition partition = new TopicPartition(topic, request.partition());
        if (!isSupported() || signals.containsKey(partition)) {
            return false;
        }
        signals.put(partition, new Signal(context.site().lookup(), log, request.fetchOffset()));
        return continueSignal(topic, log, request, result);
    }

    /** Answers a fetch in {@code result}, or returns false if it is no step of a signal. */
    boolean continueSignal(String topic, PartitionLog log, FetchPartition request, FetchedPartition result) {
        Signal signal = signals.isEmpty() ? null : signals.get(new TopicPartition(topic, request.partition()));
        if (signal == null) {
            return false;
        }
        long position = request.fetchOffset();
        if (!signal.continuesAt(log, position)) {
            signals.remove(new TopicPartition(topic, request.partition()));
            return false;
        }
        signal.awaitsValidation = false;
        if (!signal.start.isDone()) {
            return true;
        }
        long start = signal.start.join();
        if (start <= signal.position) {
            return false;
        }
        if (position < signal.position) {
            result.records = RecordBatches.createEmptyBatch(start - 1, LEADER_EPOCH);
        } else if (signal.refusalCount < MAX_REFUSAL_COUNT) {
            signal.refusalCount++;
            signal.awaitsValidation = true;
            result.errorCode = Errors.FENCED_LEADER_EPOCH.code();
            result.leaderId = context.getAdvertisedId();
            result.leaderEpoch = Math.max(LEADER_EPOCH, request.currentLeaderEpoch()) + 1;
        } else if (!signal.advanced && VirtualOffsets.estimateDistance(position + 1, start) != 0) {
            signal.advanced = true;
            signal.refusalCount = 0;
            result.records = RecordBatches.createEmptyBatch(position, LEADER_EPOCH);
        } else {
            return false;
        }
        return true;
    }

    /** Serves OffsetForLeaderEpoch. The request has no position, so only the first one after a refusal finds a truncation. */
    CompletableFuture<OffsetForLeaderEpochResponseData> validatePositions(OffsetForLeaderEpochRequestData request) {
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        for (OffsetForLeaderTopic topic : request.topics()) {
            OffsetForLeaderTopicResult topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(topicResult);
            for (OffsetForLeaderPartition partition : topic.partitions()) {
                Signal signal = signals.get(new TopicPartition(topic.topic(), partition.partition()));
                long endOffset = Long.MAX_VALUE;
                if (signal != null && signal.awaitsValidation) {
                    signal.awaitsValidation = false;
                    signal.truncated = true;
                    signal.refusalCount = 0;
                    endOffset = signal.position - 1;
                }
                topicResult
                        .partitions()
                        .add(new EpochEndOffset()
                                .setPartition(partition.partition())
                                .setLeaderEpoch(LEADER_EPOCH)
                                .setEndOffset(endOffset));
            }
        }
        return completedFuture(response);
    }
}
