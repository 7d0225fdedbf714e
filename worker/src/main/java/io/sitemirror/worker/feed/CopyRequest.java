package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;

/**
 * Asks a peer for the origin records that follow {@code position} in the peer's copy.
 *
 * @param position where the target's copy ends, or offset 0 of the origin's topic if its stream has not started
 * @param acceptsCompaction whether the records that the peer's cleaner has removed cannot include a tombstone that the
 *     target needs
 * @param acceptsGap whether the answer may be a {@link CopyStart} with a restart or a loss. Another peer may hold what
 *     precedes those.
 * @param follow whether the stream continues when the peer's copy grows
 */
public record CopyRequest(
        OriginPosition position,
        TargetCopy target,
        OriginState origin,
        boolean acceptsCompaction,
        boolean acceptsGap,
        boolean follow) {
    public CopyRequest withoutGap() {
        return new CopyRequest(position, target, origin, acceptsCompaction, false, follow);
    }

    public CopyRequest withFollow() {
        return new CopyRequest(position, target, origin, acceptsCompaction, acceptsGap, true);
    }
}
