package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.commit.ReplayDetector;
import io.sitemirror.worker.position.commit.TranslationPlanner;
import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.commit.WritePlanner;
import io.sitemirror.worker.position.engine.ShardEngine;
import io.sitemirror.worker.position.exchange.CheckpointInbox;
import io.sitemirror.worker.position.exchange.CheckpointUpdater;
import io.sitemirror.worker.position.exchange.ExchangeShard;
import io.sitemirror.worker.position.exchange.ExportBatcher;
import io.sitemirror.worker.position.exchange.ExportTarget;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.exchange.LegacyExport;
import io.sitemirror.worker.position.exchange.ShardExport;
import io.sitemirror.worker.position.ingest.CommitConverter;
import io.sitemirror.worker.position.ingest.LegacyOffsetsListener;
import io.sitemirror.worker.position.ingest.OffsetsListener;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.ActivityDetector;
import io.sitemirror.worker.position.state.ExpirySweep;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.ShardSummary;
import io.sitemirror.worker.position.state.WaitingPositions;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.store.StateCodec;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Decides by the rules of {@link ShardState}, {@link CommitConverter} and {@link TranslationPlanner}. */
final class LegacyEngine implements ShardEngine {
    private static final long STORE_TIMEOUT_NANOS = Duration.ofMillis(800).toNanos();

    static final class Factory implements ShardEngine.Factory {
        private final WaitingPositions waitingPositions = new WaitingPositions();

        @Override
        public ShardEngine createEngine(Context context, MirrorScope scope) {
            return new LegacyEngine(context, scope, waitingPositions);
        }

        @Override
        public WireVersion decodeVersion(CheckpointGeneration message) {
            return CheckpointVersion.fromProto(message);
        }

        @Override
        public void resumePositions(TopicPartition partition) {
            waitingPositions.resumePositions(partition);
        }
    }

    final ShardId id;
    final ShardState state;
    final ShardSummary summary;
    final ActivityDetector activity;
    final ImportProgress importProgress;

    private final ExportBatcher<PositionState> exportBatcher =
            new ExportBatcher<>(position -> isConverting(position.group));
    private final ExchangeShard shard;
    private final Scheduler scheduler;
    private final OffsetTranslator offsets;
    private final TranslationPlanner planner;
    private final CheckpointInbox inbox;
    private final CommitConverter converter;
    private final CheckpointUpdater updater;
    private ExpirySweep sweep;

    private LegacyEngine(Context context, MirrorScope scope, WaitingPositions waitingPositions) {
        ShardSession session = context.session();
        id = session.getShard();
        shard = context.shard();
        importProgress = context.importProgress();
        scheduler = session.getContext().scheduler();
        offsets = session.getContext().offsets();
        state = new ShardState(scope, scheduler, waitingPositions);
        summary = new ShardSummary(session.getContext().problems(), context::getImportedNanos);
        activity = new ActivityDetector(scheduler);
        planner = new TranslationPlanner(
                state, summary, offsets, scheduler, activity, new ReplayDetector(session, state)::checkCommit);
        inbox = new CheckpointInbox(state, planner, offsets);
        converter = new CommitConverter(state, offsets, scheduler);
        updater = new CheckpointUpdater(state, offsets, scheduler);
        sweep = new ExpirySweep(state, scheduler, scheduler.getCurrentTimeMillis());
    }

    @Override
    public OffsetsListener<?> createListener(long knownEndOffset) {
        return new LegacyOffsetsListener(state, scheduler, knownEndOffset);
    }

    @Override
    public void onControlRecord() {
        state.restarts.recordClaim();
    }

    @Override
    public StoredShardProgress restoreState(Map<ByteBuffer, ByteBuffer> records) throws IOException {
        StoredShardProgress progress = StateCodec.restoreState(records, state);
        if (progress.getSweepTimeMs() != 0) {
            sweep = new ExpirySweep(state, scheduler, progress.getSweepTimeMs());
        }
        return progress;
    }

    @Override
    public void discardBrokerState() {
        state.discardBrokerState();
    }

    @Override
    public boolean isStoreRequired() {
        return state.isStoreRequired();
    }

    @Override
    public boolean hasUnstoredChanges() {
        return state.hasUnstoredChanges();
    }

    @Override
    public Runnable takeStoreCompletionTask() {
        return state.takeStoreCompletionTask();
    }

