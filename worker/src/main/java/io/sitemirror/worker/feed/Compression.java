package io.sitemirror.worker.feed;

import io.sitemirror.worker.feed.ZstdEncoder.Level;

/** The encodings of a frame, by ascending CPU cost; journal/frame-format.md and frame-splitting.md have the measurements. */
public enum Compression {
    NONE,
    FAST,
    FAST_SPLIT,
    MEDIUM_SPLIT,
    STRONG_SPLIT,
    STRONG;

    /** Returns the level of a whole frame, or of a split frame's skeleton. */
    Level getMainLevel() {
        return switch (this) {
            case NONE, FAST -> Level.FASTEST;
            case FAST_SPLIT -> Level.FAST;
            case MEDIUM_SPLIT -> Level.MEDIUM;
            case STRONG_SPLIT, STRONG -> Level.STRONG;
        };
    }

    /** Returns the level of a split frame's other parts, in which matches are rare and expensive to find. */
    Level getVariableLevel() {
        return this == STRONG || this == STRONG_SPLIT ? Level.STRONG : Level.FAST;
    }

    /** Returns whether the frame is compressed as the parts of a {@link SplitFrame}. */
    boolean isSplit() {
        return this == FAST_SPLIT || this == MEDIUM_SPLIT || this == STRONG_SPLIT;
    }
}
