package io.sitemirror.worker.position.ingest;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.MergeResult;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.state.CommitApplier;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Turns local commits into checkpoints in origin coordinates, and seeds partitions that have no commit. */
public final class CommitConverter {
    /** The leader epoch that marks a commit of offset 0 as one whose conversion looks up the log start. */
    static final int LOG_START_EPOCH = -2;

    /** The positions whose commits wait for a lookup, with a time before those commits. */
    private final Map<PositionState, Long> waitingSinceNanos = new LinkedHashMap<>();

    /** For those with several waiting commits, a time before the second. */
    private final Map<PositionState, Long> secondCommitNanos = new HashMap<>();

    /** The lookup of the log start that follows a run's first commit, which has {@code committedOffset}. */
    private record StartLookup(long requestNanos, long committedOffset) {}

    private final Map<PositionState, StartLookup> startLookups = new HashMap<>();

    /** The positions whose waiting commits have replaced a raised translation. */
    private final Set<PositionState> raisedPositions = new HashSet<>();

    private final Seeder seeder;
    private final ShardState state;
    private final OffsetTranslator offsets;
    private final Scheduler clock;

    public CommitConverter(ShardState state, OffsetTranslator offsets, Scheduler clock) {
        this.clock = clock;
        this.state = state;
        this.offsets = offsets;
        seeder = new Seeder(state, offsets);
    }

    /**
     * Converts the queued commits, and seeds the queued groups, each of which is passed to {@code onSeeded}. A commit that
     * cannot be converted yet is queued again when its partition changes.
     *
     * @param sinceNanos a time before the commits that were read since the last call
     */
    public void convertCommits(long sinceNanos, Consumer<GroupState> onSeeded) {
        convertWithoutSeeding(sinceNanos);
        seeder.seedGroups(onSeeded);
    }

    /** The first part of {@link #convertCommits}, whose cost does not grow with the number of calls. */
    public void convertWithoutSeeding(long sinceNanos) {
        for (PositionState position : state.positionsToConvert.drain()) {
            long commitNanos = waitingSinceNanos.getOrDefault(position, sinceNanos);
            if (position.getTranslationState() == TranslationState.RAISED) {
                raisedPositions.add(position);
            }
            boolean waiting = position.group.included
                    && state.getScope().includesPartition(position.partition)
                    && !tryConvert(position, position.getUnconvertedCommit(), commitNanos);
            if (!waiting) {
                waitingSinceNanos.remove(position);
                secondCommitNanos.remove(position);
                startLookups.remove(position);
                raisedPositions.remove(position);
            } else if (tryConvert(position, position.getEarlierUnconvertedCommit(), commitNanos)) {
                waitingSinceNanos.put(
                        position, Objects.requireNonNullElse(secondCommitNanos.remove(position), sinceNanos));
            } else {
                waitingSinceNanos.putIfAbsent(position, sinceNanos);
                if (position.getEarlierUnconvertedCommit() != null) {
                    secondCommitNanos.putIfAbsent(position, sinceNanos);
                }
            }
        }
    }

    /** Returns a time before the oldest commit that is not converted yet, or the maximum if there is none. */
    public long getOldestWaitingNanos() {
        long oldestNanos = Long.MAX_VALUE;
        for (var entries = waitingSinceNanos.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<PositionState, Long> entry = entries.next();
            if (entry.getKey().getUnconvertedCommit() == null) {
                secondCommitNanos.remove(entry.getKey());
                startLookups.remove(entry.getKey());
                raisedPositions.remove(entry.getKey());
                entries.remove();
            } else {
                oldestNanos = Math.min(oldestNanos, entry.getValue());
            }
        }
        return oldestNanos;
    }

    private boolean tryConvert(PositionState position, PositionState.@Nullable LocalCommit commit, long sinceNanos) {
        if (commit == null) {
            return false;
        }
        ConvertedCommit converted =
                state.confirmTopic(position, offsets) ? convertCommit(position, commit, sinceNanos) : null;
        if (converted == null) {
            state.suspendPosition(position);
            return false;
        }
        if (position.isCommitPossiblyForeign()) {
            ConvertedCommit previous = offsets.convertCommit(
                    position.partition, commit.offset() - 1, commit.leaderEpoch(), commit.timestampMs());
            if (previous == null) {
                state.suspendPosition(position);
                return false;
            }
            if (previous.position().equals(converted.position())) {
                state.discardForeignCommit(position);
                return true;
            }
        }
        Checkpoint regained = findRegainedCheckpoint(position, commit, converted);
        if (regained != null) {
            LocalPosition translation = offsets.toLocal(
                    position.partition,
                    regained.position(),
                    regained.version().details().gaps());
            if (translation == null) {
                state.suspendPosition(position);
                return false;
            }
            if (commit.offset() == translation.offset()
                    ? commit.metadata().equals(regained.metadata())
                    : commit.offset() < translation.offset() && translation.kind() == LocalPosition.Kind.DIVERGED) {
                state.recovery.discardRepeatedCommit(position, commit);
                return true;
            }
        }
        state.applyConversion(position, commit, converted);
        state.recovery.originReturns.discardOffset(position);
        position.watchLogStart(offsets, clock);
        if (!converted.exact()
                && !commit.version().details().foreign()
                && state.getScope().isAmongAdoptedRecords(position.partition, commit.offset())) {
            offsets.locateAdoptedCommit(position.partition, commit.offset());
        }
        return true;
    }

