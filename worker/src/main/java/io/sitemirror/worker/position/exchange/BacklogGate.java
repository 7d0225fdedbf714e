package io.sitemirror.worker.position.exchange;

import java.time.Duration;

/**
 * Decides whether backlogs yield to positions. An advancing copy adds work to an import even if nothing is contended, so
 * they yield at first without evidence. One thread updates it, and any may read it.
 */
public final class BacklogGate {
    /** Leaves a part of the promised 10 s for the shards that finish last. */
    static final Duration UNCONDITIONAL_DURATION = Duration.ofSeconds(8);

    private volatile boolean positionsBehind;
    private volatile boolean unconditional;
    private long behindSinceNanos;

    public void update(boolean behind, long nowNanos) {
        behindSinceNanos = positionsBehind ? behindSinceNanos : nowNanos;
        unconditional = nowNanos - behindSinceNanos < UNCONDITIONAL_DURATION.toNanos();
        positionsBehind = behind;
    }

    public boolean arePositionsBehind() {
        return positionsBehind;
    }

    /** Without contention, positions that stay behind wait for something that a slower backlog would not free. */
    public boolean mustYield(boolean contended) {
        return positionsBehind && (unconditional || contended);
    }
}
