package io.sitemirror.worker.feed;

/** The encodings of a frame, by ascending CPU cost; journal/frame-format.md and frame-splitting.md have the measurements. */
public enum Compression {
    NONE,
    FAST,
    FAST_SPLIT,
    STRONG_SPLIT,
    STRONG;

    boolean isStrong() {
        return this == STRONG || this == STRONG_SPLIT;
    }

    /** Returns whether the frame is compressed as the parts of a {@link SplitFrame}. */
    boolean isSplit() {
        return this == FAST_SPLIT || this == STRONG_SPLIT;
    }
}
