package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.commit.OffsetWrite;
import io.sitemirror.worker.position.commit.WritePlanner;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.OffsetPlanner;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.exchange.ExchangeShard;
import io.sitemirror.worker.position.exchange.ExchangeState;
import io.sitemirror.worker.position.exchange.ExportBatcher;
import io.sitemirror.worker.position.exchange.ExportTarget;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.exchange.ShardExport;
import io.sitemirror.worker.position.ingest.OffsetsListener;
import io.sitemirror.worker.position.ingest.ShardReader;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.store.StoredState;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one position shard and all decisions about them. The shard does the I/O: it reads the log into
 * the engine, stores its state, exchanges its checkpoints and commits the offsets that it plans.
 */
public final class ShardEngine implements ShardReader.Target, StoredState, ExchangeState {
    /** Kafka's default for every group protocol. */
    private static final int DEFAULT_SESSION_TIMEOUT_MS = 45_000;

    /** Covers the coordinator's load, after which the session timeouts begin. */
    private static final long MEMBER_REMOVAL_MARGIN_MS = 15_000;

    /** Creates the engines of one worker. What they share is thread-safe. */
    public static final class Factory {
        private final LookupWaiters waiters = new LookupWaiters();
        private final Map<String, Long> importActiveMs = new ConcurrentHashMap<>();
        private final HeapBudget heap;

        public Factory(long maxHeapBytes) {
            heap = new HeapBudget(maxHeapBytes);
        }

        public ShardEngine createEngine(Context context, MirrorScope scope) {
            return new ShardEngine(context, scope, this);
        }

        /** Charges the heap budget for the tables of all checkpoint connections. */
        public void setConnectionBytes(long bytes) {
            heap.setConnectionBytes(bytes);
        }

        /** Returns whether the heap has room for a shard that needs {@code bytes}. */
        public boolean canRestore(long bytes) {
            return heap.canRestore(bytes);
        }

        public WireVersion decodeVersion(CheckpointGeneration message) {
            return VersionEntry.fromProto(message);
        }

        /** Queues the positions of all engines that got a pending or clamped result for {@code partition}. */
        public void resumePositions(TopicPartition partition) {
            waiters.resumePositions(partition);
        }
    }

    /**
     * What an engine reads of its shard.
     *
     * @param startNanos when the shard began to load
     */
    public record Context(ShardSession session, ExchangeShard shard, ImportProgress importProgress, long startNanos) {
        /** Returns the time before which the commits of {@code source} are translated or found pending. */
        public long getImportedNanos(String source) {
            return Objects.requireNonNullElse(importProgress.getTranslatedNanos(source), startNanos);
        }
    }

    /** The planned {@code writes}, how many positions have ever left the queue, and how many remain in it. */
    public record PlannedWrites(List<? extends OffsetWrite> writes, long evaluationCount, int queuedCount) {}

    /** The status figures of the positions whose source is one site. */
    public record SourceFigures(
            int groupCount, int conflictGroupCount, long clampedCount, long oldestUnvalidatedNanos) {}

    /** A request of a command at {@code peerSite} for the groups that {@code selector} accepts. */
    public record GroupQuery(
            String peerSite, PositionsRequest request, Predicate<String> selector, TopicCatalog catalog) {}

    private final ExportBatcher<TrackedPosition> exportBatcher =
            new ExportBatcher<>(position -> position.group.convertingCount > 0);

    /** The newest first. */
    private final Deque<TableExport> exports = new ArrayDeque<>();

    private final Context context;
    private final OffsetTranslator offsets;
    private final PositionSummary summary;
    private final GroupTable table;
    private final SiteReachability reachability;
    private final PartitionView view;
    private final AdvanceRunner advances;
    private final ConversionRunner converter;
    private final SeedRunner seeder;
    private final PlanRunner planner;
    private final CheckpointImporter importer;
    private final GroupTimer timer;
    private final UnusedGroups unusedGroups;
    private final TableCodec codec;
    private final CommandRunner commands;
    private boolean stateMissing;
    private boolean recordsRefused;
    private boolean replaying = true;

