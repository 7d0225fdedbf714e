package io.sitemirror.worker.checkpoint;

import io.sitemirror.client.OriginPosition;

/** One site's latest position of a group in one partition, with the application's commit metadata. */
record Checkpoint(Generation generation, OriginPosition position, String metadata) {
    /** Kafka's default for {@code offset.metadata.max.bytes}, which brokers compare with the length in characters. */
    static final int MAX_METADATA_LENGTH = 4096;

    Checkpoint withOffset(long offset) {
        return new Checkpoint(
                generation, new OriginPosition(position.topicId(), position.leaderEpoch(), offset), metadata);
    }

    Checkpoint toRetired() {
        return new Checkpoint(generation.toRetired(), position, metadata);
    }

    String getSite() {
        return generation.site();
    }
}
