package io.sitemirror.worker.offsetsync;

/** The translation of an origin position to an offset of a local partition. */
public record LocalPosition(long offset, Kind kind) {
    /** How {@code offset} relates to the origin position. */
    public enum Kind {
        EXACT,
        /** The position is beyond the copy; {@code offset} is the copy's known end. */
        CLAMPED,
        /** The log lacks the records that follow the position; {@code offset} is the first one that it has. */
        RAISED,
        /** The position is in a lost tail or an earlier topic incarnation; {@code offset} is the point of divergence. */
        DIVERGED,
        /** {@code offset} precedes the position: it is the first record here that the committing site never got. */
        BEFORE_GAP
    }
}
