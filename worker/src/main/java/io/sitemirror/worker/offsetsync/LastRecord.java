package io.sitemirror.worker.offsetsync;

/** What a takeover needs to know about a copy's last record besides its offsets, which the last range has. */
record LastRecord(long producerId, short producerEpoch, long timestamp, int checksum) {}