    /** The time of the site's restart after which the groups' members were last marked as unconfirmed. */
    private long restartTimeMs;

    private ShardEngine(Context context, MirrorScope scope, Factory factory) {
        this.context = context;
        ShardContext io = context.session().getContext();
        offsets = io.offsets();
        PositionSummary positionSummary = new PositionSummary(io.problems(), context::getImportedNanos);
        summary = positionSummary;
        table = new GroupTable(
                scope,
                io.scheduler(),
                factory.waiters,
                factory.heap,
                position -> positionSummary.setState(position, TranslationState.NONE, ""));
        reachability = new SiteReachability(context, factory.importActiveMs);
        view = new PartitionView(table, offsets, reachability);
        advances = new AdvanceRunner(table, view);
        converter = new ConversionRunner(table, view, advances, offsets);
        seeder = new SeedRunner(table, reachability);
        planner = new PlanRunner(table, view, advances, summary, new ReplayChecker(context.session(), table));
        importer = new CheckpointImporter(table, advances, offsets, planner, context::getImportedNanos);
        timer = new GroupTimer(table);
        unusedGroups = new UnusedGroups(table);
        codec = new TableCodec(table);
        commands = new CommandRunner(table, summary);
    }

    /** Returns a copy of the position of {@code group} in {@code partition}, or null. */
    public @Nullable Position findPosition(String group, TopicPartition partition) {
        TrackedGroup tracked = table.groups.get(group);
        TrackedPosition position = tracked == null ? null : tracked.findTracked(partition);
        return position == null ? null : position.readPosition();
    }

    @Override
    public OffsetsListener<?> createListener(long knownEndOffset) {
        return new RecordApplier(
                table,
                advances,
                knownEndOffset,
                stateMissing,
                recordsRefused,
                () -> replaying,
                reachability::isImportCompleted);
    }

    @Override
    public StoredShardProgress restoreState(Map<ByteBuffer, ByteBuffer> records) throws IOException {
        StoredShardProgress progress = codec.restoreState(records);
        stateMissing = progress.getTimeMs() == 0;
        recordsRefused = progress.getRecordsRefused();
        restartTimeMs = progress.getRestartTimeMs();
        if (progress.getSweepTimeMs() != 0) {
            timer.setStartTimeMs(progress.getSweepTimeMs());
        }
        return progress;
    }

    @Override
    public void discardBrokerState() {
        table.openCommitsSinceNanos.clear();
        for (TrackedGroup group : table.groups.values()) {
            table.discardSubscriptions(group);
            group.listTracked().forEach(position -> position.openCommitCount = 0);
            table.applyEvent(group, new GroupEvent.OffsetsDiscarded());
        }
    }

    @Override
    public boolean isStoreRequired() {
        return !table.groupsAwaitingStore.isEmpty();
    }

    @Override
    public boolean hasUnstoredChanges() {
        return !table.blocksToStore.isEmpty()
                || !table.factsToStore.isEmpty()
                || !table.subscriptionsToStore.isEmpty()
                || table.knownTopics.isStoreDue();
    }

    @Override
    public Runnable takeStoreCompletionTask() {
        Map<TrackedGroup, Integer> revisions = new LinkedHashMap<>();
        GroupTable.drainSet(table.groupsAwaitingStore).forEach(group -> revisions.put(group, group.getRevision()));
        Runnable commandCompletion = commands.takeCompletionTask();
        return () -> {
            revisions.forEach((group, revision) -> table.applyEvent(group, new GroupEvent.Stored(revision)));
            commandCompletion.run();
        };
    }

    @Override
    public List<KeyValue> drainChanges(StoredShardProgress progress) {
        return codec.drainChanges(
                progress.toBuilder().setSweepTimeMs(timer.getStartTimeMs()).build());
    }

