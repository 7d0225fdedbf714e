package io.sitemirror.worker.history;

/** How the records before a first position relate to those before a second one. */
public enum HistoryOrder {
    /** The second position follows all records that the first one follows, and more. */
    BEFORE,
    EQUAL,
    /** The first position follows all records that the second one follows, and more. */
    AFTER,
    /** Each position follows records that the other does not, or they are in different incarnations of the topic. */
    DIVERGED,
    /** A history ID is not known here. Neither position may be assumed to pass any record of the other. */
    UNKNOWN
}
