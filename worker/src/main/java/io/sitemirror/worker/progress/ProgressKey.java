package io.sitemirror.worker.progress;

/** The records or the positions that one shard receives from {@code remoteSite}. */
record ProgressKey(Kind kind, String remoteSite, int shard) {
    enum Kind {
        RECORDS,
        POSITIONS,
        /** Has a time while a partition of the shard of records may never have been complete. */
        FIRST_COPY
    }

    ProgressKey toFirstCopyKey() {
        return new ProgressKey(Kind.FIRST_COPY, remoteSite, shard);
    }

    /** Returns the stored key, which starts with the format version. */
    String encodeKey() {
        return "v1/" + kind + "/" + remoteSite + "/" + shard;
    }
}
