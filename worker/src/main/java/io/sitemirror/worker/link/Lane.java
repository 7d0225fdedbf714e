package io.sitemirror.worker.link;

/** The traffic classes of a link. Control traffic has a reserve and never queues behind data. */
public enum Lane {
    CONTROL,
    DATA
}
