package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.position.commit.CommitContext;
import io.sitemirror.worker.position.commit.ProducerPool;
import io.sitemirror.worker.position.commit.ShardCommitter;
import io.sitemirror.worker.position.commit.TransactionScheduler;
import io.sitemirror.worker.position.exchange.ExchangeShard;
import io.sitemirror.worker.position.exchange.ExchangeState;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.ingest.ShardReader;
import io.sitemirror.worker.position.session.ShardClaim;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.position.shell.ShardEngine;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.store.HeapLimitException;
import io.sitemirror.worker.position.store.StateStore;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One partition of {@code __consumer_offsets} during one {@link ShardSession}. It loads the stored state, replays the
 * log up to its claim, and then reads, stores and commits independently, so that a failed write stops nothing else.
 */
public final class PositionShard implements ShardReader.Listener, ExchangeShard {
    private static final long EPOCH_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** Exceeds the usual time between two transactions. */
    private static final long LOOKUP_INTERVAL_NANOS = Duration.ofMillis(800).toNanos();

    private static final int MAX_LOOKUP_POSITION_COUNT = 5_000;

    private sealed interface Phase {}

    /** Waits for the stored state and for the former owner's claim. */
    private record Loading(boolean stateLoaded, boolean claimFetched) implements Phase {}

    private record Replaying(ShardReader reader) implements Phase {}

    private record Running(ShardReader reader, ShardCommitter committer) implements Phase {}

    public final ShardId id;
    final ShardEngine engine;
    final ImportProgress importProgress = new ImportProgress();

    private final Scheduler scheduler;
    private final ShardSession session;
    private final ShardClaim claim;
    private final ClampedStore clampedStore;
    private final StateStore store;
    private final ProducerPool producers;
    private final TransactionScheduler transactionScheduler;
    private final Runnable requestTick;
    private final Consumer<String> onTranslated;
    private final long startNanos;
    private Phase phase = new Loading(false, false);
    private StoredShardProgress progress = StoredShardProgress.getDefaultInstance();

    private long epochCheckIndex = Long.MIN_VALUE;
    /** The local commits before this time have been passed to the converter. Replayed ones can have any age. */
    private long conversionNanos = Long.MIN_VALUE;

    private long lookupNanos;
    private boolean prepared;
    private boolean restartDetected;
    private long continuityDeadlineNanos;
    private LongSupplier siteReturnTimeMs = () -> 0;
    private int loadedClampedLeaderEpoch = -1;

    PositionShard(
            ShardSession session,
            TransactionScheduler transactionScheduler,
            MirrorScope scope,
            ShardEngine.Factory engines,
            Runnable requestTick,
            Consumer<String> onTranslated) {
        this.session = session;
        this.transactionScheduler = transactionScheduler;
        this.requestTick = requestTick;
        this.onTranslated = onTranslated;
        ShardContext context = session.getContext();
        id = session.getShard();
        scheduler = context.scheduler();
        startNanos = scheduler.getNanoTime();
        lookupNanos = startNanos;
        engine = engines.createEngine(new ShardEngine.Context(session, this, importProgress, startNanos), scope);
        claim = new ShardClaim(session);
        producers = new ProducerPool(session, claim, transactionScheduler);
        clampedStore = new ClampedStore(session, engine, this::onUnclampedValuesStored);
        store = new StateStore(session, claim, engine, clampedStore, this::onStateLoaded, requestTick);
    }

    /**
     * Starts loading. The site is known not to have been dark if that ends before {@code deadlineNanos}, and the shard has stored
     * its state since {@code returnTimeMs}.
     */
    void start(long deadlineNanos, LongSupplier returnTimeMs) {
        siteReturnTimeMs = returnTimeMs;
        continuityDeadlineNanos = deadlineNanos;
        claim.acquireClaim(() -> continueLoading(new Loading(((Loading) phase).stateLoaded(), true)));
        store.startLoading();
        clampedStore.startLoading();
        producers.runTick();
    }

    void close() {
        session.close();
        engine.close();
        producers.close();
        if (phase instanceof Running running) {
            running.committer().close();
        }
    }

    @Override
    public ShardId getId() {
        return id;
    }

    @Override
    public ExchangeState getState() {
        return engine;
    }

    @Override
    public boolean isRunning() {
        return phase instanceof Running && !session.isClosed();
    }

