package io.sitemirror.worker.position.model;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One site's latest position of a group in one partition, with the application's commit metadata. */
public record Checkpoint(CheckpointVersion version, OriginPosition position, String metadata) {
    public static Checkpoint fromWire(WireCheckpoint received) {
        return new Checkpoint((CheckpointVersion) received.version(), received.position(), received.metadata());
    }

    public WireCheckpoint toWire() {
        return new WireCheckpoint(version, position, metadata);
    }

    public Checkpoint withOffset(long offset) {
        return new Checkpoint(
                version, new OriginPosition(position.topicId(), position.leaderEpoch(), offset), metadata);
    }

    public Checkpoint withVersion(CheckpointVersion newVersion) {
        return new Checkpoint(newVersion, position, metadata);
    }

    public Checkpoint toRetired() {
        return withVersion(version.toRetired());
    }

    /** Returns whether this position has reached that of {@code other} in one history of the origin. */
    public boolean isAtOrAfter(Checkpoint other) {
        return position.topicId().equals(other.position.topicId())
                && position.leaderEpoch() >= other.position.leaderEpoch()
                && position.offset() >= other.position.offset();
    }

    /**
     * Returns this checkpoint with what its site has lost since it exported {@code previous}. Otherwise a site never
     * reuses a run, goes back within one, or forgets a rewind.
     */
    public Checkpoint recoverFrom(@Nullable Checkpoint previous) {
        if (previous == null
                || previous.version.kind() != CheckpointVersion.Kind.COMMIT
                || (position.offset() >= previous.position.offset() && version.equals(previous.version))
                || version.legacyOverrideCount() != null
                || previous.version.legacyOverrideCount() != null) {
            return this;
        }
        CheckpointVersion former = previous.version;
        if (version.kind() == CheckpointVersion.Kind.SEED) {
            return version.replacesRun(former) ? this : previous;
        }
        if (version.getRun() <= former.getRun() && former.lineage().includes(version.lineage())) {
            boolean reached = previous.isAtOrAfter(this)
                    && version.details().exact()
                    // The replacement of a lost tail can have lower offsets in the same leader epoch.
                    && (position.equals(previous.position)
                            || OriginGap.findDivergence(
                                            previous.position, former.details().gaps())
                                    == null)
                    && Objects.equals(version.details().gaps(), former.details().gaps());
            if (version.getRun() < former.getRun()
                    && (reached || (!version.lineage().includes(former.lineage()) && !followsRestartOf(former)))) {
                return previous;
            }
            if (reached && position.offset() < previous.position.offset()) {
                return previous.withVersion(former.withKind(version.kind(), version.passive()));
            }
        }
        if (continuesOffsetBefore(former) && !previous.isAtOrAfter(this)) {
            return previous;
        }
        if (version.kind() == CheckpointVersion.Kind.RETIRED
                && !version.details().topicDeleted()
                && previous.isAtOrAfter(this)
                && position.offset() < previous.position.offset()) {
            // The offsets of an old backup expire as soon as it is restored.
            long endMs = former.details().lastCommitTimeMs();
            // The deletion can follow a later run, whose commits were never converted.
            endMs = endMs == 0 ? 0 : Math.max(endMs, version.details().lastCommitTimeMs());
            return previous.withVersion(version.continueVersion(former, false)
                    .withDetails(former.details().withLastCommitTime(endMs)));
        }
        return withVersion(version.continueVersion(former, position.equals(previous.position)));
    }

    /** Returns whether this run started on a restored translation, which a rewind of its own site in {@code former} had replaced. */
    private boolean continuesOffsetBefore(CheckpointVersion former) {
        return version.kind() == CheckpointVersion.Kind.COMMIT
                && version.getRun() > former.getRun()
                && version.lineage().startId() == former.lineage().startId()
                && !followsRestartOf(former)
                && former.lineage().includes(version.lineage())
                && version.lineage().rewinds().getCounter(getSite())
                        < former.lineage().rewinds().getCounter(getSite());
    }

    /** A run with the start ID of a restart cannot precede it, although a replay derives it without its rewind and one second lower. */
    private boolean followsRestartOf(CheckpointVersion former) {
        return (version.lineage().startId() == former.lineage().startId() || version.hasReplayedStart(former))
                && former.lineage().isRestartAt(getSite());
    }

    public ConvertedCommit toConvertedCommit() {
        return new ConvertedCommit(
                position, version.details().exact(), version.details().gaps());
    }

    public String getSite() {
        return version.site();
    }
}
