package io.sitemirror.worker.kafka.fetch;

import org.apache.kafka.common.KafkaException;

/** Receives the events of one cursor, in log order. */
public interface LogListener {
    /**
     * Receives the next batches. A chunk without batches is delivered as the first response of a cursor at the end of
     * the log, and when only the log's offsets changed.
     */
    void onChunk(LogChunk chunk);

    /** The cursor's offset {@code firstLostOffset} is below the log start. It continues at {@code logStartOffset}. */
    void onRecordsDeleted(long firstLostOffset, long logStartOffset);

    /**
     * The log does not contain the entries before the cursor's offset {@code previousOffset}: it ends earlier, or has
     * another leader epoch there. The cursor continues at {@code divergence}. If that has a lower or unknown epoch, the
     * histories may differ before it too.
     */
    void onTruncation(long previousOffset, LogPosition divergence);

    /**
     * A read failed for a reason other than a leader change or a disconnect, and will be retried. {@code
     * UnknownTopicIdException} means that the topic is missing or has another ID in the current metadata.
     */
    void onError(KafkaException error);
}