    /**
     * Returns this origin's checkpoint if {@code commit} has replaced its translation without a rewind, as after a restore.
     * The other sites hold a further position than a commit that has not passed that translation.
     */
    private @Nullable Checkpoint findRegainedCheckpoint(
            PositionState position, PositionState.LocalCommit commit, ConvertedCommit converted) {
        Checkpoint own = position.findCheckpoint(state.getScope().site());
        return own != null
                        && own.version().getRun() != commit.version().getRun()
                        && own.version().kind() == CheckpointVersion.Kind.COMMIT
                        && !own.version().passive()
                        && own.version().lineage().equals(commit.version().lineage())
                        && own.position().offset() >= converted.position().offset()
                        && state.recovery.isOriginCheckpoint(position, own)
                ? own
                : null;
    }

    private @Nullable ConvertedCommit convertCommit(
            PositionState position, PositionState.LocalCommit commit, long sinceNanos) {
        TopicPartition partition = position.partition;
        long offset = commit.offset();
        if (offset == 0 && commit.leaderEpoch() == LOG_START_EPOCH) {
            return convertLogStart(position, commit, sinceNanos);
        }
        if (offset == CommitApplier.LOG_END_OFFSET) {
            LocalPosition logEnd = offsets.toLocal(
                    partition, new OriginPosition(getOriginId(partition), OriginPosition.UNKNOWN_EPOCH, offset));
            if (logEnd == null) {
                return null;
            }
            offset = logEnd.offset();
            if (position.getCommittedOffset() == CommitApplier.LOG_END_OFFSET) {
                state.setCommittedOffset(position, offset, commit.metadata(), false);
            }
        }
        Checkpoint own = position.findCheckpoint(state.getScope().site());
        if (commit.version().kind() == CheckpointVersion.Kind.SEED) {
            return offsets.convertCommit(partition, offset, commit.leaderEpoch(), commit.timestampMs());
        }
        ConvertedCommit converted = offsets.convertCommit(
                partition,
                offset,
                commit.leaderEpoch(),
                commit.timestampMs(),
                own == null
                        ? OriginPosition.UNKNOWN_EPOCH
                        : own.version().details().staleEpoch(),
                () -> listPreviousCheckpoints(position).stream()
                        .map(Checkpoint::toConvertedCommit)
                        .toList());
        boolean overtaken =
                followsRaisedTranslation(position, own) || position.passesUnreadDeletion(offset, sinceNanos);
        if (converted == null
                || (!overtaken
                        && position.getCheckpoints().stream()
                                .noneMatch(other -> RaisedStartGaps.mayCauseGap(other, own)))) {
            return converted;
        }
        List<Checkpoint> previous = listPreviousCheckpoints(position);
        if (offsets.hasDeletedRecords(partition)
                && previous.stream().noneMatch(other -> other.version().kind() == CheckpointVersion.Kind.COMMIT)) {
            previous = selectCurrentCheckpoints(position.getCheckpoints());
        }
        Checkpoint seed = findFirstInferredSeed(position);
        if (seed != null && previous.isEmpty()) {
            LocalPosition start = offsets.toLocal(partition, seed.position());
            if (start == null) {
                return null;
            }
            // The origin had deleted the first records of a new partition before this site could copy them.
            previous = start.kind() == LocalPosition.Kind.RAISED ? List.of(seed) : previous;
        }
        if (isForwardReset(commit, converted, previous)
                && offset > offsets.findLogStart(partition)
                && canDistinguishReset(position, previous)) {
            return converted;
        }
        // Every site infers passive seeds, so only a remote-only one shows that the group has run here.
        boolean hasRunHere = own != null
                && previous.contains(own)
                && !(own.version().kind() == CheckpointVersion.Kind.SEED
                        && own.version().passive()
                        && !position.isSeedRemoteOnly());
        RaisedStartGaps gaps = new RaisedStartGaps(offsets, partition, previous);
        // A commit among adopted records converts to a lower bound, which advances later without another conversion.
        ConvertedCommit reached = state.getScope().isAmongAdoptedRecords(partition, offset)
                ? converted.withOffset(Long.MAX_VALUE)
                : converted;
        List<OriginPosition> starts = gaps.findStarts(reached, hasRunHere && !overtaken ? own : null);
        ConvertedCommit result = addRaisedStartGaps(position, gaps, reached, offset, starts);
        return result == null ? null : result.withOffset(converted.position().offset());
    }

    /** A translation of an equal checkpoint can have replaced the commit of {@code own}. A new owner knows only that it is passive. */
    private boolean followsRaisedTranslation(PositionState position, @Nullable Checkpoint own) {
        return own != null
                && own.version().kind() == CheckpointVersion.Kind.COMMIT
                && ((!raisedPositions.isEmpty() && raisedPositions.contains(position))
                        || (own.version().passive()
                                && position.getCheckpoints().stream()
                                        .anyMatch(other ->
                                                !other.getSite().equals(own.getSite()) && own.isAtOrAfter(other))));
    }

