package io.sitemirror.worker.position.commit;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of a shard. It writes only to the shard's partition of {@code __consumer_offsets}, and only the
 * marker there decides its outcome.
 *
 * <pre>
 * Beginning -> Sending -> Reading -> StoringClamped -> Ending -> Finished
 * (start) -> Sending      it continues a {@link StandbyTransaction}
 * Beginning -> Finished   that step was slow, so it becomes a {@link StandbyTransaction}
 * Reading -> Ending       it aborts
 * any step -> Finished    it is abandoned after a failure or a stall
 * </pre>
 */
final class TranslationTransaction {
    /** An acknowledged commit that a caught-up reader has not seen by then was lost in a truncation. */
    private static final long READ_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** A late unclamped value only costs repeats, so an unavailable partition must not delay the other groups. */
    private static final Duration MIN_CLAMPED_TIMEOUT = Duration.ofMillis(400);

    private static final long PROBE_DELAY_NANOS = Duration.ofMillis(250).toNanos();

    /** A slower commit has waited for a failover or in a queue, and says nothing about the marker. */
    private static final long MAX_MARKER_NANOS = Duration.ofSeconds(3).toNanos();

    /** After a slower AddOffsetsToTxn, newer offsets have arrived, and a failover may have truncated the planned ones. */
    private static final long MAX_BEGIN_NANOS = Duration.ofMillis(750).toNanos();

    private sealed interface Step {}

    /** Waits for AddOffsetsToTxn. */
    private record Beginning(long startNanos) implements Step {}

    /** Waits for the TxnOffsetCommit responses, and from {@code startNanos} for a probe if {@code probing}. */
    private record Sending(CommitPipeline pipeline, long startNanos, boolean probing) implements Step {}

    /** Waits until the reader has seen the offsets, and thus every claim, commit and member that precedes them. */
    private record Reading(long startNanos, Deque<OffsetWrite> unreadWrites) implements Step {}

    /** Waits until the unclamped values are durable. */
    private record StoringClamped(long revision) implements Step {}

    /** Waits for the EndTxn response and the marker. */
    private record Ending(long startNanos, boolean responseReceived, boolean markerRead) implements Step {}

    private record Finished() implements Step {}

    private final List<OffsetWrite> acceptedWrites = new ArrayList<>();
    private final List<ShardPosition> clampedPositions = new ArrayList<>();
    private final CommitContext context;
    private final ShardSession session;
    private final ShardProducer producer;
    private final ProducerIdentity identity;
    private final CommitRequests requests;
    private final @Nullable StandbyTransaction standby;
    private final long startOffset;
    private final long startNanos;

    /** When AddOffsetsToTxn was sent. */
    private final long openStartNanos;

    private final long timeoutNanos;
    private final Consumer<StandbyTransaction> onPostponed;

    /** The writes whose result the planner has not been told. */
    private List<OffsetWrite> unresolvedWrites;

    private Step step;
    private long beginDurationNanos;
    private long commitLatencyNanos;
    private long sendDurationNanos;
    private long openNanos = -1;
    private boolean complete;
    private boolean postponed;
    private @Nullable KafkaException failure;

    /**
     * Creates a transaction.
     *
     * @param standby the open transaction of {@code producer} to continue, or null
     * @param onPostponed takes over the open transaction if its writes are to be planned again
     */
    TranslationTransaction(
            CommitContext context,
            ShardProducer producer,
            @Nullable StandbyTransaction standby,
            List<OffsetWrite> writes,
            RequestSizeLimit sizeLimit,
            Consumer<StandbyTransaction> onPostponed) {
        this.standby = standby;
        this.onPostponed = onPostponed;
        this.context = context;
        this.producer = producer;
        session = context.session();
        identity = Objects.requireNonNull(producer.findIdentity());
        requests = new CommitRequests(writes, sizeLimit);
        unresolvedWrites = writes;
        startOffset = standby == null ? context.reader().getReadPosition().offset() : standby.getStartOffset();
        startNanos = session.getNanoTime();
        openStartNanos = standby == null ? startNanos : standby.getStartNanos();
        timeoutNanos = producer.getTimeout().toNanos();
        step = new Beginning(startNanos);
    }

