package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.OffsetLookup;
import io.sitemirror.gateway.numbering.Namespace;
import java.util.concurrent.TimeUnit;

/**
 * The active site of one generation of a route, as the request handlers see it. Its parts are thread-safe.
 *
 * @param startNanos when this gateway learned of the generation
 */
public record SiteContext(
        Namespace namespace,
        Partitions partitions,
        OffsetLookup lookup,
        Workers workers,
        MemberRegistry members,
        PendingResets resets,
        ClientPositions clientPositions,
        MovedConsumers movedConsumers,
        KnownProducers producers,
        long startNanos) {
    /** Returns the time since {@link #startNanos}. */
    public long getAgeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