    /** Returns whether this shard found that the site had restarted, and has not stored that yet. */
    boolean isRestartUnstored() {
        return restartDetected && store.getDurableProgress().getRestartTimeMs() != progress.getRestartTimeMs();
    }

    /** Returns whether the heap budget has been charged for the stored state. */
    boolean isRestored() {
        return !session.isClosed() && (!(phase instanceof Loading loading) || loading.stateLoaded());
    }

    /** Returns whether the shard waits for {@link #startReplay}, because it will read refused records again. */
    boolean isReplayDeferred() {
        return !session.isClosed()
                && phase instanceof Loading loading
                && loading.stateLoaded()
                && loading.claimFetched();
    }

    void startReplay() {
        phase = new Replaying(new ShardReader(session, claim, engine, progress, this));
    }

    /** Returns whether the last transaction left commits unsent. */
    boolean isOverloaded() {
        return phase instanceof Running running && running.committer().isOverloaded();
    }

    /** Returns the write that has waited longest. */
    WriteDelay getLongestDelay() {
        WriteDelay offsetsDelay = phase instanceof Running running
                ? running.committer().getDelay()
                : new WriteDelay(
                        id.getOffsetsPartition(),
                        claim.getFailure() == null ? scheduler.getNanoTime() : startNanos,
                        claim.getFailure());
        return Stream.of(offsetsDelay, store.findDelay(), clampedStore.findDelay())
                .filter(Objects::nonNull)
                .min(Comparator.comparingLong(WriteDelay::startNanos))
                .orElseThrow();
    }

    /** Returns the number of mirrored groups, if the shard is loaded. */
    OptionalLong countGroups() {
        return phase instanceof Running ? OptionalLong.of(engine.countMirroredGroups()) : OptionalLong.empty();
    }

    @Override
    public boolean isReturnPending() {
        return !progress.getCheckpointsReturned();
    }

    @Override
    public long getMaxSilenceMs() {
        return importProgress.getMaxSilenceMs(
                engine.getScope().configuredSites().size() - 1, scheduler.getNanoTime());
    }

    @Override
    public long getOldestUnconvertedNanos() {
        // An update can be sent after another shard's slice of the tick, when this one has read further commits.
        return Math.min(conversionNanos, engine.getOldestUnconvertedNanos());
    }

    @Override
    public long getCaughtUpNanos() {
        return phase instanceof Running running ? running.reader().getCaughtUpNanos() : Long.MIN_VALUE;
    }

    /** Returns the time before which all commits at {@code source} are translated, or null if there is none. */
    @Nullable
    public Long getTranslatedNanos(String source) {
        Long translatedNanos = importProgress.getTranslatedNanos(source);
        return translatedNanos == null ? null : Math.min(translatedNanos, engine.getOldestPendingNanos(source));
    }

    /** Describes the stage at which the commits of {@code source} have waited longest. */
    String describeDelay(String source) {
        if (!(phase instanceof Running running)) {
            return phase instanceof Loading ? "It is loading its state." : "It is replaying its log.";
        }
        Long receivedNanos = importProgress.getReceivedNanos(source);
        return "%s %s. Oldest pending position: %s."
                .formatted(
                        receivedNanos == null
                                ? "It has not received all checkpoints."
                                : "It has the checkpoints up to "
                                        + (scheduler.getNanoTime() - receivedNanos) / 1_000_000 + " ms ago.",
                        running.committer().describeState(),
                        engine.describeOldestPending(source));
    }

    /** Returns whether a local commit made before {@code timeMs} is still to be replaced by a translation. */
    boolean isImportDeferred(long timeMs) {
        return engine.isImportDeferred(
                timeMs, phase instanceof Running running ? running.committer().getWrittenPositions() : Stream.of());
    }

    @Override
    public void startCatchUp() {
        if (phase instanceof Running running) {
            running.committer().startCatchUp();
        }
    }

