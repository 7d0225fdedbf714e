package io.sitemirror.worker.position.core;

/**
 * A local offset that becomes this site's checkpoint once it is converted to origin coordinates.
 *
 * @param offset a local offset, {@link #LOG_START} or {@link #LOG_END}
 * @param leaderEpoch the local leader epoch in the commit, or -1
 */
public record PendingCommit(
        Version version,
        Kind kind,
        long offset,
        int leaderEpoch,
        String metadata,
        long timestampMs,
        boolean transactional) {
    /** The offset of a commit whose conversion looks up the log start. */
    public static final long LOG_START = -2;

    /** The offset of a commit whose conversion looks up the log end. */
    public static final long LOG_END = Long.MAX_VALUE;

    /** The order of the constants is part of the stored format. */
    public enum Kind {
        ADVANCE,
        REWIND,
        /** The consumer found no offset. The conversion shows whether that was because its topic was recreated. */
        START,
        /** As {@code START}, after the group's deletion or expiry. */
        RESTART,
        /** Another replicator's commit if it follows a record that workers did not copy, otherwise a rewind. */
        POSSIBLY_FOREIGN,
        /** The start of a partition without an offset, where the consumer's reset policy decides. */
        RESET_POLICY
    }

    PendingCommit withVersion(Version newVersion) {
        return new PendingCommit(newVersion, kind, offset, leaderEpoch, metadata, timestampMs, transactional);
    }

    /** Returns this commit as one that continues an earlier one, whose classification has resulted in {@code newVersion}. */
    PendingCommit toAdvance(Version newVersion) {
        return new PendingCommit(newVersion, Kind.ADVANCE, offset, leaderEpoch, metadata, timestampMs, transactional);
    }
}
