package io.sitemirror.worker.position.core;

/** How a group's committed offset at a site relates to its current checkpoint. */
public enum TranslationState {
    /** The site's own commit is current. */
    LOCAL,
    EXACT,
    /** The checkpoint is beyond the copy; the offset is the copy's end and advances with it. */
    CLAMPED,
    /** The checkpoint is below the log start, which is the offset. */
    RAISED,
    /** The checkpoint is in a lost tail or an earlier topic incarnation; the offset is the point of divergence. */
    DIVERGED,
    /** The partition is subscribed to but has no commit; the offset is the log start. */
    SEEDED,
    /** The group reads the partition at this site, so it keeps its own offset. */
    ACTIVE,
    /** The translation waits for offset syncs. */
    PENDING,
    /** The site does not have the partition. */
    NO_PARTITION,
    /** The broker refused the commit, which is retried. */
    REJECTED,
    /** Nothing is to be committed: the group is excluded, or its position expired or was deleted. */
    NONE
}
