package io.sitemirror.testbed.checker;

import java.util.BitSet;

/** Classifies the sequences that one reader receives from one partition. */
final class SequenceCursor {
    enum Arrival {
        IN_ORDER,
        /** Follows a gap. */
        EARLY,
        /** Fills a gap. */
        LATE,
        DUPLICATE
    }

    private final boolean compacted;
    private final BitSet missingSequences = new BitSet(0);
    private int nextSequence;

    SequenceCursor(boolean compacted) {
        this.compacted = compacted;
    }

    /** Compaction can have removed a record only if its key is used again among the first {@code sentCount} records. */
    Arrival advance(int sequence, int sentCount) {
        if (sequence < nextSequence) {
            boolean late = missingSequences.get(sequence);
            missingSequences.clear(sequence);
            return late ? Arrival.LATE : Arrival.DUPLICATE;
        }
        Arrival arrival = Arrival.IN_ORDER;
        for (int absent = nextSequence; absent < sequence; absent++) {
            if (!compacted || !EventId.isCompactable(absent) || absent + EventId.KEY_PERIOD >= sentCount) {
                missingSequences.set(absent);
                arrival = Arrival.EARLY;
            }
        }
        nextSequence = sequence + 1;
        return arrival;
    }

    int getNextSequence() {
        return nextSequence;
    }

    /** Returns how many of the sequences from {@code start} to {@code end}, exclusive, have not arrived. */
    int countMissing(int start, int end) {
        return missingSequences.get(start, end).cardinality() + Math.max(0, end - Math.max(start, nextSequence));
    }
}
