package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPosition;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer for the origin records that follow {@code position} in the peer's copy.
 *
 * @param position where the target's copy ends, or offset 0 of the origin's topic if its stream has not started
 * @param acceptsCompaction whether the records that the peer's cleaner has removed cannot include a tombstone that the
 *     target needs
 * @param acceptsGap whether the answer may be a {@link CopyStart} with a restart or a loss. Another peer may hold what
 *     precedes those.
 * @param follow whether the stream continues when the peer's copy grows
 * @param inquiry if present, the answer says only whether the peer has such records that the origin lacks
 * @param audit whether the answer has only {@link CopyStart#lastRecords}
 */
public record CopyRequest(
        OriginPosition position,
        TargetCopy target,
        OriginState origin,
        boolean acceptsCompaction,
        boolean acceptsGap,
        boolean follow,
        @Nullable Inquiry inquiry,
        boolean audit) {
    /** The origin forwards the request of {@code target} to {@code peer}, because those two are not connected. */
    public record Inquiry(String target, String peer) {}

    public CopyRequest(OriginPosition position, TargetCopy target, OriginState origin, boolean acceptsCompaction) {
        this(position, target, origin, acceptsCompaction, true, false, null, false);
    }

    public CopyRequest asAudit() {
        return new CopyRequest(position, target, origin, acceptsCompaction, acceptsGap, false, null, true);
    }

    public CopyRequest asInquiry(String targetSite, String peer) {
        return new CopyRequest(
                position, target, origin, acceptsCompaction, acceptsGap, false, new Inquiry(targetSite, peer), false);
    }

    public CopyRequest withoutGap() {
        return new CopyRequest(position, target, origin, acceptsCompaction, false, follow, inquiry, false);
    }

    public CopyRequest withFollow() {
        return new CopyRequest(position, target, origin, acceptsCompaction, acceptsGap, true, inquiry, false);
    }
}
