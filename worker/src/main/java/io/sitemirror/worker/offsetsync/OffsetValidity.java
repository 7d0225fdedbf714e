package io.sitemirror.worker.offsetsync;

/** Whether a committed offset still follows the records that it followed at the time of its commit. */
public enum OffsetValidity {
    /** A lookup is in progress. */
    PENDING,
    VALID,
    /** An election that may be unclean may have followed the commit, but the log shows no replaced record. */
    UNPROVEN,
    /** The log has lost records below the offset. */
    TRUNCATED
}
