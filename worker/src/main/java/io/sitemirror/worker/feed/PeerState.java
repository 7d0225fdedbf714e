package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import org.jspecify.annotations.Nullable;

/**
 * What a peer says about its copy in its last event.
 *
 * @param adoptedEnd where the adopted records that it retains end at the origin, or null if it has none
 * @param servedByOrigin whether it appends what the origin sends
 */
public record PeerState(@Nullable OriginPosition adoptedEnd, boolean servedByOrigin) {
    public static final PeerState UNKNOWN = new PeerState(null, false);
}
