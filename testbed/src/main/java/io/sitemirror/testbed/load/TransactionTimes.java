package io.sitemirror.testbed.load;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/** The transactions of one site's producer, each from its first write to the return of its commit or abort. */
public final class TransactionTimes {
    private final IntArrayList beginTimesMs = new IntArrayList();
    private final IntArrayList endTimesMs = new IntArrayList();

    /** Returns the longest transaction that began and ended in the interval, or NaN if there was none. */
    public synchronized double getMaxDurationMs(int fromMs, int untilMs) {
        return IntStream.range(0, beginTimesMs.size())
                .filter(index -> beginTimesMs.getInt(index) >= fromMs && endTimesMs.getInt(index) <= untilMs)
                .mapToDouble(index -> endTimesMs.getInt(index) - beginTimesMs.getInt(index))
                .max()
                .orElse(Double.NaN);
    }

    /** Returns the time from {@code fromMs} to the next end of a transaction, or NaN if there was none. */
    public synchronized double getFirstEndDelayMs(int fromMs) {
        return endTimesMs
                .intStream()
                .filter(endMs -> endMs >= fromMs)
                .mapToDouble(endMs -> endMs - fromMs)
                .findFirst()
                .orElse(Double.NaN);
    }

    synchronized void recordTransaction(int beginMs, int endMs) {
        beginTimesMs.add(beginMs);
        endTimesMs.add(endMs);
    }
}
