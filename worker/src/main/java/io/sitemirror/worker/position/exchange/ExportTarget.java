package io.sitemirror.worker.position.exchange;

/** What a worker of another site has requested on one connection. */
public interface ExportTarget {
    String getSite();

    /** Returns whether the worker has subscribed to {@code group}. */
    boolean includesGroup(String group);

    /** Returns whether the worker may have lost checkpoints of its own site. */
    boolean isReturnRequested();

    /** See {@link ExchangeState#acceptsFacts}. */
    boolean acceptsFacts();

    /** Returns the age of the worker's oldest complete import from any site, or the maximum if it lacks one. */
    long getMaxSilenceMs();

    /** Returns the only site that the worker cannot reach, or an empty string. */
    String getDarkSite();
}
