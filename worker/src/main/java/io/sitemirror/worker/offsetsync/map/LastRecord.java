package io.sitemirror.worker.offsetsync.map;

/** What a takeover needs to know about a copy's last record besides its offsets, which the last range has. {@code nextSequence} is -1 if unknown. */
public record LastRecord(long producerId, short producerEpoch, int nextSequence, long timestamp, int checksum) {}
