package io.sitemirror.worker.position.core;

/**
 * Decides which commit metadata other sites may commit. A copy's offsets are spaced differently from its origin's, so
 * metadata that holds offsets, even relative ones, would make a consumer skip records.
 */
public final class MetadataPolicy {
    /** The limit of a string in Kafka's protocol, which no broker setting raises. */
    private static final int MAX_LENGTH = Short.MAX_VALUE;

    /** Kafka Streams commits Base64 of a version byte, 1 or 2, and 8 bytes of stream time. */
    private static final int STREAMS_HEADER_LENGTH = 12;

    private MetadataPolicy() {}

    /** Returns {@code metadata} if it is known to hold no offsets, otherwise an empty string. It allocates nothing. */
    public static String selectMetadata(String metadata, GroupSettings settings) {
        return metadata.length() <= MAX_LENGTH && (settings.copiesAnyMetadata() || isStreamsMetadata(metadata))
                ? metadata
                : "";
    }

    /** Version 1 ends after the stream time. Version 2 adds the processors' timestamps by name. */
    private static boolean isStreamsMetadata(String metadata) {
        if (metadata.length() < STREAMS_HEADER_LENGTH || metadata.length() % 4 != 0) {
            return false;
        }
        // The stream time is -1 or below 2^48, which fixes the first four characters.
        boolean firstVersion = metadata.startsWith("AQAA") || metadata.startsWith("Af//");
        boolean secondVersion = metadata.startsWith("AgAA") || metadata.startsWith("Av//");
        return secondVersion || (firstVersion && metadata.length() == STREAMS_HEADER_LENGTH);
    }
}
