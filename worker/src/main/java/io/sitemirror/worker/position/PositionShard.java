package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.position.commit.TranslationPlanner;
import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.exchange.CheckpointInbox;
import io.sitemirror.worker.position.exchange.ExportBatcher;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.ingest.CommitConverter;
import io.sitemirror.worker.position.ingest.OffsetsTail;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.TransactionalIdPair;
import io.sitemirror.worker.position.state.ActivityDetector;
import io.sitemirror.worker.position.state.ExpirySweep;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.ShardSummary;
import io.sitemirror.worker.position.state.WaitingPositions;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One ownership of one partition of {@code __consumer_offsets}. It fences its predecessor, loads the stored state,
 * replays the log up to its own marker, and then runs one {@link TranslationTransaction} at a time.
 *
 * <p>Invariant: the stored state is the result of the log up to the stored read offset, so a takeover loses no commit.
 */
public final class PositionShard {
    /** From one transaction's start to the next. It trades checkpoint age against the brokers' cost per transaction. */
    private static final long TRANSACTION_INTERVAL_NANOS =
            Duration.ofMillis(550).toNanos();

    /** Between transactions, consumers can fetch stable offsets. */
    private static final long TRANSACTION_GAP_NANOS = Duration.ofMillis(150).toNanos();

    /** Covers the loading of the source's shard, its snapshot and the lookups of both sites. */
    private static final long CATCH_UP_NANOS = Duration.ofSeconds(2).toNanos();

    /** After this long without a response, the shard asks the coordinator whether its transaction is blocked. */
    private static final long STALL_CHECK_NANOS = Duration.ofMillis(300).toNanos();

    private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(12).toNanos();

    /** Bounds the replay of unchanged commits at a takeover, and keeps the transactional ID from expiring. */
    private static final long PROGRESS_INTERVAL_MS = 60_000;

    /** Covers the default session timeout of 45 s, after which the coordinator has removed dead members itself. */
    private static final long RESTART_WINDOW_MS = 60_000;

    public final ShardId id;
    public final ShardState state;
    public final ShardSummary summary;
    public final TranslationPlanner planner;
    public final ActivityDetector activity;
    public final CheckpointInbox inbox;
    public final ImportProgress importProgress = new ImportProgress();

    private final ExportBatcher exportBatcher = new ExportBatcher();
    private final Scheduler scheduler;
    private final ShardSession session;
    private final StateLoader loader;
    private final CommitConverter converter;
    private final Runnable onLoaded;
    private final Consumer<Checkpoint> onTranslated;
    private StoredShardProgress progress = StoredShardProgress.getDefaultInstance();
    private LogPosition readPosition = LogPosition.ofOffset(0);
    private @Nullable OffsetsTail tail;
    private @Nullable LogCursor cursor;
    private @Nullable TranslationTransaction transaction;
    private ExpirySweep sweep;
    /** The fence and the load of the stored state. */
    private int pendingStartStepCount = 2;

    private boolean loaded;
    private boolean prepared;
    private boolean restartUnstored;
    private long nextTransactionNanos = Long.MIN_VALUE;
    private long catchUpEndNanos = Long.MIN_VALUE;
    private long stepStartNanos;
    private long continuityDeadlineNanos;

    public PositionShard(
            ShardContext context,
            ShardId id,
            TransactionalIdPair transactionalIds,
            MirrorScope scope,
            WaitingPositions waitingPositions,
            Runnable onLoaded,
            Consumer<Checkpoint> onTranslated,
            Consumer<KafkaException> onFailure) {
        this.id = id;
        this.onLoaded = onLoaded;
        this.onTranslated = onTranslated;
        scheduler = context.scheduler();
        session = new ShardSession(context, id, transactionalIds, onFailure);
        state = new ShardState(scope, scheduler, waitingPositions);
        summary = new ShardSummary(context.problems(), scheduler);
        activity = new ActivityDetector(scheduler);
        planner = new TranslationPlanner(state, summary, context.offsets(), scheduler, activity);
        inbox = new CheckpointInbox(state, planner);
        loader = new StateLoader(id.getStatePartition(), session, state, scheduler, storedProgress -> {
            progress = storedProgress;
            finishStartStep();
        });
        converter = new CommitConverter(state, context.offsets());
        sweep = new ExpirySweep(state, scheduler, scheduler.getCurrentTimeMillis());
    }

    /** Starts loading. If that ends before {@code deadlineNanos}, the site is known not to have been dark. */
    public void start(long deadlineNanos) {
        continuityDeadlineNanos = deadlineNanos;
        startStep();
        // The state is read during the fence, up to the fence's marker.
        session.fenceShard(this::finishStartStep);
        loader.startLoading(this::startStep);
    }

    public void close() {
        session.close();
        state.close();
        summary.clearProblems();
    }

    public boolean isRunning() {
        return loaded && !session.isClosed();
    }