    int getRequestCount() {
        return requests.getRequestCount();
    }

    void beginTransaction() {
        context.scheduler().setRequestCount(session.getShard(), getRequestCount());
        context.producers().recordStart(producer);
        if (standby != null) {
            beginDurationNanos = standby.getBeginDurationNanos();
            sendOffsets(standby.isVerified() ? standby.getCommitLatencyNanos() : -1);
            return;
        }
        ShardContext io = session.getContext();
        io.transactions()
                .addOffsets(
                        identity,
                        session.getControlGroup(),
                        session.guardTask(this::finishBeginning),
                        session.guardCallback(this::abandonTransaction));
    }

    /** Takes the next step if what it waits for was read or stored. */
    void advanceStep() {
        if (step instanceof Reading reading) {
            Set<? extends ShardPosition> readPositions = context.reader().getOpenPositions(identity.producerId());
            Deque<OffsetWrite> unreadWrites = reading.unreadWrites();
            while (!unreadWrites.isEmpty()
                    && readPositions.contains(unreadWrites.getFirst().position())) {
                unreadWrites.removeFirst();
            }
            if (unreadWrites.isEmpty()) {
                decideOutcome();
            } else if (context.reader().getCaughtUpNanos() > reading.startNanos() + READ_TIMEOUT_NANOS) {
                abandonTransaction(new KafkaException("The log lacks offsets that the coordinator has acknowledged"));
            }
        }
        if (step instanceof StoringClamped storing) {
            WriteDelay delay = context.clampedStore().findDelay();
            if (delay == null
                    || context.clampedStore().isDurable(storing.revision())
                    || context.scheduler().isStalled(delay.startNanos(), MIN_CLAMPED_TIMEOUT)) {
                endTransaction(isStillValid());
            }
        }
    }

    /** Abandons the transaction once another ID can replace its stalled one. That would not speed up the other steps. */
    void checkCoordinator() {
        long openingNanos = standby == null ? 0 : standby.getBeginDurationNanos() + standby.getCommitLatencyNanos();
        context.producers().recordDuration(openingNanos + getDurationNanos());
        if (step instanceof Sending sending
                && !sending.probing()
                && context.reader().findOpenTranslation(identity.producerId()) == null
                && session.getNanoTime() - sending.startNanos() > PROBE_DELAY_NANOS) {
            probeCoordinator(sending.pipeline());
        }
        Long waitNanos = findCoordinatorWaitNanos();
        if (waitNanos != null
                && context.producers().isStalled(waitNanos)
                && context.producers()
                        .tryReplaceProducer(
                                producer, waitNanos, step instanceof Ending ending && ending.responseReceived())) {
            abandonTransaction(new TimeoutException("A transaction of " + identity.transactionalId() + " has stalled"));
        }
    }

    /** Returns whether {@code batch} is part of this transaction. A coordinator that aborts it raises the epoch. */
    boolean includesBatch(LogBatch batch) {
        return !isFinished()
                && (batch.isWrittenBy(identity)
                        || (batch.kind() == LogBatch.Kind.ABORT_MARKER && batch.fencesProducer(identity)));
    }

    /** Takes the outcome from a marker that ended this transaction's records. */
    void applyMarker(LogBatch marker) {
        if (step instanceof Ending ending) {
            resolveWrites(marker.kind() == LogBatch.Kind.COMMIT_MARKER);
            updateEnding(new Ending(ending.startNanos(), ending.responseReceived(), true));
        } else {
            abandonTransaction(new KafkaException("The marker at offset " + marker.baseOffset() + " precedes EndTxn"));
        }
    }

