package io.sitemirror.worker.position.exchange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tracks checkpoint age without comparing the clocks of two sites. Each map holds, by source site, the local monotonic
 * time before which all of that site's commits have reached one stage of a shard.
 */
public final class ImportProgress {
    /** What the last transactions have planned, while each has emptied the queue and left positions unsent. */
    private final List<Map<String, Long>> partialPlans = new ArrayList<>();

    private Map<String, Long> received = Map.of();
    private Map<String, Long> queued = Map.of();
    private Map<String, Long> planned = Map.of();
    private Map<String, Long> translated = Map.of();

    /** The evaluation count at which everything in {@link #queued} is planned. */
    private long queueEndCount;

    private boolean queueEmptied;

    public void setReceived(Map<String, Long> nanosBySource) {
        received = nanosBySource;
    }

    /** Returns the time before which all commits of {@code source} have arrived, or null if there is none. */
    public @Nullable Long getReceivedNanos(String source) {
        return received.get(source);
    }

    /** Returns the age of the oldest complete import from {@code sourceCount} sites, or the maximum if one has none. */
    public long getMaxSilenceMs(int sourceCount, long nowNanos) {
        return received.isEmpty() || received.size() < sourceCount
                ? Long.MAX_VALUE
                : TimeUnit.NANOSECONDS.toMillis(nowNanos - Collections.min(received.values()));
    }

    /**
     * Records the start of a transaction.
     *
     * @param evaluationCount the number of positions that have ever left the translation queue
     * @param queuedCount the number that remain in it
     */
    public void beginTransaction(long evaluationCount, int queuedCount) {
        planned = translated;
        queueEmptied = queuedCount == 0;
        if (queuedCount == 0 || evaluationCount >= queueEndCount) {
            planned = queuedCount == 0 ? received : queued;
            queued = received;
            queueEndCount = evaluationCount + queuedCount;
        }
    }

    /**
     * Records a transaction that has committed only a part of its positions.
     *
     * @param maxUnsentCount the highest number of consecutive transactions, including this one, that have left a position unsent
     */
    public void finishPartialTransaction(int maxUnsentCount) {
        if (queueEmptied) {
            partialPlans.add(planned);
        } else {
            partialPlans.clear();
        }
        if (partialPlans.size() > maxUnsentCount) {
            // Each position of that plan has been committed or evaluated since.
            List<Map<String, Long>> completed = partialPlans.subList(0, partialPlans.size() - maxUnsentCount);
            translated = completed.get(completed.size() - 1);
            completed.clear();
        }
        queued = translated;
        queueEndCount = 0;
    }

    public void finishTransaction(boolean committed) {
        partialPlans.clear();
        if (committed) {
            translated = planned;
        } else {
            // The positions that were not committed are at the end of the queue again.
            queued = translated;
            queueEndCount = 0;
        }
    }

    /** Returns null until the whole state of {@code source} has been translated once. */
    @Nullable
    public Long getTranslatedNanos(String source) {
        return translated.get(source);
    }
}
