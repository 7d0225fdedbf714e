package io.sitemirror.worker.offsetsync.map;

/** What a takeover needs to know about a copy's last record besides its offsets, which the last range has. */
public record LastRecord(long producerId, short producerEpoch, long timestamp, int checksum) {}