    @Override
    public List<KeyValue> drainChanges(StoredShardProgress progress) {
        return StateCodec.drainChanges(
                state,
                progress.toBuilder().setSweepTimeMs(sweep.getStartTimeMs()).build());
    }

    @Override
    public List<PositionState> drainClampedChanges() {
        return state.clampedPositionsToStore.drain();
    }

    @Override
    public Stream<PositionState> streamPositions() {
        return state.groups.values().stream().flatMap(group -> group.positions.values().stream());
    }

    @Override
    public ShardExport createExport(ExportTarget target) {
        return new LegacyExport(shard, state, target, scheduler);
    }

    @Override
    public void importAdvance(String sender, CheckpointDecoder.Row row) {
        inbox.addRelayedAdvance(row.group(), row.partition(), Checkpoint.fromWire(row.checkpoint()));
    }

    @Override
    public void importRow(String sender, CheckpointDecoder.Row row) {
        Checkpoint checkpoint = Checkpoint.fromWire(row.checkpoint());
        if (checkpoint.getSite().equals(sender)) {
            inbox.addCheckpoint(row.group(), row.partition(), checkpoint);
        } else {
            inbox.addRelayedCheckpoint(row.group(), row.partition(), checkpoint);
        }
    }

    @Override
    public void setClockOffset(String site, long offsetMs) {
        state.setClockOffset(site, offsetMs);
    }

    @Override
    public int countPositions() {
        return state.groups.values().stream()
                .mapToInt(group -> group.positions.size())
                .sum();
    }

    @Override
    public MirrorScope getScope() {
        return state.getScope();
    }

    @Override
    public void changeScope(MirrorScope scope) {
        state.changeScope(scope);
    }

    @Override
    public void setOffsetRetention(Duration retention, Duration refreshInterval) {
        state.setMinOffsetLifetimeMs(2 * refreshInterval.toMillis());
    }

    @Override
    public void recordRestart(int formerLeaderEpoch) {
        state.recovery.recordRestart(formerLeaderEpoch);
    }

    @Override
    public void finishReplay() {
        state.finishReplay();
    }

    @Override
    public void invalidatePartitions(Set<TopicPartition> partitions) {
        updater.addPartitions(partitions);
        partitions.forEach(partition -> state.getPositions(partition).forEach(state::requestEvaluation));
    }

    @Override
    public void updateCheckpoints() {
        updater.updateCheckpoints();
    }

    @Override
    public void setSilence(String site, @Nullable Long silenceMs) {
        state.setSilence(site, silenceMs);
        state.recovery.originReturns.updateSite(site, silenceMs != null, scheduler.getCurrentTimeMillis());
    }

    @Override
    public void convertCommits(long sinceNanos) {
        converter.convertCommits(sinceNanos, summary::checkGroup);
    }

    @Override
    public long getOldestUnconvertedNanos() {
        return converter.getOldestWaitingNanos();
    }

    @Override
    public List<PositionState> takePositionsToExport() {
        state.importedChanges.startExport();
        return exportBatcher.takeDuePositions(state.positionsToExport.drain(), scheduler.getNanoTime());
    }

    @Override
    public boolean queueVersions() {
        inbox.queueVersions();
        return inbox.needsMarker();
    }

    @Override
    public void mergeVersions() {
        inbox.mergeVersions();
    }

    @Override
    public boolean takeLookupStarted() {
        return inbox.takeLookupStarted();
    }

    @Override
    public void prefetchTranslations(int maxPositionCount) {
        state.positionsToTranslate.stream()
                .limit(maxPositionCount)
                .toList()
                .forEach(position -> position.getCheckpoints()
                        .forEach(checkpoint -> planner.prefetchTranslation(position, checkpoint)));
    }

    @Override
    public PlannedWrites planWrites(PlanningRound round, ClampedStore clampedStore) {
        if (round.allSitesImported()) {
            state.recovery.finishFirstImport();
        }
        sweep.runStep(round.refreshInterval());
        activity.setLastRestart(
                round.progress().getRestartLeaderEpoch(), round.progress().getRestartTimeMs());
        planner.setStoreStalled(round.storeDelayNanos() >= STORE_TIMEOUT_NANOS);
        List<Write> writes = new ArrayList<>();
        for (Write write : planner.planWrites()) {
            // A rewind waits until the unclamped value that precedes it is deleted.
            if (clampedStore.hasStaleValue(write.position(), write.checkpoint().position())) {
                summary.setPending(write.position());
                state.requestEvaluation(write.position());
            } else {
                writes.add(write);
            }
        }
        return new PlannedWrites(writes, planner.getEvaluationCount(), state.positionsToTranslate.size());
    }