    /**
     * Does the work that has accumulated in {@code shards}. The steps that do no I/O run in parallel. Translations are
     * committed again every {@code refreshInterval}.
     *
     * @param saturated whether the next tick can be seconds away, so that no transaction may be postponed to it
     */
    static void runTicks(Scheduler scheduler, List<PositionShard> shards, Duration refreshInterval, boolean saturated) {
        List<Tick> ticks = new ArrayList<>();
        for (PositionShard shard : shards) {
            shard.checkHeap();
            if (shard.session.isClosed()) {
                continue;
            }
            shard.producers.runTick();
            if (shard.phase instanceof Running running) {
                running.committer().runTick(saturated, shard.importProgress);
                ticks.add(shard.new Tick(running.reader(), running.committer()));
            }
        }
        scheduler.runInParallel(ticks, tick -> tick.runStep(tick::convertCommits));
        ticks.removeIf(Tick::reportFault);
        ticks.forEach(tick -> tick.selectWrites(saturated));
        scheduler.runInParallel(ticks, tick -> tick.runStep(() -> tick.prepareWrites(refreshInterval)));
        ticks.removeIf(Tick::reportFault);
        ticks.forEach(Tick::sendWrites);
    }

    @Override
    public void failWithFault(RuntimeException fault) {
        session.fail(PartitionFaultException.logAndWrap(scheduler, id.getOffsetsPartition(), fault));
    }

    @Override
    public void onReplayed(int leaderEpoch) {
        // The coordinator, the state partition's leader and the shard's owner were all replaced, as when a dark site
        // returns. The coordinator then lists the former members for a session timeout, which must not delay the
        // import.
        if (progress.getTimeMs() != 0
                && leaderEpoch != progress.getReadLeaderEpoch()
                && !store.isLeaderUnchanged()
                && (scheduler.getNanoTime() > continuityDeadlineNanos
                        || progress.getTimeMs() < siteReturnTimeMs.getAsLong())) {
            restartDetected = true;
            progress = progress.toBuilder()
                    .setRestartLeaderEpoch(leaderEpoch)
                    .setCheckpointsReturned(false)
                    .setRestartTimeMs(scheduler.getCurrentTimeMillis())
                    .build();
        }
        engine.finishReplay();
        ShardReader reader = ((Replaying) phase).reader();
        CommitContext context = new CommitContext(
                session, engine.getPlanner(), reader, clampedStore, producers, transactionScheduler, onTranslated);
        phase = new Running(reader, new ShardCommitter(context, claim));
        requestTick.run();
    }

    @Override
    public void onTranslatorMarker(LogBatch marker, List<ShardPosition> positions) {
        ((Running) phase).committer().applyMarker(marker, positions);
    }

    @Override
    public void onTranslatorRecords(LogBatch batch) {
        ((Running) phase).committer().applyRecords(batch);
    }

    @Override
    public void onChunkApplied() {
        if (phase instanceof Running running) {
            running.committer().advanceTransaction();
        }
        checkHeap();
    }

    /** Ends the session if the shard has outgrown the heap. */
    private void checkHeap() {
        try {
            if (!session.isClosed()) {
                engine.checkGrowth(store.getLoadingBytes(), clampedStore.getSizeBytes());
            }
        } catch (HeapLimitException e) {
            session.fail(e);
        }
    }

    private void onUnclampedValuesStored() {
        if (phase instanceof Running running) {
            running.committer().advanceTransaction();
        }
        requestTick.run();
    }

    /** Puts a record of a new leader epoch into an idle log, or a successor would take the election for a restart. */
    private void checkLeaderEpoch(ShardReader reader) {
        // All shards ask in the same tick, and so in one request per broker.
        long checkIndex = Math.floorDiv(scheduler.getNanoTime(), EPOCH_CHECK_INTERVAL_NANOS);
        if (checkIndex > epochCheckIndex && !claim.isRenewing()) {
            epochCheckIndex = Long.MAX_VALUE;
            session.findOffsetsEpochEnd(reader.getReadPosition().leaderEpoch() + 1, epochEnd -> {
                epochCheckIndex = checkIndex;
                if (epochEnd.offset() >= 0) {
                    claim.renewClaim(requestTick);
                }
            });
        }
    }

    private void onStateLoaded(StoredShardProgress storedProgress, Set<Long> producerIds) {
        progress = storedProgress;
        loadedClampedLeaderEpoch = progress.hasClampedLeaderEpoch() ? progress.getClampedLeaderEpoch() : -1;
        producerIds.forEach(producerId -> claim.addProducer(producerId, ShardClaim.UNKNOWN_ID_INDEX));
        continueLoading(new Loading(true, ((Loading) phase).claimFetched()));
    }

    private void continueLoading(Loading loading) {
        phase = loading;
        if (isReplayDeferred() && !progress.getRecordsRefused()) {
            startReplay();
        }
    }

