package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.runtime.Cancellable;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.EpochEndOffset;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The position of one cursor and its reaction to fetch results.
 *
 * <p>A cursor is in exactly one state: in a {@link CatchUpFetcher}, in a {@link TailFetcher}, waiting for a retry or an
 * offset lookup, or detached. Pausing only sets a flag; the cursor is detached when it would next be fetched or receive
 * data, so a short pause costs nothing.
 */
final class BrokerCursor implements LogCursor {

    private final FetchContext context;
    private final LogReader reader;
    private final TopicPartition partition;
    private final IsolationLevel isolation;
    private final LogListener listener;
    private final FetchContext.Retry retry;

    private Fetcher.PartitionKey key;
    private LogPosition position;
    private FetchContext.Leader leader = new FetchContext.Leader(-1, LogReader.UNKNOWN_EPOCH);
    private TailFetcher.@Nullable Member sessionMember;
    private Cancellable lookup = () -> {};
    private long caughtUpNanos = Long.MIN_VALUE;
    private long logStartOffset = -1;
    private long lastStableOffset = -1;
    private long highWatermark = -1;
    private boolean paused;
    private boolean detached;
    private boolean cancelled;

    BrokerCursor(
            FetchContext context,
            LogReader reader,
            TopicIdPartition partition,
            LogPosition position,
            IsolationLevel isolation,
            LogListener listener) {
        this.context = context;
        this.reader = reader;
        this.partition = partition.topicPartition();
        this.position = position;
        this.isolation = isolation;
        this.listener = listener;
        key = new Fetcher.PartitionKey(partition.topicId(), partition.partition());
        retry = context.new Retry(this::requestFetch, this::reportError);
    }

    @Override
    public void pause() {
        paused = true;
    }

