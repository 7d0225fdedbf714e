package io.sitemirror.testbed.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.apache.kafka.common.IsolationLevel;

/** What was read from one partition at one site. The owning {@link PartitionHistory} guards it. */
final class SiteLog {
    private record DeferredLookup(long offset, IntConsumer onSequence) {}

    private final SequenceCursor committedCursor;
    private final SequenceCursor uncommittedCursor;
    private final LogIndex index = new LogIndex();
    private final Queue<DeferredLookup> deferredLookups =
            new PriorityQueue<>(1, Comparator.comparingLong(DeferredLookup::offset));
    private final IntArrayList delayedRangeBounds = new IntArrayList();
    private long readOffset;

    SiteLog(boolean compacted) {
        committedCursor = new SequenceCursor(compacted);
        uncommittedCursor = new SequenceCursor(compacted);
    }

    SequenceCursor getCursor(IsolationLevel isolation) {
        return isolation == IsolationLevel.READ_COMMITTED ? committedCursor : uncommittedCursor;
    }

    int getEndSequence() {
        return committedCursor.getNextSequence();
    }

    LogIndex getIndex() {
        return index;
    }

    long getReadOffset() {
        return readOffset;
    }

    void advanceReadOffset(long offset) {
        readOffset = Math.max(readOffset, offset);
        while (!deferredLookups.isEmpty() && deferredLookups.element().offset() <= readOffset) {
            DeferredLookup lookup = deferredLookups.remove();
            lookUpSequence(lookup.offset(), lookup.onSequence());
        }
    }

    /** Passes the sequence at {@code offset} to {@code onSequence} as soon as the reader has reached that offset. */
    void lookUpSequence(long offset, IntConsumer onSequence) {
        if (offset <= readOffset) {
            onSequence.accept(index.getSequenceAt(offset));
        } else {
            deferredLookups.add(new DeferredLookup(offset, onSequence));
        }
    }

    int getDeferredLookupCount() {
        return deferredLookups.size();
    }

    /** Marks the unread records below {@code endSequence} as delayed by an outage, and returns how many are new. */
    int markDelayed(int endSequence) {
        int startSequence = Math.max(getEndSequence(), delayedRangeBounds.isEmpty() ? 0 : delayedRangeBounds.topInt());
        if (startSequence >= endSequence) {
            return 0;
        }
        delayedRangeBounds.add(startSequence);
        delayedRangeBounds.add(endSequence);
        return endSequence - startSequence;
    }

    int countMissingDelayedRecords() {
        int missingCount = 0;
        for (int bound = 0; bound < delayedRangeBounds.size(); bound += 2) {
            missingCount += committedCursor.countMissing(
                    delayedRangeBounds.getInt(bound), delayedRangeBounds.getInt(bound + 1));
        }
        return missingCount;
    }
}