    /** Returns whether this shard found that the site had restarted, and has not stored that yet. */
    public boolean isRestartUnstored() {
        return restartUnstored;
    }

    /** Returns whether another site may hold checkpoints of this site that the shard has lost. */
    public boolean isReturnPending() {
        return !progress.getCheckpointsReturned();
    }

    public long getMaxSilenceMs() {
        return importProgress.getMaxSilenceMs(state.getScope().configuredSites().size() - 1, scheduler.getNanoTime());
    }

    /** Returns the latest time at which all local commits are known to have been read. */
    public long getCaughtUpNanos() {
        return cursor == null ? Long.MIN_VALUE : cursor.getCaughtUpNanos();
    }

    /** Returns the time before which all commits at {@code source} are translated, or null if there is none. */
    @Nullable
    public Long getTranslatedNanos(String source) {
        Long translatedNanos = importProgress.getTranslatedNanos(source);
        return translatedNanos == null
                ? null
                : Math.min(translatedNanos, summary.getFigures(source).getOldestPendingNanos());
    }

    /** Returns whether a local commit made before {@code timeMs} is still to be replaced by a translation. */
    public boolean isImportDeferred(long timeMs) {
        Stream<PositionState> writtenPositions = transaction == null
                ? Stream.of()
                : transaction.getWrites().stream().map(Write::position);
        return Stream.of(planner.getDeferredPositions().stream(), state.positionsToTranslate.stream(), writtenPositions)
                .flatMap(positions -> positions)
                .anyMatch(position -> position.translationState == TranslationState.ACTIVE
                        && position.openCommitCount == 0
                        && !activity.hasMembers(position)
                        && position.history.getTimeMs() < timeMs);
    }

    public List<PositionState> takePositionsToExport() {
        return exportBatcher.takeDuePositions(state.positionsToExport.drain(), scheduler.getNanoTime());
    }

    /** Suspends the intervals between transactions, because the checkpoints that arrive next have waited for a takeover. */
    public void startCatchUp() {
        catchUpEndNanos = scheduler.getNanoTime() + CATCH_UP_NANOS;
    }

    /** Does the work that has accumulated. Translations are committed again every {@code refreshInterval}. */
    public void runTick(Duration refreshInterval) {
        long nowNanos = scheduler.getNanoTime();
        if (transaction != null && transaction.isFinished() && isRunning()) {
            finishTransaction(transaction);
        }
        checkProgress(nowNanos);
        if (!isRunning()) {
            return;
        }
        state.groupsToSeed.forEach(summary::checkGroupType);
        converter.convertCommits();
        boolean lookupStarted = inbox.takeLookupStarted();
        if (transaction == null && (nowNanos >= nextTransactionNanos || nowNanos < catchUpEndNanos)) {
            if (!prepared && lookupStarted) {
                // One tick for the lookups lets a single request carry all offsets of a group.
                prepared = true;
                return;
            }
            prepared = false;
            inbox.queueGenerations();
            importProgress.mergeReceived(!inbox.needsMarker());
            sweep.runStep(refreshInterval);
            beginTransactionIfNeeded();
        }
    }

    private void checkProgress(long nowNanos) {
        long stallNanos = isRunning() && transaction == null
                ? 0
                : nowNanos - Math.max(stepStartNanos, session.getResponseNanos());
        TransactionalIdPair transactionalIds = session.getTransactionalIds();
        String transactionalId = transactionalIds.getActiveId();
        transactionalIds.runTick(stallNanos > STALL_CHECK_NANOS || !isRunning());
        if (transactionalIds.swapIfNeeded(isRunning())) {
            session.fail(new KafkaException("A transaction marker is missing, so " + transactionalIds.getActiveId()
                    + " replaces " + transactionalId));
        } else if (stallNanos > STALL_TIMEOUT_NANOS) {
            session.fail(new TimeoutException("A transaction of " + transactionalId + " made no progress for "
                    + TimeUnit.NANOSECONDS.toMillis(stallNanos) + " ms"));
        } else if (!session.isClosed()) {
            loader.finishIfComplete();
        }
    }

    private void startStep() {
        stepStartNanos = scheduler.getNanoTime();
    }

    private void finishStartStep() {
        if (--pendingStartStepCount == 0) {
            startTail();
        }
    }

    private void startTail() {
        if (progress.getSweepTimeMs() != 0) {
            sweep = new ExpirySweep(state, scheduler, progress.getSweepTimeMs());
        }
        OffsetsTail newTail = new OffsetsTail(
                state,
                scheduler,
                session.getProducer().producerId(),
                session.getTransactionalIds().findStandbyProducerId(),
                progress);
        tail = newTail;
        cursor = session.openCursor(
                id.getOffsetsPartition(),
                progress.getResumeOffset(),
                IsolationLevel.READ_UNCOMMITTED,
                chunk -> applyChunk(newTail, chunk));
    }

