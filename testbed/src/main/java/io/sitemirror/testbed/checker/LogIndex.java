package io.sitemirror.testbed.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Where and when a {@code read_committed} reader found each record of one partition at one site.
 *
 * <p>Offsets take 12 bytes per discontinuity. Arrival times are kept for the last 40 s with traffic, and before that
 * for one record in every 5 s.
 */
final class LogIndex {
    private static final int INTERVAL_MS = 250;
    private static final int MAX_INTERVAL_COUNT = 160;
    private static final int SAMPLE_INTERVAL_MS = 5_000;

    private final IntArrayList runOffsets = new IntArrayList();
    private final IntArrayList runSequences = new IntArrayList();
    private final IntArrayList runLengths = new IntArrayList();
    private final IntArrayList intervalStartsMs = new IntArrayList();
    private final IntArrayList intervalEndSequences = new IntArrayList();
    private final IntArrayList intervalEndOffsets = new IntArrayList();
    private final IntArrayList sampleSequences = new IntArrayList();
    private final IntArrayList sampleTimesMs = new IntArrayList();
    private int expiredEndSequence;
    private int endSequence;

    void add(long recordOffset, int sequence, int nowMs) {
        int offset = Math.toIntExact(recordOffset);
        int lastRun = runOffsets.size() - 1;
        if (lastRun >= 0
                && offset == runOffsets.getInt(lastRun) + runLengths.getInt(lastRun)
                && sequence == runSequences.getInt(lastRun) + runLengths.getInt(lastRun)) {
            runLengths.elements()[lastRun]++;
        } else if (lastRun < 0 || offset > runOffsets.getInt(lastRun)) {
            runOffsets.add(offset);
            runSequences.add(sequence);
            runLengths.add(1);
        }
        if (sequence >= endSequence) {
            if (sampleTimesMs.isEmpty() || nowMs - sampleTimesMs.topInt() >= SAMPLE_INTERVAL_MS) {
                sampleSequences.add(endSequence);
                sampleTimesMs.add(nowMs);
            }
            endSequence = sequence + 1;
            recordArrival(offset + 1, nowMs);
        }
    }

    /** Returns one more than the sequence of the last record below {@code offset}. */
    int getSequenceAt(long offset) {
        int run = findFloor(runOffsets, (int) Math.min(offset - 1, Integer.MAX_VALUE));
        return run < 0
                ? 0
                : runSequences.getInt(run) + (int) Math.min(runLengths.getInt(run), offset - runOffsets.getInt(run));
    }

    /** Returns when the log first reached {@code sequence}: 0 if that time has expired, or {@link OutageLog#NEVER}. */
    int getArrivalMs(int sequence) {
        if (sequence >= endSequence) {
            return OutageLog.NEVER;
        }
        return sequence < expiredEndSequence
                ? 0
                : intervalStartsMs.getInt(findFloor(intervalEndSequences, sequence) + 1);
    }

    /** Like {@link #getArrivalMs}, but an expired time is too low by at most 5 s. */
    int getMinArrivalMs(int sequence) {
        int sample = findFloor(sampleSequences, sequence);
        return Math.max(getArrivalMs(sequence), sample < 0 ? 0 : sampleTimesMs.getInt(sample));
    }

    /** Returns the offset after the last record that had arrived by about {@code timeMs}, or 0 if none is known. */
    int getEndOffsetAt(int timeMs) {
        int interval = findFloor(intervalStartsMs, timeMs);
        return interval < 0 ? 0 : intervalEndOffsets.getInt(interval);
    }

    private void recordArrival(int endOffset, int nowMs) {
        int last = intervalStartsMs.size() - 1;
        if (last >= 0 && nowMs - intervalStartsMs.getInt(last) < INTERVAL_MS) {
            intervalEndSequences.set(last, endSequence);
            intervalEndOffsets.set(last, endOffset);
            return;
        }
        if (intervalStartsMs.size() == MAX_INTERVAL_COUNT) {
            intervalStartsMs.removeInt(0);
            intervalEndOffsets.removeInt(0);
            expiredEndSequence = intervalEndSequences.removeInt(0);
        }
        intervalStartsMs.add(nowMs);
        intervalEndSequences.add(endSequence);
        intervalEndOffsets.add(endOffset);
    }

    /** Returns the index of the last element that is at most {@code value}, or -1. */
    private static int findFloor(IntArrayList ascending, int value) {
        int index = Arrays.binarySearch(ascending.elements(), 0, ascending.size(), value);
        return index >= 0 ? index : -index - 2;
    }
}
