package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * A minimal owner of one group at one site: an offsets log, a store and the planners. It does work only for the changes that
 * the core reports, so a missing notification shows as a wrong offset.
 */
final class CoreSite {
    static final long MAX_OVERLAP_MS = 120_000;
    static final long RETENTION_MS = GroupSettings.DEFAULT_OFFSET_RETENTION_MS;
    static final TopicPartition FIRST = new TopicPartition("orders", 0);
    static final TopicPartition SECOND = new TopicPartition("orders", 1);

    private record Snapshot(GroupFacts facts, LocalFacts local, List<Position> positions, int recordCount) {}

    final String name;
    final SimulatedLog log;
    final List<GroupEvent> outbox = new ArrayList<>();
    Group group;
    boolean usesFastPath;
    boolean storeStalled;
    int fastPathCount;

    private final List<GroupEvent> records = new ArrayList<>();
    private final Map<TopicPartition, Long> brokerOffsets = new HashMap<>();
    private final Map<Integer, Integer> changesByIndex = new TreeMap<>();
    private final GroupListener listener =
            (unused, index, changes) -> changesByIndex.merge(index, changes, (a, b) -> a | b);
    private GroupSettings settings;
    private Snapshot snapshot;

    CoreSite(String name, int spacing, long timeMs) {
        this.name = name;
        log = new SimulatedLog(spacing);
        log.timeMs = timeMs;
        settings = createSettings(name, null);
        group = new Group("billing", settings, timeMs);
    }

    static GroupSettings createSettings(String site, String owner) {
        return new GroupSettings(
                site,
                true,
                owner,
                Set.of(),
                MAX_OVERLAP_MS,
                GroupSettings.DEFAULT_ACTIVITY_TIMEOUT_MS,
                RETENTION_MS,
                false,
                false);
    }

    void setOwner(String owner) {
        settings = createSettings(name, owner);
        applyEvent(new GroupEvent.SettingsChanged(settings));
    }

    /** Returns the committed offset in origin coordinates, or -1. */
    long fetchOffset(TopicPartition partition) {
        Long offset = brokerOffsets.get(partition);
        return offset == null ? -1 : offset / log.spacing;
    }

    Position readPosition(TopicPartition partition) {
        return group.readPosition(group.findIndex(partition));
    }

    OffsetPlan planOffset(TopicPartition partition) {
        return OffsetPlanner.planOffset(group, group.findIndex(partition), log);
    }

    boolean hasConflict() {
        return group.readPositions().stream()
                .anyMatch(position ->
                        Selection.of(position.listVersions(), settings).isConflict());
    }

    void changeMembers(boolean present) {
        appendRecord(new GroupEvent.MembersChanged(present ? Set.of("orders") : Set.of(), Set.of(), log.timeMs));
    }

    void commitOffset(TopicPartition partition, long originOffset) {
        commitOffset(partition, originOffset, SimulatedLog.LEADER_EPOCH, "", false);
    }

    void resetOffset(TopicPartition partition, long originOffset) {
        commitOffset(partition, originOffset, -1, "", false);
    }

    void commitOffset(
            TopicPartition partition, long originOffset, int leaderEpoch, String metadata, boolean transactional) {
        FastPath.Commit commit = new FastPath.Commit();
        commit.offset = originOffset * log.spacing;
        commit.leaderEpoch = leaderEpoch;
        commit.metadata = metadata;
        commit.recordOffset = records.size();
        commit.timestampMs = log.timeMs;
        commit.timeMs = log.timeMs;
        commit.transactional = transactional;
        GroupEvent event = new GroupEvent.Committed(
                partition,
                commit.offset,
                leaderEpoch,
                metadata,
                records.size(),
                log.timeMs,
                log.timeMs,
                transactional,
                false,
                GroupEvent.Adoption.NONE);
        records.add(event);
        brokerOffsets.put(partition, commit.offset);
        int index = group.findIndex(partition);
        long conversion = log.lookupsPending ? FastPath.LOOKUP_PENDING : originOffset;
        if (!countFastPath(
                usesFastPath && index >= 0 && FastPath.tryCommit(group, index, commit, conversion, listener))) {
            applyEvent(event);
        }
        convertCommits();
    }

    void removeOffsets(TopicPartition... partitions) {
        for (TopicPartition partition : partitions) {
            if (brokerOffsets.remove(partition) != null) {
                appendRecord(new GroupEvent.Removed(partition, records.size(), log.timeMs));
            }
        }
    }