    private void applyChunk(OffsetsTail offsetsTail, LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            if (isFromOtherSession(batch)) {
                session.fail(new ProducerFencedException(
                        "Another session wrote offset " + batch.baseOffset() + " with epoch " + batch.producerEpoch()));
                return;
            }
            offsetsTail.applyBatch(batch, !loaded);
            if (session.isOwnMarker(batch)) {
                if (transaction != null) {
                    transaction.onMarkerRead();
                } else if (!loaded && batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
                    finishLoading(batch.leaderEpoch());
                }
            }
        }
        readPosition = chunk.nextPosition();
        if (transaction != null) {
            transaction.decideIfReady();
        }
        if (readPosition.offset() < chunk.highWatermark()) {
            startStep();
        }
    }

    private boolean isFromOtherSession(LogBatch batch) {
        return batch.fencesProducer(session.getProducer())
                || (loaded && !batch.isMarker() && session.getTransactionalIds().isStandbyProducer(batch.producerId()));
    }

    private void finishLoading(int leaderEpoch) {
        loaded = true;
        // The coordinator and the shard's owner were both replaced, as when a dark site returns. The coordinator then
        // lists the members from before the outage for a session timeout, which must not delay the import.
        if (progress.getTimeMs() != 0
                && leaderEpoch != progress.getReadLeaderEpoch()
                && scheduler.getNanoTime() > continuityDeadlineNanos) {
            restartUnstored = true;
            progress = progress.toBuilder()
                    .setRestartLeaderEpoch(leaderEpoch)
                    .setCheckpointsReturned(false)
                    .setRestartTimeMs(scheduler.getCurrentTimeMillis())
                    .build();
        }
        state.finishReplay();
        onLoaded.run();
    }

    private void beginTransactionIfNeeded() {
        long nowMs = scheduler.getCurrentTimeMillis();
        activity.setMinMemberLeaderEpoch(
                Math.abs(nowMs - progress.getRestartTimeMs()) < RESTART_WINDOW_MS
                        ? progress.getRestartLeaderEpoch()
                        : -1);
        List<Write> writes = planner.planWrites();
        importProgress.beginTransaction(planner.getEvaluationCount(), state.positionsToTranslate.size());
        if (writes.isEmpty()
                && !inbox.needsMarker()
                && !isStoreDue()
                && Math.abs(nowMs - progress.getTimeMs()) < PROGRESS_INTERVAL_MS) {
            importProgress.finishTransaction(true);
            return;
        }
        startStep();
        if (!inbox.needsMarker() && state.positionsToTranslate.isEmpty() && !writes.isEmpty()) {
            nextTransactionNanos = stepStartNanos + TRANSACTION_INTERVAL_NANOS;
        }
        transaction = new TranslationTransaction(
                writes, session, state, Objects.requireNonNull(tail), planner, this::advanceProgress);
        transaction.begin();
    }

    private boolean isStoreDue() {
        return !(state.blocksToStore.isEmpty() && state.subscriptionsToStore.isEmpty())
                && scheduler.getNanoTime() - stepStartNanos >= TRANSACTION_INTERVAL_NANOS;
    }

    private StoredShardProgress advanceProgress() {
        StoredShardProgress.Builder builder = progress.toBuilder();
        if (progress.hasProducerId()
                && progress.getProducerId() != session.getProducer().producerId()) {
            builder.setStandbyProducerId(progress.getProducerId());
        }
        session.getTransactionalIds().findStandbyProducerId().ifPresent(builder::setStandbyProducerId);
        progress = builder.setReadOffset(readPosition.offset())
                .setReadLeaderEpoch(readPosition.leaderEpoch())
                .setResumeOffset(Objects.requireNonNull(tail).getResumeOffset(readPosition.offset()))
                .setTimeMs(scheduler.getCurrentTimeMillis())
                .setSweepTimeMs(sweep.getStartTimeMs())
                .setProducerId(session.getProducer().producerId())
                .setCheckpointsReturned(progress.getCheckpointsReturned() || hasImportedAllSites())
                .build();
        return progress;
    }

    private boolean hasImportedAllSites() {
        MirrorScope scope = state.getScope();
        return scope.configuredSites().stream()
                .allMatch(site -> site.equals(scope.site()) || importProgress.getTranslatedNanos(site) != null);
    }

    private void finishTransaction(TranslationTransaction finished) {
        transaction = null;
        startStep();
        nextTransactionNanos = Math.max(nextTransactionNanos, stepStartNanos + TRANSACTION_GAP_NANOS);
        if (finished.isCommitted()) {
            restartUnstored = false;
            for (Write write : finished.getAcceptedWrites()) {
                planner.confirmWrite(write);
                onTranslated.accept(write.checkpoint());
            }
        } else {
            finished.getAcceptedWrites().forEach(planner::retryWrite);
        }
        inbox.mergeGenerations();
        importProgress.finishTransaction(finished.isCommitted() && !finished.isShortened());
    }
}