    @Override
    public WritePlanner getPlanner() {
        return planner;
    }

    @Override
    public long getOldestPendingNanos(String source) {
        return summary.getFigures(source).getOldestPendingNanos();
    }

    @Override
    public SourceFigures getFigures(String source) {
        ShardSummary.SourceFigures figures = summary.getFigures(source);
        return new SourceFigures(
                figures.groups.size(),
                figures.conflictGroups.size(),
                figures.clampedCount,
                figures.getOldestUnvalidatedNanos());
    }

    @Override
    public boolean isImportDeferred(long timeMs, Stream<ShardPosition> writtenPositions) {
        return Stream.of(
                        planner.getDeferredPositions().stream(),
                        state.positionsToTranslate.stream(),
                        writtenPositions.map(PositionState.class::cast))
                .flatMap(positions -> positions)
                .anyMatch(position -> position.getTranslationState() == TranslationState.ACTIVE
                        && position.getOpenCommitCount() == 0
                        && !activity.hasMembers(position)
                        && position.getHistory().getTimeMs() < timeMs);
    }

    @Override
    public Set<String> getGroupNames() {
        return state.groups.keySet();
    }

    @Override
    public long countMirroredGroups() {
        return state.groups.values().stream().filter(group -> group.included).count();
    }

    @Override
    public void describeGroups(GroupQuery query, PositionsResponse.Builder response) {
        String site = state.getScope().site();
        String peerSite = query.peerSite();
        PositionsRequest request = query.request();
        Predicate<String> selector = query.selector();
        Set<String> groupsToResolve = Set.copyOf(request.getResolveGroupsList());
        Set<String> sites = state.getScope().config().sites().keySet();
        GroupInspector inspector = new GroupInspector(this, offsets, query.catalog(), scheduler.getNanoTime());
        if (!peerSite.equals(site)) {
            response.addCopyReadersBuilder()
                    .setSite(site)
                    .addAllGroups(state.groups.values().stream()
                            .filter(group -> selector.test(group.name) && inspector.hasRunInCopy(group, peerSite))
                            .map(group -> group.name)
                            .toList());
        }
        for (GroupState group : state.groups.values()) {
            if (request.getIncludeMembers()
                    && group.included
                    && selector.test(group.name)
                    && hasVisibleMembers(peerSite, group, state.getScope())) {
                response.addGroupsBuilder().setSite(site).setGroup(group.name).setActive(true);
            }
            if (!group.included
                    || !selector.test(group.name)
                    || !(peerSite.equals(site) || isVisibleTo(peerSite, group, state.getScope()))
                    || (group.positions.isEmpty() && !group.isShareGroup())) {
                continue;
            }
            if (groupsToResolve.contains(group.name)) {
                group.positions.values().forEach(state::resolveConflict);
            }
            response.addGroups(
                    peerSite.equals(site)
                            ? inspector.describeTarget(group, sites, request.hasGroup())
                            : inspector.describeSource(group, peerSite, request.getSeededTopicsList()));
        }
    }

    @Override
    public void describeRefills(Map<String, String> copies, PositionsResponse.Builder response) {
        new RefillInspector(this, offsets, scheduler.getNanoTime()).describeGroups(copies, response);
    }

    @Override
    public void close() {
        state.close();
        summary.clearProblems();
    }

    private static boolean isConverting(GroupState group) {
        return group.positions.values().stream()
                .anyMatch(position -> position.isWaiting() && position.getUnconvertedCommit() != null);
    }

    private static boolean hasVisibleMembers(String peerSite, GroupState group, MirrorScope scope) {
        return group.getSubscribedTopics().stream()
                .anyMatch(topic -> scope.findExportedOrigin(new TopicPartition(topic, 0), peerSite) != null);
    }

    /** A site still has the checkpoints that it received before their topic was deleted or excluded. */
    private static boolean isVisibleTo(String peerSite, GroupState group, MirrorScope scope) {
        return scope.exportsGroup(group, peerSite)
                || group.positions.values().stream()
                        .anyMatch(position -> position.hasCheckpoints()
                                && !scope.topics().containsKey(position.partition.topic())
                                && scope.config().hasFlow(scope.site(), peerSite, position.partition.topic()));
    }
}