    @Override
    public List<? extends ShardPosition> drainClampedChanges() {
        return table.unclampedToStore.drain();
    }

    @Override
    public Stream<? extends ShardPosition> streamPositions() {
        return table.groups.values().stream().flatMap(group -> group.listTracked().stream());
    }

    @Override
    public ShardExport createExport(ExportTarget target) {
        TableExport export = new TableExport(table, importer, reachability, offsets, target);
        exports.addFirst(export);
        return export;
    }

    @Override
    public void importRow(String sender, CheckpointDecoder.Row row) {
        reachability.recordImport(sender);
        importer.importRow(sender, row);
    }

    @Override
    public void importFacts(String sender, ReplicatedGroup facts) {
        unusedGroups.evictRestartedGroup(facts);
        // A site that has retired the group sends only its report.
        if (!facts.getUnused() || facts.getGeneration() != 0 || facts.getActiveUntilMs() != 0) {
            importer.importFacts(facts);
        }
        unusedGroups.recordReport(sender, facts);
    }

    @Override
    public long getOldestOpenCommitNanos() {
        return table.openCommitsSinceNanos.isEmpty()
                ? Long.MAX_VALUE
                : table.openCommitsSinceNanos.values().iterator().next();
    }

    @Override
    public int countPositions() {
        return table.getPositionCount();
    }

    /** See {@link ShardLimits#checkGrowth}. */
    public void checkGrowth(long loadingBytes, long clampedBytes) {
        table.limits.checkGrowth(loadingBytes, clampedBytes);
    }

    /** See {@link ShardLimits#hasRegainedRoom}. */
    public boolean hasRegainedRoom() {
        return table.limits.hasRegainedRoom();
    }

    public MirrorScope getScope() {
        return table.getScope();
    }

    /** Applies {@code scope}, which differs from the current one in {@code changedTopics}, and evaluates the positions that it can affect. */
    public void changeScope(MirrorScope scope, Set<String> changedTopics) {
        table.changeScope(scope, changedTopics);
    }

    /** Sets the local brokers' {@code offsets.retention.minutes}, and how often translations are committed again. */
    public void setOffsetRetention(Duration retention, Duration refreshInterval) {
        table.setOffsetRetentionMs(retention.toMillis());
    }

    /** Ends the replay of a takeover, and evaluates every position. */
    public void finishReplay() {
        replaying = false;
        for (TrackedGroup group : table.groups.values()) {
            // The log that was read again can lack members that the stored facts have, or the reverse.
            Set<String> topics = group.findMemberTopics();
            if (!topics.equals(group.readLocalFacts().memberTopics)) {
                table.applyEvent(
                        group,
                        new GroupEvent.MembersChanged(
                                topics, group.findMemberPatterns(), table.clock.getCurrentTimeMillis()));
            }
        }
        table.evaluateAllGroups();
        converter.addPartitions(table.getPartitions());
    }

    /** Evaluates all positions in {@code partitions}, for which any earlier lookup result may be wrong. */
    public void invalidatePartitions(Set<TopicPartition> partitions) {
        converter.addPartitions(partitions);
        partitions.forEach(partition -> table.getPositions(partition).forEach(table::invalidatePosition));
    }

    /** Updates this site's checkpoints after events other than commits. */
    public void updateCheckpoints() {
        converter.correctCheckpoints();
    }

