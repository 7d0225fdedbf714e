package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.GroupEvent;

/**
 * The commits of a position that wait for a lookup of the log start. A deletion may have overtaken the consumer since its
 * last verified commit, and other sites may still hold the deleted records. Only a lookup that follows a commit, and finds
 * those records retained, shows that the consumer has read them.
 */
final class UnverifiedCommits {
    private long verifiedOffset;
    private long lastOffset;

    /** When {@link #lastOffset} was read. */
    private long lastNanos;

    private long lookupNanos = TrackedPosition.NO_TIME;

    /** The last offset that was read before {@link #lookupNanos}. */
    private long lookupOffset;

    private UnverifiedCommits(long verifiedOffset) {
        this.verifiedOffset = verifiedOffset;
    }

    /** Records an application's commit of {@code offset}, read by {@code nowNanos}, before it is applied to {@code position}. */
    static void addCommit(TrackedPosition position, long offset, long nowNanos) {
        long previousOffset = position.getCommittedOffset();
        UnverifiedCommits commits = position.unverifiedCommits;
        if (previousOffset < 0 || offset < previousOffset) {
            position.unverifiedCommits = null;
        } else if (offset > previousOffset) {
            if (commits == null || commits.lastOffset != previousOffset) {
                commits = new UnverifiedCommits(previousOffset);
            }
            commits.lastOffset = offset;
            commits.lastNanos = nowNanos;
            position.unverifiedCommits = commits;
        }
    }

    /** Returns whether the commit of {@code offset} may be converted. */
    static boolean isVerified(TrackedPosition position, long offset) {
        return position.unverifiedCommits == null || offset <= position.unverifiedCommits.verifiedOffset;
    }

    /** Starts the first lookup for the position's commits. Returns false if they need none, or have started one before. */
    static boolean tryStartLookup(TrackedPosition position, OffsetTranslator translator) {
        UnverifiedCommits commits = position.unverifiedCommits;
        return commits != null
                && commits.lookupNanos == TrackedPosition.NO_TIME
                && translator.prefetchLogStart(position.partition, commits.selectLookupNanos());
    }

    /** Starts or evaluates a lookup. */
    static void verifyCommits(TrackedPosition position, GroupTable table, OffsetTranslator translator) {
        UnverifiedCommits commits = position.unverifiedCommits;
        if (commits != null && commits.lastOffset == position.getCommittedOffset()) {
            while (commits.verifiedOffset < commits.lastOffset) {
                if (!commits.tryVerify(position, table, translator)) {
                    return;
                }
            }
        }
        position.unverifiedCommits = null;
    }

    /** Later commits do not postpone a lookup. One lookup serves all groups whose commits in the partition were read before it. */
    private long selectLookupNanos() {
        if (lookupNanos == TrackedPosition.NO_TIME) {
            lookupNanos = lastNanos;
            lookupOffset = lastOffset;
        }
        return lookupNanos;
    }

    private boolean tryVerify(TrackedPosition position, GroupTable table, OffsetTranslator translator) {
        long logStartOffset = translator.findLogStartSince(position.partition, selectLookupNanos());
        if (logStartOffset < 0) {
            return false;
        }
        if (verifiedOffset < logStartOffset && logStartOffset <= lastOffset) {
            table.applyEvent(
                    position.group,
                    new GroupEvent.LogStartObserved(position.partition, verifiedOffset, logStartOffset));
        }
        verifiedOffset = lookupOffset;
        lookupNanos = TrackedPosition.NO_TIME;
        return true;
    }
}
