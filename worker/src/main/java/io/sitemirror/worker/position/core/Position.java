package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * One group's state in one local partition. {@link Group} holds it as a row of primitives, and returns copies. A successor
 * needs every field except those that are marked as not stored.
 */
public final class Position implements Cloneable {
    public static final long NO_OFFSET = -1;

    /** What the broker holds. The order of the constants is part of the stored format. */
    public enum State {
        /** No offset. */
        ABSENT,
        /** An application's commit. */
        COMMITTED,
        /** A translation, or a commit that a translation may replace. */
        TRANSLATED,
        /** No offset, because it was removed after the brokers' retention. */
        EXPIRED,
        /** No offset, because it was removed before that. */
        DELETED,
        /** No offset. This site's checkpoint stands for the start that the consumer's reset policy chooses. */
        RESET_POLICY
    }

    /** The order of the constants is part of the stored format. A row of {@link PositionTable} holds at most 23. */
    public enum Flag {
        /** The group has committed the offset here, or has had members that could fetch it. */
        USED,
        /** This site's checkpoint is the conversion of the committed offset. */
        CONVERTED,
        /** A known checkpoint translates, or has translated, to the committed offset. */
        CONFIRMED,
        /** The translation is that of a checkpoint, so the group has processed the records before it. */
        REACHED,
        /** The translation is due to be written again, so that it does not expire. */
        REFRESH_DUE,
        /** The position gets the log start while it has no checkpoint, or the seed that this site has exported. */
        SEEDED,
        /** The seed is one of those that an outage causes, and expires afterwards. */
        SEED_SPECULATIVE,
        /** The offset was removed, and it is not known yet whether its topic was deleted. */
        REMOVAL_UNCHECKED,
        /** The group has committed since that removal, which is therefore a rewind unless the topic was deleted. */
        RESET_DUE,
        /** The offset was removed with its topic, and the position has had none but a seed since. */
        TOPIC_REPLACED,
        /** The log is being read again, and has not shown the offset yet. */
        UNVERIFIED,
        /** The lineage was derived without the stored state, so other sites may know a later one. */
        PROVISIONAL,
        /** A translation has lowered the offset, and the stored state lacked its cause. */
        UNEXPLAINED_REWIND,
        /** The translation has replaced the commit of members that were taken for dead. */
        OVERWRITTEN,
        /** The members joined before the translation, which was the first offset, and may not have fetched it. */
        UNFETCHED,
        /** The seeks that record filters store were read after the last commit. */
        REPLAY_CHECKED,
        /** Set only in stored blocks, where workers of 0.3.0 read it instead of {@link LocalFacts#moveAccepted}. */
        MOVE_ACCEPTED,
        /** The last translation was raised to the log start, and no commit has been converted since. */
        RAISED,
        /** Another site has deleted the group since this site's run began, so its next rewind may be a restart. */
        DELETED_ELSEWHERE,
        /** Another site has returned a checkpoint that this site had lost, and no commit has been converted since. */
        REGAINED,
        /** A consumer may have started since the last converted commit, and so at the log start. */
        RESTARTED,
        /** The translation that has the planned lineage lowers the offset. */
        LOWERING_PLANNED,
        /** As {@link #UNFETCHED}, for a translation that restored a removed offset. */
        RESTORED_UNDER_MEMBERS
    }

    public final TopicPartition partition;

    /** The checkpoints of all sites, as {@link Checkpoint#merge} returns them. */
    public List<Checkpoint> checkpoints = List.of();

    public State state = State.ABSENT;

    /** The bit {@code 1 << ordinal} of each {@link Flag} that is set. */
    public int flags;

    /** The local offset. It is valid only if {@link #hasOffset}. */
    public long offset = NO_OFFSET;

    public int metadataHash;

    /** The offset of the last applied record in {@code __consumer_offsets}. */
    public long recordOffset = NO_OFFSET;

    /** The timestamp of that record. */
    public long recordTimestampMs;