    /** Converts the commits that were read after {@code sinceNanos} and those that have waited, and makes the seeds. */
    public void convertCommits(long sinceNanos) {
        boolean importExpected = reachability.isFirstImportExpected();
        reachability.updateSites(getScope());
        if (reachability.takeImportCompleted(getScope())) {
            table.groups.values().forEach(group -> table.applyEvent(group, new GroupEvent.ImportCompleted()));
        }
        if (importExpected != reachability.isFirstImportExpected()) {
            converter.retryConversions();
            table.groups
                    .values()
                    .forEach(group -> group.listTracked().stream()
                            .filter(position -> position.readPosition().hasFlag(Position.Flag.PROVISIONAL))
                            .forEach(table.positionsToExport::add));
        }
        converter.convertCommits(sinceNanos);
        seeder.seedGroups(group -> {
            summary.checkGroup(group);
            unusedGroups.checkGroup(group);
        });
        unusedGroups.evictGroups(reachability.hasOutage());
    }

    /** Returns a time before the oldest commit that cannot be exported yet, or the maximum if there is none. */
    public long getOldestUnconvertedNanos() {
        return converter.getOldestUnexportedNanos();
    }

    /** Removes and returns the positions whose changes are due for export. */
    public List<? extends ShardPosition> takePositionsToExport() {
        importer.publishChanges();
        exports.removeIf(TableExport::isAbandoned);
        return exportBatcher.takeDuePositions(table.positionsToExport.drain(), table.clock.getNanoTime());
    }

    /** Returns whether a translation has begun to wait for a lookup since the last call. */
    public boolean takeLookupStarted() {
        return importer.takeLookupStarted();
    }

    /** Starts the lookups of up to {@code maxPositionCount} queued translations. */
    public void prefetchTranslations(int maxPositionCount) {
        table.positionsToPlan.stream().limit(maxPositionCount).toList().forEach(planner::prefetchTranslation);
    }

    /**
     * Evaluates queued positions until the queue is empty or one transaction is full.
     *
     * @param refreshInterval how often translations are committed again
     * @param progress has the site's last restart
     */
    public PlannedWrites planWrites(Duration refreshInterval, StoredShardProgress progress, ClampedStore clampedStore) {
        markUnconfirmedMembers(progress);
        timer.runStep(refreshInterval, reachability.hasOutage());
        return planner.planWrites(clampedStore);
    }

    /** Returns the number of queued plans and conversions, which is a measure of the next tick's CPU time. */
    public int countQueuedPositions() {
        return table.positionsToPlan.size() + table.positionsToConvert.size();
    }

    public WritePlanner getPlanner() {
        return planner;
    }

    /** Returns since when the oldest position of {@code source} lacks its translation, or the maximum. */
    public long getOldestPendingNanos(String source) {
        return Math.min(summary.getFigures(source).getOldestPendingNanos(), importer.getOldestDiscardedNanos(source));
    }

    /** Describes the position of {@link #getOldestPendingNanos} and what it waits for. */
    public String describeOldestPending(String source) {
        return summary.getFigures(source).pendingSinceNanos.entrySet().stream()
                .findFirst()
                .map(entry -> "group '%s' in %s, since %d ms ago, with the plan %s"
                        .formatted(
                                entry.getKey().getGroupName(),
                                entry.getKey().partition,
                                (table.clock.getNanoTime() - entry.getValue()) / 1_000_000,
                                OffsetPlanner.planOffset(
                                        entry.getKey().group, entry.getKey().index, view.select(entry.getKey()))))
                .orElse(
                        importer.getOldestDiscardedNanos(source) == Long.MAX_VALUE
                                ? "none"
                                : "an outdated checkpoint that its site must send again");
    }

    /** Describes the commit of {@link #getOldestUnconvertedNanos}. */
    public String describeOldestUnconverted() {
        return converter.describeOldestWait();
    }

    public SourceFigures getFigures(String source) {
        PositionSummary.Figures figures = summary.getFigures(source);
        return new SourceFigures(
                figures.groups.size(),
                figures.conflictGroups.size(),
                figures.clampedCount,
                figures.getOldestUnvalidatedNanos());
    }