    private StoredShardProgress advanceProgress(ShardReader reader) {
        progress = progress.toBuilder()
                .setReadOffset(reader.getReadPosition().offset())
                .setReadLeaderEpoch(reader.getReadPosition().leaderEpoch())
                .setResumeOffset(reader.getResumeOffset())
                .setRecordsRefused(reader.hasRefusedRecords())
                .setTimeMs(scheduler.getCurrentTimeMillis())
                .setClampedLeaderEpoch(clampedStore.getLeaderEpoch())
                .setCheckpointsReturned(progress.getCheckpointsReturned() || hasImportedAllSites())
                .build();
        return progress;
    }

    private boolean hasImportedAllSites() {
        MirrorScope scope = engine.getScope();
        return scope.configuredSites().stream()
                .allMatch(site -> site.equals(scope.site()) || importProgress.getTranslatedNanos(site) != null);
    }

    /** The steps of one tick. Those that run beside other shards' use only this shard's state and the offset translator. */
    private final class Tick {
        private final ShardReader reader;
        private final ShardCommitter committer;
        private boolean snapshotDue;
        private boolean lookupsDue;
        private boolean transactionDue;
        private ShardEngine.@Nullable PlannedWrites planned;
        private @Nullable RuntimeException fault;

        Tick(ShardReader reader, ShardCommitter committer) {
            this.reader = reader;
            this.committer = committer;
        }

        /** An exception may depend on a position, and would then end each next owner with all of its shards. */
        void runStep(Runnable step) {
            try {
                step.run();
            } catch (RuntimeException e) {
                fault = e;
            }
        }

        /** Ends the session if a step has failed, and returns whether one has. */
        boolean reportFault() {
            if (fault != null) {
                failWithFault(fault);
            }
            return fault != null;
        }

        void convertCommits() {
            engine.updateCheckpoints();
            engine.convertCommits(conversionNanos);
            conversionNanos = Math.max(conversionNanos, reader.getCaughtUpNanos());
        }

        void selectWrites(boolean saturated) {
            checkLeaderEpoch(reader);
            if (restartDetected
                    && loadedClampedLeaderEpoch >= 0
                    && loadedClampedLeaderEpoch == clampedStore.getLeaderEpoch()) {
                // That broker has not restarted. The replay does not wait for its partition.
                restartDetected = false;
                progress = progress.toBuilder().clearRestartTimeMs().build();
            }
            boolean leaderChanged = reader.getReadPosition().leaderEpoch() != progress.getReadLeaderEpoch();
            snapshotDue = store.continueWrites(leaderChanged, saturated);
            // A translation can need several lookups in a row, which must not each wait for a slow transaction.
            lookupsDue = (!saturated || committer.hasTransaction())
                    && scheduler.getNanoTime() - lookupNanos >= LOOKUP_INTERVAL_NANOS;
            transactionDue = !committer.hasTransaction() && tryPrepareTransaction(saturated);
            if (lookupsDue || transactionDue) {
                lookupNanos = scheduler.getNanoTime();
            }
        }

        void prepareWrites(Duration refreshInterval) {
            if (snapshotDue) {
                store.takeSnapshot(advanceProgress(reader), committer::skipInterval);
            }
            if (lookupsDue) {
                engine.prefetchTranslations(MAX_LOOKUP_POSITION_COUNT);
            }
            planned = transactionDue ? engine.planWrites(refreshInterval, progress, clampedStore) : null;
        }

        void sendWrites() {
            if (snapshotDue) {
                store.sendSnapshot();
            }
            if (planned != null) {
                importProgress.beginTransaction(planned.evaluationCount(), planned.queuedCount());
                if (planned.writes().isEmpty()) {
                    importProgress.finishTransaction(true);
                }
                committer.commitWrites(List.copyOf(planned.writes()), planned.queuedCount() > 0);
            }
        }

        private boolean tryPrepareTransaction(boolean saturated) {
            // One tick for the lookups lets a single request carry all offsets of a group.
            boolean lookupStarted = engine.takeLookupStarted();
            if (!committer.tryPrepareTransaction()) {
                return false;
            }
            prepared = !prepared && lookupStarted && !saturated;
            if (prepared) {
                committer.cancelPreparation();
            }
            return !prepared;
        }
    }
}