    ShardProducer getProducer() {
        return producer;
    }

    long getDurationNanos() {
        return session.getNanoTime() - startNanos;
    }

    /** Returns for how long this transaction sent further rounds of commits, which the opening of a successor does not need. */
    long getStandbyDelayNanos() {
        return Math.max(0, sendDurationNanos - 2 * commitLatencyNanos);
    }

    boolean isBeginning() {
        return step instanceof Beginning;
    }

    /** Returns whether the transaction has returned all of its writes to the queue, and stays open for the next plan. */
    boolean isPostponed() {
        return postponed;
    }

    boolean isFinished() {
        return step instanceof Finished;
    }

    String describeStep() {
        return "%s for %d writes, %d ms after its start"
                .formatted(step.getClass().getSimpleName(), unresolvedWrites.size(), getDurationNanos() / 1_000_000);
    }

    /** Returns whether every write that was sent is committed or rejected. */
    boolean isComplete() {
        return complete;
    }

    @Nullable
    KafkaException getFailure() {
        return failure;
    }

    List<ShardPosition> getUnsentPositions() {
        return requests.getUnsentPositions();
    }

    List<OffsetWrite> getUnresolvedWrites() {
        return unresolvedWrites;
    }

    /** Sends no further commits. */
    void cancelRequests() {
        if (step instanceof Sending sending) {
            sending.pipeline().cancelRequests();
        }
    }

    /** Returns since when the current step has waited for the transaction coordinator, or null if it does not. */
    private @Nullable Long findCoordinatorWaitNanos() {
        if (step instanceof Beginning beginning) {
            return beginning.startNanos();
        }
        if (step instanceof Sending sending && sending.probing()) {
            return sending.startNanos();
        }
        if (step instanceof Ending ending) {
            // The marker is a write to the offsets partition, and takes as long with any ID.
            return ending.startNanos()
                    + (ending.responseReceived() ? Math.min(2 * commitLatencyNanos, MAX_MARKER_NANOS) : 0);
        }
        return null;
    }

    /** The group coordinator appends the first commit only after the transaction coordinator has verified it. */
    private void probeCoordinator(CommitPipeline pipeline) {
        step = new Sending(pipeline, session.getNanoTime(), true);
        session.getContext()
                .transactions()
                .findPreparedTransaction(
                        identity.transactionalId(),
                        result -> {
                            if (step instanceof Sending) {
                                step = new Sending(pipeline, session.getNanoTime(), false);
                            }
                        },
                        failureThatCountsAsStall -> {});
    }

    private void finishBeginning() {
        if (!(step instanceof Beginning beginning)) {
            return;
        }
        beginDurationNanos = session.getNanoTime() - beginning.startNanos();
        if (beginDurationNanos > MAX_BEGIN_NANOS) {
            context.planner().prependPositions(requests.getUnsentPositions());
            unresolvedWrites = List.of();
            postponed = true;
            step = new Finished();
            StandbyTransaction opened =
                    new StandbyTransaction(context, producer, identity, timeoutNanos, startOffset, startNanos);
            onPostponed.accept(opened);
            opened.sendCommit();
        } else {
            context.producers().recordBeginning(beginning.startNanos());
            sendOffsets(-1);
        }
    }

    private void sendOffsets(long appendLatencyNanos) {
        CommitPipeline pipeline = new CommitPipeline(
                session, identity, requests.createRequests(), this::applyResults, this::abandonTransaction);
        step = new Sending(pipeline, session.getNanoTime(), false);
        pipeline.startRequests(openStartNanos + timeoutNanos, appendLatencyNanos);
    }