    void applyEvent(GroupEvent event) {
        GroupMachine.applyEvent(group, event, listener);
    }

    void receiveMessage(GroupEvent message) {
        if (message instanceof GroupEvent.CheckpointReceived received) {
            Checkpoint checkpoint = received.checkpoint();
            int index = group.findIndex(received.partition());
            if (canUseFastPath(index) && FastPath.isKnown(group, index, checkpoint, false)) {
                return;
            }
            if (!countFastPath(canUseFastPath(index)
                    && FastPath.tryReceive(
                            group,
                            index,
                            checkpoint,
                            checkpoint.progress().position().offset(),
                            checkpoint.metadata(),
                            checkpoint.transactionTimeMs(),
                            listener))) {
                applyEvent(new GroupEvent.CheckpointReceived(received.partition(), checkpoint, log.timeMs));
            }
        } else {
            applyEvent(message);
        }
    }

    /** Returns what a new connection to {@code peer} carries: the facts, this site's checkpoints and those of the peer. */
    List<GroupEvent> listMessages(String peer) {
        List<GroupEvent> messages = new ArrayList<>();
        addFacts(messages);
        for (Position position : group.readPositions()) {
            Stream.concat(
                            group.listExports(group.findIndex(position.partition), false).stream(),
                            position.listCheckpoints(peer).stream())
                    .forEach(checkpoint ->
                            messages.add(new GroupEvent.CheckpointReceived(position.partition, checkpoint, 0)));
        }
        return messages;
    }

    /** Does the work that the core has reported, until none is left or all of it waits. */
    void runTasks() {
        for (int round = 0; round < 3; round++) {
            convertCommits();
            if (takeIndexes(GroupListener.STORE_AT_ONCE).size() > 0 || group.storedRevision < group.getRevision()) {
                storeState();
            }
            takeIndexes(GroupListener.PLAN).forEach(this::planPosition);
        }
        for (int index : takeIndexes(GroupListener.EXPORT)) {
            if (index < 0) {
                addFacts(outbox);
            } else {
                group.listExports(index, false)
                        .forEach(checkpoint -> outbox.add(
                                new GroupEvent.CheckpointReceived(group.getPartition(index), checkpoint, 0)));
            }
        }
        IntStream.range(0, group.getIndexLimit())
                .filter(index -> usesFastPath && group.hasPosition(index) && !FastPath.isPrepared(group, index))
                .forEach(index -> FastPath.prepare(group, index, log));
    }

    void storeState() {
        if (!storeStalled) {
            snapshot = new Snapshot(group.getFacts(), group.readLocalFacts(), group.readPositions(), records.size());
            applyEvent(new GroupEvent.Stored(group.getRevision()));
        }
    }

    /** Replaces the group by what a successor derives from the stored state, if {@code hasState}, and the log. */
    void takeOver(boolean hasState) {
        snapshot = hasState ? snapshot : null;
        group = new Group("billing", settings, log.timeMs);
        changesByIndex.clear();
        outbox.clear();
        if (snapshot != null) {
            applyEvent(new GroupEvent.GroupLoaded(snapshot.facts, snapshot.local));
            snapshot.positions.forEach(
                    position -> applyEvent(new GroupEvent.PositionLoaded(dropUnstoredFields(position))));
        }
        for (GroupEvent record : records.subList(snapshot == null ? 0 : snapshot.recordCount, records.size())) {
            applyEvent(hasState ? record : markStateMissing(record));
        }
        applyEvent(new GroupEvent.SettingsChanged(settings));
    }

    private static Position dropUnstoredFields(Position position) {
        position.earlierCommit = null;
        position.awaitedCheckpoint = null;
        position.overlap = null;
        position.deletedEndOffset = 0;
        position.requiredRevision = 0;
        return position;
    }

    private static GroupEvent markStateMissing(GroupEvent record) {
        if (record instanceof GroupEvent.Committed commit) {
            return new GroupEvent.Committed(
                    commit.partition(),
                    commit.offset(),
                    commit.leaderEpoch(),
                    commit.metadata(),
                    commit.recordOffset(),
                    commit.timestampMs(),
                    commit.timeMs(),
                    commit.transactional(),
                    true,
                    commit.adoption());
        }
        return record instanceof GroupEvent.Translated translated
                ? new GroupEvent.Translated(
                        translated.partition(),
                        translated.offset(),
                        translated.metadata(),
                        translated.recordOffset(),
                        translated.timestampMs(),
                        true,
                        false)
                : record;
    }

