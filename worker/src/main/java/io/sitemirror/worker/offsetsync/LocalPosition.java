package io.sitemirror.worker.offsetsync;

/** The translation of an origin position to an offset of a local partition. */
public record LocalPosition(long offset, Kind kind) {
    /** How {@code offset} relates to the origin position. */
    public enum Kind {
        EXACT,
        /** The position is beyond the copy; {@code offset} is the copy's known end. */
        CLAMPED,
        /**
         * The position is beyond the copy, in a leader epoch that may have replaced the copy's last records;
         * {@code offset} is the group's, below the copy's end.
         */
        UNVALIDATED,
        /** The log lacks the records that follow the position; {@code offset} is the first one that it has. */
        RAISED,
        /** The position is in a lost tail or an earlier topic incarnation; {@code offset} is the point of divergence. */
        DIVERGED,
        /** {@code offset} precedes the position: it is the first record here that the committing site never got. */
        BEFORE_GAP
    }

    /** Returns whether the translation changes when the copy advances. */
    public boolean isBeyondCopy() {
        return kind == Kind.CLAMPED || kind == Kind.UNVALIDATED;
    }
}
