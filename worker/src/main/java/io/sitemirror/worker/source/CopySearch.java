package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.CopyListener;
import org.jspecify.annotations.Nullable;

/** Answers a request from one offset map of a local copy. It has no I/O: the caller scans for each probe. */
interface CopySearch {
    /** Returns null if no probe remains. */
    CopyMatcher.@Nullable Probe takeProbe();

    /** Returns how the stream starts at the scan's position, or null if the next probe must decide. */
    CopyMatcher.@Nullable Answer judgeFinding(CopyMatcher.Probe probe, CopyScan.Finding finding);

    /** Ends the search at records whose order cannot be proved. */
    void refuse();

    /** Returns the answer after {@link #takeProbe} has returned null. */
    CopyListener.End getEnd();
}
