package io.sitemirror.worker.position.wire;

import io.sitemirror.client.OriginPosition;

/**
 * A checkpoint as a connection sends it.
 *
 * @param historyId that of {@code position}, or 0
 * @param transactionTimeMs the commit's time at its site if it was transactional, otherwise 0
 */
public record WireCheckpoint(
        WireVersion version, OriginPosition position, String metadata, long historyId, long transactionTimeMs) {
    /** Kafka's default for {@code offset.metadata.max.bytes}, which brokers compare with the length in characters. */
    public static final int MAX_METADATA_LENGTH = 4096;

    /** The limit of a string in Kafka's protocol, which no broker setting raises. */
    public static final int MAX_LONG_METADATA_LENGTH = Short.MAX_VALUE;

    /** Returns whether only brokers with a raised {@code offset.metadata.max.bytes} accept {@code metadata}. */
    public static boolean isLongMetadata(String metadata) {
        return metadata.length() > MAX_METADATA_LENGTH;
    }

    public WireCheckpoint(WireVersion version, OriginPosition position, String metadata) {
        this(version, position, metadata, 0, 0);
    }
}
