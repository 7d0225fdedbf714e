package io.sitemirror.worker.position.exchange;

/** What a worker of another site has requested on one connection. */
public interface ExportTarget {
    String getSite();

    /** Returns whether the worker has subscribed to {@code group}. */
    boolean includesGroup(String group);

    /** Returns whether the worker may have lost checkpoints of its own site. */
    boolean isReturnRequested();

    /** Returns false for a worker of 023d4171, which needs rows for seeds and deletions. */
    boolean acceptsFacts();

    /** Returns the age of the worker's oldest complete import from any site, or the maximum if it lacks one. */
    long getMaxSilenceMs();

    /** Returns whether the worker lacks the updates of some site, and must get them from this one. */
    boolean isRelayDue();
}