    /**
     * Returns whether a local commit made before {@code timeMs} is still to be replaced by a translation.
     *
     * @param writtenPositions the positions of the running transaction
     */
    public boolean isImportDeferred(long timeMs, Stream<ShardPosition> writtenPositions) {
        long nowMs = table.clock.getCurrentTimeMillis();
        return Stream.of(
                        planner.streamDeferredPositions(),
                        table.positionsToPlan.stream(),
                        writtenPositions.map(TrackedPosition.class::cast))
                .flatMap(positions -> positions)
                .anyMatch(position -> position.state == TranslationState.ACTIVE
                        && position.openCommitCount == 0
                        && !OffsetPlanner.hasMembers(position.group, position.index, nowMs)
                        && position.readPosition().lastCommitTimeMs < timeMs);
    }

    public Set<String> getGroupNames() {
        return table.groups.keySet();
    }

    public long countMirroredGroups() {
        return table.groups.values().stream().filter(TrackedGroup::isIncluded).count();
    }

    /**
     * Applies {@code commands}, whose groups belong to this shard. The result is complete once their effects are stored. It
     * is empty, or says why a command was refused.
     *
     * @param topicPattern see {@link PositionsRequest#getTopicPattern}
     */
    public CompletableFuture<String> applyCommands(List<GroupCommand> groupCommands, String topicPattern) {
        return commands.applyCommands(groupCommands, topicPattern);
    }

    /** Adds the selected groups to {@code response}, after it has resolved the conflicts that the request names. */
    public void describeGroups(GroupQuery query, PositionsResponse.Builder response) {
        query.request().getResolveGroupsList().stream()
                .filter(query.selector())
                .forEach(group -> commands.moveGroup(group, /* resolvesConflicts= */ true));
        createQueries().describeGroups(query, response);
    }

    /** Returns the partition and committed offset of each position of {@code group} in a copy. */
    public List<GroupSummary.Position> listOffsetsInCopies(String group) {
        return Stream.ofNullable(table.groups.get(group))
                .flatMap(tracked -> tracked.listTracked().stream())
                .filter(position -> !getScope().isOrigin(position.partition))
                .map(position -> GroupSummary.Position.newBuilder()
                        .setTopic(position.partition.topic())
                        .setPartition(position.partition.partition())
                        .setCommittedOffset(position.getCommittedOffset())
                        .build())
                .toList();
    }

    /** Adds the groups for which a refilled copy must wait, and the shard unless it lacks one of {@code copies}. */
    public void describeRefills(Map<String, String> copies, PositionsResponse.Builder response) {
        createQueries().describeRefills(copies, response);
    }

    private GroupQueries createQueries() {
        return new GroupQueries(
                table, summary, view, importer, reachability.listLiveSources(getScope()), exports, context);
    }

    /** Returns where the consumers of a group of this shard must start, or why that is not known yet. */
    public GatewayAnswer.Builder describeStart(GroupStartQuery query) {
        return new StartDescriber(table, view, reachability, commands, context).describeStart(query);
    }

    public void close() {
        table.close();
        summary.clearProblems();
    }

    /** The coordinator of a restarted site lists the former members until their sessions have timed out. */
    private void markUnconfirmedMembers(StoredShardProgress progress) {
        if (progress.getRestartTimeMs() == restartTimeMs) {
            return;
        }
        restartTimeMs = progress.getRestartTimeMs();
        for (TrackedGroup group : table.groups.values()) {
            if (group.clientLeaderEpoch < progress.getRestartLeaderEpoch()) {
                int sessionTimeoutMs = group.subscriptions.values().stream()
                        .mapToInt(Subscription::sessionTimeoutMs)
                        .reduce(DEFAULT_SESSION_TIMEOUT_MS, Math::max);
                table.applyEvent(
                        group,
                        new GroupEvent.MembersUnconfirmed(
                                restartTimeMs == 0 ? 0 : restartTimeMs + sessionTimeoutMs + MEMBER_REMOVAL_MARGIN_MS));
            }
        }
    }
}