    /** Returns the lowest inferred seed in a copy that starts at {@code earliest}, or null. */
    private @Nullable Checkpoint findFirstInferredSeed(PositionState position) {
        return position.getCheckpoints().stream()
                .filter(seed -> seed.version().kind() == CheckpointVersion.Kind.SEED
                        && seed.version().passive())
                .min(Comparator.comparingLong(seed -> seed.position().offset()))
                .filter(seed -> state.getScope().isCopiedFromEarliest(position.partition))
                .orElse(null);
    }

    /** Looks up the log start if the known one shows no gap after {@code starts}, because it can be 5 s old. */
    private @Nullable ConvertedCommit addRaisedStartGaps(
            PositionState position,
            RaisedStartGaps gaps,
            ConvertedCommit commit,
            long offset,
            List<OriginPosition> starts) {
        ConvertedCommit result = gaps.addGaps(commit, offset, starts);
        if (result == null || starts.isEmpty()) {
            return result;
        }
        ConvertedCommit inherited = gaps.addGaps(commit, offset, List.of());
        if (!result.equals(inherited) && state.recovery.isFirstImportExpected()) {
            // The import may show that the group has read the records of the new gap.
            state.positionsToConvert.add(position);
            return null;
        }
        if (!startLookups.containsKey(position) && !result.equals(inherited)) {
            return result;
        }
        StartLookup lookup = startLookups.computeIfAbsent(
                position,
                unused -> new StartLookup(
                        clock.getNanoTime(),
                        position.getEarlierUnconvertedCommit() == null
                                ? offset
                                : position.getEarlierUnconvertedCommit().offset()));
        long logStartOffset = offsets.findLogStartSince(position.partition, lookup.requestNanos());
        if (logStartOffset < 0) {
            return null;
        }
        // An application such as Kafka Streams deletes the records below each commit directly after it.
        return logStartOffset < lookup.committedOffset() ? result : inherited;
    }

    /** Such a reset passes the unread records on purpose. */
    private static boolean isForwardReset(
            PositionState.LocalCommit commit, ConvertedCommit converted, List<Checkpoint> previous) {
        return commit.leaderEpoch() < 0
                && previous.stream()
                        .allMatch(checkpoint -> !checkpoint
                                        .version()
                                        .lineage()
                                        .includes(commit.version().lineage())
                                && checkpoint.position().offset()
                                        < converted.position().offset());
    }

    /** The first commit of an {@code assign()} consumer without leader epochs equals a reset. */
    private static boolean canDistinguishReset(PositionState position, List<Checkpoint> previous) {
        boolean seeded =
                previous.stream().anyMatch(checkpoint -> checkpoint.version().kind() == CheckpointVersion.Kind.SEED);
        return position.getHistory().hasLeaderEpoch()
                || (seeded ? position.group.positions.values().stream() : Stream.of(position))
                        .flatMap(other -> other.getVersions().stream())
                        .anyMatch(version -> version.details().patterns() != null
                                || version.details().assignedWithEpoch());
    }

    /** Returns the checkpoints that were current before the unconverted commit, except seeds in the current topic. */
    private List<Checkpoint> listPreviousCheckpoints(PositionState position) {
        List<Checkpoint> checkpoints = position.getCheckpoints();
        Uuid topicId = getOriginId(position.partition);
        checkpoints.removeIf(checkpoint -> checkpoint.version().kind() == CheckpointVersion.Kind.SEED
                && checkpoint.position().topicId().equals(topicId));
        return selectCurrentCheckpoints(checkpoints);
    }

    private List<Checkpoint> selectCurrentCheckpoints(List<Checkpoint> checkpoints) {
        List<CheckpointVersion> current = MergeResult.of(
                        checkpoints.stream().map(Checkpoint::version).toList(), null)
                .getCandidates(state.getScope().site());
        checkpoints.removeIf(checkpoint -> !current.contains(checkpoint.version()));
        return checkpoints;
    }

    /** While the log start is unknown, offset 0 is converted, which passes no record either. */
    private @Nullable ConvertedCommit convertLogStart(
            PositionState position, PositionState.LocalCommit commit, long sinceNanos) {
        long offset = Math.max(0, offsets.findLogStart(position.partition));
        if (position.getCommittedOffset() == 0 && commit.equals(position.getUnconvertedCommit()) && offset > 0) {
            state.setCommittedOffset(position, offset, commit.metadata(), false);
        }
        return convertCommit(
                position,
                new PositionState.LocalCommit(
                        commit.version(),
                        offset,
                        OriginPosition.UNKNOWN_EPOCH,
                        commit.metadata(),
                        commit.timestampMs()),
                sinceNanos);
    }

    private Uuid getOriginId(TopicPartition partition) {
        return getTopic(partition).originId();
    }

    private MirrorScope.Topic getTopic(TopicPartition partition) {
        return Objects.requireNonNull(state.getScope().topics().get(partition.topic()));
    }
}
