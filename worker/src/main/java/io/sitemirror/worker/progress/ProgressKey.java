package io.sitemirror.worker.progress;

/** The records or the positions that one shard receives from {@code remoteSite}. */
record ProgressKey(Kind kind, String remoteSite, int shard) {
    enum Kind {
        RECORDS,
        POSITIONS
    }

    /** Returns the stored key, which starts with the format version. */
    String encodeKey() {
        return "v1/" + kind + "/" + remoteSite + "/" + shard;
    }
}