    private void applyResults(List<Map<TopicPartition, KafkaException>> rejectionsByRequest) {
        if (!(step instanceof Sending sending)) {
            return;
        }
        commitLatencyNanos = sending.pipeline().getLatencyNanos();
        sendDurationNanos = getDurationNanos();
        context.producers().recordCommitLatency(commitLatencyNanos);
        context.scheduler().setRequestCount(session.getShard(), 0);
        requests.applyResults(rejectionsByRequest, acceptedWrites::add, context.planner()::rejectWrite);
        List<ShardPosition> unsentPositions = requests.getUnsentPositions();
        if (!unsentPositions.isEmpty()) {
            context.planner().prependPositions(unsentPositions);
        }
        unresolvedWrites = acceptedWrites;
        step = new Reading(session.getNanoTime(), new ArrayDeque<>(acceptedWrites));
        advanceStep();
    }

    private void decideOutcome() {
        // A commit marker would also commit what an earlier transaction or a delayed request has left open.
        LogBatch firstBatch = context.reader().findOpenTranslation(identity.producerId());
        if (firstBatch == null
                || firstBatch.baseOffset() < startOffset
                || !firstBatch.isWrittenBy(identity)
                || !isStillValid()) {
            endTransaction(false);
            return;
        }
        for (OffsetWrite write : acceptedWrites) {
            OriginPosition unclamped = write.getUnclamped();
            if (unclamped != null) {
                clampedPositions.add(write.position());
                context.clampedStore().putValue(write.position(), unclamped, write.getOffset());
            }
        }
        if (!clampedPositions.isEmpty()) {
            context.clampedStore().sendChanges();
        }
        // If the coordinator is that slow, the values are stored while it writes the decision and the marker.
        if (clampedPositions.isEmpty() || beginDurationNanos >= MIN_CLAMPED_TIMEOUT.toNanos()) {
            endTransaction(true);
        } else {
            step = new StoringClamped(context.clampedStore().getRevision());
        }
    }

    private boolean isStillValid() {
        return acceptedWrites.stream().allMatch(context.planner()::isStillValid);
    }

    private void endTransaction(boolean commit) {
        openNanos = session.getNanoTime() - openStartNanos;
        boolean empty = standby == null
                ? context.reader().findOpenTranslation(identity.producerId()) == null
                : context.reader().getOpenPositions(identity.producerId()).isEmpty();
        complete = empty && acceptedWrites.isEmpty();
        step = new Ending(session.getNanoTime(), false, empty);
        Runnable onResponse = () -> {
            if (step instanceof Ending ending) {
                context.producers().recordDecisionLatency(producer, session.getNanoTime() - ending.startNanos());
                updateEnding(new Ending(ending.startNanos(), true, ending.markerRead()));
            }
        };
        session.getContext()
                .transactions()
                .endTransactionOnce(
                        identity,
                        commit,
                        session.guardTask(onResponse),
                        session.guardCallback(this::abandonTransaction));
    }

    private void updateEnding(Ending ending) {
        step = ending;
        if (ending.responseReceived() && ending.markerRead()) {
            step = new Finished();
            context.scheduler().recordMarker(ending.startNanos(), beginDurationNanos);
            context.producers().recordStepLatency(session.getNanoTime() - ending.startNanos());
            context.producers().recordTransaction(openNanos, true);
        }
    }

    private void abandonTransaction(KafkaException cause) {
        if (isFinished()) {
            return;
        }
        cancelRequests();
        step = new Finished();
        failure = cause;
        context.producers()
                .recordTransaction(openNanos < 0 ? session.getNanoTime() - openStartNanos : openNanos, false);
        producer.renewEpoch();
        resolveWrites(false);
        context.reader().getOpenPositions(identity.producerId()).forEach(context.planner()::requestRewrite);
    }

    private void resolveWrites(boolean committed) {
        for (OffsetWrite write : unresolvedWrites) {
            if (committed) {
                context.planner().confirmWrite(write);
                context.onTranslated().accept(write.getSource());
            } else {
                context.planner().retryWrite(write);
            }
        }
        complete |= committed;
        unresolvedWrites = List.of();
        clampedPositions.forEach(context.clampedStore()::restoreValue);
    }
}