    @Override
    public void resume() {
        paused = false;
        if (detached) {
            detached = false;
            context.getScheduler().execute(this::requestFetch);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
        lookup.cancel();
        leaveSession();
    }

    @Override
    public long getCaughtUpNanos() {
        if (sessionMember != null) {
            caughtUpNanos = Math.max(caughtUpNanos, sessionMember.getCaughtUpNanos());
        }
        return caughtUpNanos;
    }

    Fetcher.PartitionKey getKey() {
        return key;
    }

    LogPosition getPosition() {
        return position;
    }

    /** Returns the offsets that remained after the last fetch, or a negative number before the first. */
    long getRemainingOffsetCount() {
        return lastStableOffset - position.offset();
    }

    int getCurrentLeaderEpoch() {
        return leader.epoch();
    }

    long getReadableEndOffset(PartitionData data) {
        return isolation == IsolationLevel.READ_COMMITTED ? data.lastStableOffset() : data.highWatermark();
    }

    /** Returns whether the cursor is paused or cancelled, in which case the caller drops its reference. */
    boolean detachIfInactive() {
        detached = paused || cancelled;
        return detached;
    }

    void joinSession(TailFetcher.Member member) {
        sessionMember = member;
    }

    void leaveSession() {
        caughtUpNanos = getCaughtUpNanos();
        if (sessionMember != null) {
            sessionMember.removeFromSession();
            sessionMember = null;
        }
    }

    /** Queues the cursor at its leader's catch-up fetcher. */
    void requestFetch() {
        if (detachIfInactive()) {
            return;
        }
        FetchContext.Leader current = context.findLeader(partition);
        Uuid currentTopicId = context.findTopicId(partition.topic());
        if (key.topicId().equals(Uuid.ZERO_UUID)) {
            key = new Fetcher.PartitionKey(currentTopicId, key.partition());
        }
        if (current == null || !currentTopicId.equals(key.topicId())) {
            retry.scheduleWithoutLeader(partition.topic(), key.topicId());
        } else {
            leader = current;
            context.selectCatchUpFetcher(leader.brokerId(), isolation).addCursor(this);
        }
    }

    void retryFetch(@Nullable KafkaException error) {
        if (!detachIfInactive()) {
            retry.scheduleAfterError(error);
        }
    }

    /**
     * Handles the result of a fetch at this cursor's position and moves to the next state.
     *
     * @return false if the result has no records although the log has; the cursor then stays with the caller
     */
    boolean handleOwnFetch(PartitionData data, long sentNanos) {
        if (detachIfInactive()) {
            return true;
        }
        if (data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            lookUpOffset(LogReader.EARLIEST_TIMESTAMP, this::compareWithLogStart);
        } else if (data.errorCode() != Errors.NONE.code()) {
            retryFetch(Errors.forCode(data.errorCode()).exception());
        } else if (FetchResponse.isDivergingEpoch(data)) {
            EpochEndOffset commonEpoch = data.divergingEpoch();
            rewindTo(new LogPosition(commonEpoch.epoch(), Math.min(commonEpoch.endOffset(), position.offset())));
        } else {
            FetchedPartition fetched = new FetchedPartition(data, position, context.getDecompressionBuffers());
            if (fetched.getCorruption() != null) {
                retryFetch(fetched.getCorruption());
            } else if (fetched.isEmpty() && position.offset() < getReadableEndOffset(data)) {
                return false;
            } else if (handleSharedFetch(fetched, sentNanos) && !cancelled) {
                context.getFetchers(leader.brokerId(), isolation).tail().addCursor(this);
            } else {
                requestFetch();
            }
        }
        return true;
    }

    /** Delivers the part of {@code fetched} that follows the position, and returns whether it reached the log's end. */
    boolean handleSharedFetch(FetchedPartition fetched, long sentNanos) {
        LogChunk chunk = paused || cancelled ? null : fetched.createChunk(position);
        if (chunk == null) {
            return false;
        }
        retry.resetBackoff();
        boolean changed = chunk.nextPosition().offset() != position.offset()
                || chunk.logStartOffset() != logStartOffset
                || chunk.lastStableOffset() != lastStableOffset
                || chunk.highWatermark() != highWatermark;

        position = chunk.nextPosition();
        logStartOffset = chunk.logStartOffset();
        lastStableOffset = chunk.lastStableOffset();
        highWatermark = chunk.highWatermark();
        boolean atEnd = position.offset() >= getReadableEndOffset(fetched.getData());
        if (atEnd) {
            caughtUpNanos = Math.max(caughtUpNanos, sentNanos);
        }
        if (changed) {
            listener.onChunk(chunk);
        }
        return atEnd;
    }

    private void rewindTo(LogPosition divergence) {
        long previousOffset = position.offset();
        position = divergence;

        listener.onTruncation(previousOffset, divergence);
        requestFetch();
    }

    private void compareWithLogStart(long startOffset) {
        long offset = position.offset();
        if (offset < startOffset) {
            position = LogPosition.ofOffset(startOffset);
            listener.onRecordsDeleted(offset, startOffset);
            requestFetch();
        } else if (position.leaderEpoch() == LogReader.UNKNOWN_EPOCH) {
            lookUpOffset(LogReader.LATEST_TIMESTAMP, this::compareWithLogEnd);
        } else {
            // A broker that knows the epoch reports a divergence instead. This one may be a deposed leader.
            checkEpochRegression(
                    position.leaderEpoch(),
                    () -> lookUpOffset(
                            LogReader.LATEST_TIMESTAMP,
                            endOffset -> rewindTo(LogPosition.ofOffset(Math.min(offset, endOffset)))));
        }
    }

    private void checkEpochRegression(int leaderEpoch, Runnable onRegression) {
        context.getRegressionCheck()
                .checkEpoch(new TopicIdPartition(key.topicId(), partition), leaderEpoch, regressed -> {
                    if (regressed && !paused && !cancelled) {
                        onRegression.run();
                    } else {
                        retryFetch(null);
                    }
                });
    }

    private void compareWithLogEnd(long endOffset) {
        if (position.offset() > endOffset) {
            rewindTo(LogPosition.ofOffset(endOffset));
        } else {
            retryFetch(null);
        }
    }

    private void lookUpOffset(long timestampMs, LongConsumer onResult) {
        lookup = reader.listOffsetByTopicId(
                new TopicIdPartition(key.topicId(), partition),
                timestampMs,
                IsolationLevel.READ_UNCOMMITTED,
                offset -> {
                    if (paused) {
                        requestFetch();
                    } else {
                        onResult.accept(offset);
                    }
                },
                this::reportError);
    }

    private void reportError(KafkaException error) {
        if (!paused && !cancelled) {
            // The next successful fetch delivers a chunk, which tells the listener that the error has ended.
            highWatermark = -1;
            listener.onError(error);
        }
    }
}
