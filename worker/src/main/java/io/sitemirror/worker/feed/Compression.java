package io.sitemirror.worker.feed;

/**
 * The encodings of a payload, by ascending CPU cost. A payload that cannot be
 * sent as columns is sent as rows, at the same zstd level.
 */
public enum Compression {
    NONE(0),
    FAST(1),
    FAST_COLUMNS(1),
    MEDIUM_COLUMNS(3),
    STRONG_COLUMNS(7);

    private final int zstdLevel;

    Compression(int zstdLevel) {
        this.zstdLevel = zstdLevel;
    }

    int getZstdLevel() {
        return zstdLevel;
    }

    boolean usesColumns() {
        return this != NONE && this != FAST;
    }
}