    /** Applies a translation that no plan of this owner awaits. */
    void completeTranslation(TopicPartition partition, long originOffset) {
        long offset = originOffset * log.spacing;
        brokerOffsets.put(partition, offset);
        appendRecord(new GroupEvent.Translated(partition, offset, "", records.size(), log.timeMs, false, false));
    }

    private void addFacts(List<GroupEvent> messages) {
        GroupFacts facts = group.findExportedFacts();
        if (facts != null) {
            messages.add(new GroupEvent.FactsReceived(facts));
        }
    }

    private void appendRecord(GroupEvent record) {
        records.add(record);
        applyEvent(record);
    }

    private void convertCommits() {
        for (int index : takeIndexes(GroupListener.CONVERT)) {
            PendingCommit pending = canUseFastPath(index) ? FastPath.findPendingCommit(group, index) : null;
            if (pending != null
                    && countFastPath(FastPath.tryConvert(group, index, pending.offset() / log.spacing, listener))) {
                continue;
            }
            for (GroupEvent event = ConversionPlanner.planConversion(group, index, log);
                    event != null;
                    event = ConversionPlanner.planConversion(group, index, log)) {
                applyEvent(event);
            }
            if (group.needsConversion(index)) {
                listener.onChange(group, index, GroupListener.CONVERT);
            }
        }
    }

    private void planPosition(int index) {
        if (canUseFastPath(index)
                && FastPath.canAdvance(group, index, log.timeMs)
                && countFastPath(tryAdvance(index))) {
            return;
        }
        TopicPartition partition = group.getPartition(index);
        OffsetPlan plan = OffsetPlanner.planOffset(group, index, log);
        for (int count = 0; plan instanceof OffsetPlan.Prepare prepare; count++) {
            assertThat(count).as("preparations before %s", plan).isLessThan(5);
            applyEvent(prepare.event());
            plan = OffsetPlanner.planOffset(group, index, log);
        }
        if (plan instanceof OffsetPlan.Commit commit) {
            Translation translation = commit.translation();
            brokerOffsets.put(partition, translation.local().offset());
            appendRecord(new GroupEvent.Translated(
                    partition,
                    translation.local().offset(),
                    translation.getMetadata(),
                    records.size(),
                    log.timeMs,
                    false,
                    false));
            applyEvent(new GroupEvent.TranslationConfirmed(partition, translation));
        } else if (plan instanceof OffsetPlan.Delete) {
            removeOffsets(partition);
        }
        boolean waitsForEvent = plan instanceof OffsetPlan.Wait wait
                && (wait.reason() == OffsetPlan.Reason.MEMBERS || wait.reason() == OffsetPlan.Reason.STORE);
        if ((plan instanceof OffsetPlan.Wait && !waitsForEvent) || plan.getState() == TranslationState.CLAMPED) {
            listener.onChange(group, index, GroupListener.PLAN);
        }
    }

    private boolean tryAdvance(int index) {
        FastPath.Advance advance = new FastPath.Advance();
        advance.originOffset = FastPath.getOriginOffset(group, index);
        advance.originEpoch = FastPath.getOriginEpoch(group, index);
        advance.metadata = FastPath.getMetadata(group, index);
        advance.version = FastPath.getVersion(group, index);
        advance.clamped = advance.originOffset > log.originEndOffset;
        advance.offset = Math.min(advance.originOffset, log.originEndOffset) * log.spacing;
        if (FastPath.tryConfirm(group, index, advance, records.size(), log.timeMs, listener)) {
            TopicPartition partition = group.getPartition(index);
            brokerOffsets.put(partition, advance.offset);
            records.add(new GroupEvent.Translated(
                    partition, advance.offset, advance.metadata, records.size(), log.timeMs, false, false));
        } else if (!FastPath.tryKeep(group, index, advance, listener)) {
            return false;
        }
        if (advance.clamped) {
            listener.onChange(group, index, GroupListener.PLAN);
        }
        return true;
    }

    private boolean canUseFastPath(int index) {
        return usesFastPath && index >= 0 && !log.lookupsPending;
    }

    private boolean countFastPath(boolean taken) {
        fastPathCount += taken ? 1 : 0;
        return taken;
    }

    private List<Integer> takeIndexes(int change) {
        List<Integer> indexes = changesByIndex.keySet().stream()
                .filter(index -> (changesByIndex.get(index) & change) != 0 && (index < 0 || group.hasPosition(index)))
                .toList();
        changesByIndex.replaceAll((index, changes) -> changes & ~change);
        return indexes;
    }
}