    /** The lineage of {@link #offset}, or of the last offset that the position had. */
    public Lineage lineage = Lineage.ROOT;

    /** The lineage of the next translation, if that differs. It is stored before the translation is written. */
    public @Nullable Lineage plannedLineage;

    /** The ID of the local topic to which {@link #offset} belongs, if it is known. */
    public @Nullable Uuid topicId;

    /** The application's last committed offset, which a translation may have replaced. */
    public long lastCommitOffset = NO_OFFSET;

    /** The time at which that commit counts as activity, or 0 once its members have left. */
    public long lastCommitTimeMs;

    /** How many commits in a row have resembled an operator's reset. */
    public int resetCount;

    public @Nullable PendingCommit pendingCommit;

    /** The checkpoint beyond the copy for which the offset is clamped, until the group passes it or rewinds. */
    public @Nullable OriginPosition unclamped;

    /** The origin offset of that checkpoint while a local run that started on the clamped offset is below it, or 0. */
    public long clampedEndOffset;

    /** Not stored. Converted if {@link #pendingCommit} cannot be, because frequent commits can outrun the lookups. */
    public @Nullable PendingCommit earlierCommit;

    /** Not stored. Translated if its successor cannot be, for the same reason. */
    public @Nullable Checkpoint awaitedCheckpoint;

    /** Not stored. */
    public @Nullable Overlap overlap;

    /** Not stored. The local log start if it has passed the application's commit, otherwise 0. */
    public long deletedEndOffset;

    /** Not stored. The {@link Group#getRevision revision} that must be durable before an export or a translation. */
    public int requiredRevision;

    public Position(TopicPartition partition) {
        this.partition = partition;
    }

