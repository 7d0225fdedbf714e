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
    public WireCheckpoint(WireVersion version, OriginPosition position, String metadata) {
        this(version, position, metadata, 0, 0);
    }
}
