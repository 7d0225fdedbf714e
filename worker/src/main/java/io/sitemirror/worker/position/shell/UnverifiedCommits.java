package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.GroupEvent;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The commits of a lagging consumer that wait for a lookup of the log start. Retention may have overtaken it since its last
 * verified commit, and other sites may still hold the deleted records.
 */
final class UnverifiedCommits {
    /** Beyond it, the deletion of an application that purges what it has read can count as a gap. */
    private static final int MAX_OFFSET_COUNT = 1_000;

    /** Ascending. The first is verified, and the last is the committed offset. */
    private final LongArrayList offsets = new LongArrayList(2);

    private long lookupNanos = TrackedPosition.NO_TIME;

    /** The number of offsets that were read before {@link #lookupNanos}. */
    private int lookupOffsetCount;

    private UnverifiedCommits(long verifiedOffset) {
        offsets.add(verifiedOffset);
    }

    /** Records an application's commit of {@code offset}, before it is applied to {@code position}. */
    static void addCommit(TrackedPosition position, long offset, OffsetTranslator translator) {
        long previousOffset = position.getCommittedOffset();
        UnverifiedCommits commits = position.unverifiedCommits;
        if (previousOffset < 0 || offset < previousOffset || (commits != null && commits.getLast() != previousOffset)) {
            position.unverifiedCommits = null;
            return;
        }
        if (offset == previousOffset
                || (commits == null && !translator.isLagging(position.partition, previousOffset))) {
            return;
        }
        commits = commits == null ? new UnverifiedCommits(previousOffset) : commits;
        commits.offsets.size(Math.min(commits.offsets.size(), MAX_OFFSET_COUNT));
        commits.offsets.add(offset);
        position.unverifiedCommits = commits;
    }

    /** Returns whether the commit of {@code offset} may be converted. */
    static boolean isVerified(TrackedPosition position, long offset) {
        return position.unverifiedCommits == null || offset <= position.unverifiedCommits.offsets.getLong(0);
    }

    /** Starts or evaluates a lookup. */
    static void verifyCommits(TrackedPosition position, GroupTable table, OffsetTranslator translator) {
        UnverifiedCommits commits = position.unverifiedCommits;
        if (commits != null && commits.getLast() == position.getCommittedOffset()) {
            while (commits.offsets.size() > 1) {
                if (!commits.tryVerify(position, table, translator)) {
                    return;
                }
            }
        }
        position.unverifiedCommits = null;
    }

    private boolean tryVerify(TrackedPosition position, GroupTable table, OffsetTranslator translator) {
        if (lookupNanos == TrackedPosition.NO_TIME) {
            lookupNanos = table.clock.getNanoTime();
            lookupOffsetCount = offsets.size();
        }
        long logStartOffset = translator.findLogStartSince(position.partition, lookupNanos);
        if (logStartOffset < 0) {
            return false;
        }
        // An application that purges what it has read deletes the records before one of its commits.
        if (offsets.getLong(0) < logStartOffset && logStartOffset < getLast() && !offsets.contains(logStartOffset)) {
            table.applyEvent(
                    position.group,
                    new GroupEvent.LogStartObserved(position.partition, offsets.getLong(0), logStartOffset));
        }
        offsets.removeElements(0, lookupOffsetCount - 1);
        lookupNanos = TrackedPosition.NO_TIME;
        return true;
    }

    private long getLast() {
        return offsets.getLong(offsets.size() - 1);
    }
}