    /** Returns a shallow copy. All fields refer to immutable values. */
    Position copy() {
        try {
            return (Position) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    public boolean hasFlag(Flag flag) {
        return (flags & toMask(flag)) != 0;
    }

    public void setFlag(Flag flag, boolean value) {
        flags = value ? flags | toMask(flag) : flags & ~toMask(flag);
    }

    void clearFlags(Flag... cleared) {
        flags &= ~toMask(cleared);
    }

    @SuppressWarnings("EnumOrdinal") // The stored format holds the ordinal.
    static int toMask(Flag flag) {
        return 1 << flag.ordinal();
    }

    static int toMask(Flag... flags) {
        int mask = 0;
        for (Flag flag : flags) {
            mask |= toMask(flag);
        }
        return mask;
    }

    void clearPlannedLineage() {
        plannedLineage = null;
        clearFlags(Flag.LOWERING_PLANNED);
    }

    public boolean hasOffset() {
        return (state == State.COMMITTED || state == State.TRANSLATED) && !hasFlag(Flag.UNVERIFIED);
    }

    public boolean hasOwnCommit() {
        return state == State.COMMITTED && hasOffset();
    }

    public boolean hasTranslation() {
        return state == State.TRANSLATED && hasOffset();
    }

    /** Returns whether other sites get a start offset from this one, which leaves its own to the reset policy. */
    boolean hasUncommittedSeed() {
        return state == State.RESET_POLICY
                && !hasFlag(Flag.SEEDED)
                && !listVersions().isEmpty();
    }

    /** Returns the offset that the broker holds, or {@link #NO_OFFSET}. */
    public long getCommittedOffset() {
        return hasOffset() ? offset : NO_OFFSET;
    }

    /** Returns the committed offset, or {@link #NO_OFFSET} if that is a seed, which no consumer has reached. */
    public long getReachedOffset() {
        return hasOwnCommit() || hasFlag(Flag.REACHED) ? getCommittedOffset() : NO_OFFSET;
    }

    /** Returns whether the last commit is a rewind if a record filter has stored a seek. */
    public boolean needsReplayCheck() {
        return clampedEndOffset > 0 && !hasFlag(Flag.REPLAY_CHECKED) && pendingCommit == null;
    }

    /** Returns the checkpoint of {@code site} that has the lineage {@code expected}, or null. */
    public @Nullable Checkpoint findCheckpoint(String site, Lineage expected) {
        for (Checkpoint checkpoint : checkpoints) {
            if (checkpoint.getSite().equals(site) && checkpoint.getLineage().equals(expected)) {
                return checkpoint;
            }
        }
        return null;
    }

    public List<Checkpoint> listCheckpoints(String site) {
        return Selection.filter(checkpoints, checkpoint -> checkpoint.getSite().equals(site));
    }

    public List<Checkpoint> listCheckpoints(List<Version> versions) {
        return Selection.filter(checkpoints, checkpoint -> versions.contains(checkpoint.version()));
    }

    /** Returns the checkpoint of the local {@code site} if it is the conversion of the committed offset, otherwise null. */
    public @Nullable Checkpoint findConvertedCheckpoint(String site) {
        Checkpoint converted = null;
        if (hasOwnCommit() && hasFlag(Flag.CONVERTED)) {
            // A commit takes the lineage of a concurrent checkpoint, which can be a regained one, only if it is the
            // lower.
            for (Checkpoint checkpoint : checkpoints) {
                if (checkpoint.getSite().equals(site)
                        && lineage.includes(checkpoint.getLineage())
                        && (converted == null
                                || ImportRules.mayBeFurther(converted.progress(), checkpoint.progress()))) {
                    converted = checkpoint;
                }
            }
        }
        return converted;
    }

    /** Returns the version of each checkpoint and of the pending commit. */
    public List<Version> listVersions() {
        Version pending = pendingCommit == null ? null : pendingCommit.version();
        List<Version> versions = new ArrayList<>(checkpoints.size() + 1);
        for (Checkpoint checkpoint : checkpoints) {
            if (pending == null
                    || !checkpoint.getSite().equals(pending.site())
                    || !pending.lineage().includes(checkpoint.getLineage())) {
                versions.add(checkpoint.version());
            }
        }
        if (pending != null) {
            versions.add(pending);
        }
        return versions;
    }

    /** Returns the metadata of the committed offset if a checkpoint has it, otherwise an empty string. */
    String findMetadata() {
        return checkpoints.stream()
                .map(Checkpoint::metadata)
                .filter(text -> text.hashCode() == metadataHash)
                .findFirst()
                .orElse("");
    }
    /** Returns the join of the offset's lineage and those of all checkpoints. */
    public Lineage joinLineages() {
        Lineage joined = lineage;
        for (Checkpoint checkpoint : checkpoints) {
            joined = joined.join(checkpoint.getLineage());
        }
        return joined;
    }

    /** Returns whether the offset reflects a rewind that no checkpoint does. */
    boolean hasUnknownRewind() {
        return checkpoints.stream()
                .map(Checkpoint::getLineage)
                .reduce(Lineage.ROOT, Lineage::join)
                .lacksRewind(lineage);
    }

    /** Returns the values of the stored fields, for comparisons. */
    public List<Object> listStoredValues() {
        return Arrays.asList(collectStoredValues());
    }

    boolean hasSameStoredValues(Position other) {
        // Most events change one of the first three, which spares the arrays.
        return flags == other.flags
                && recordOffset == other.recordOffset
                && checkpoints.equals(other.checkpoints)
                && Arrays.equals(collectStoredValues(), other.collectStoredValues());
    }

    private @Nullable Object[] collectStoredValues() {
        return new @Nullable Object[] {
            partition,
            checkpoints,
            state,
            flags,
            offset,
            metadataHash,
            recordOffset,
            recordTimestampMs,
            lineage,
            plannedLineage,
            topicId,
            lastCommitOffset,
            lastCommitTimeMs,
            resetCount,
            pendingCommit,
            unclamped,
            clampedEndOffset
        };
    }

    @Override
    public String toString() {
        return listStoredValues() + " "
                + Stream.of(Flag.values()).filter(this::hasFlag).toList();
    }
}
