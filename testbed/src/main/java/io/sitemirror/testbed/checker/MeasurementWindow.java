package io.sitemirror.testbed.checker;

import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;

/** Lag and checkpoint statistics from {@link HistoryChecker#startWindow} until {@link #stop}. */
public final class MeasurementWindow {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int DELAYED_AGE_MS = HistoryChecker.MAX_CHECKPOINT_AGE_MS / 2;

    private final RunState run;
    private final int siteCount;
    private final Histogram[] copyLagsMs;
    private final AtomicIntegerArray maxLagsMs;
    private final Histogram commitAgesMs = new SynchronizedHistogram(SIGNIFICANT_DIGITS);
    private final LongAccumulator maxPositionAgeMs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxConfirmedAgeMs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxLatenessMs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxLateClampDistance = new LongAccumulator(Math::max, 0);
    private final LongAccumulator maxUnaffectedAgeMs = new LongAccumulator(Math::max, 0);
    private final Set<GroupHistory> delayedGroups = ConcurrentHashMap.newKeySet();
    private final @Nullable FailureScope failure;
    private int maxTranslationError;
    private String maxTranslationErrorPosition = "";

    MeasurementWindow(RunState run, int partitionCount, @Nullable FailureScope failure) {
        this.failure = failure;
        this.run = run;
        siteCount = run.sites.size();
        copyLagsMs = new Histogram[siteCount * siteCount];
        Arrays.setAll(copyLagsMs, flow -> new SynchronizedHistogram(SIGNIFICANT_DIGITS));
        maxLagsMs = new AtomicIntegerArray(partitionCount * siteCount);
    }

    public void stop() {
        run.windows.remove(this);
    }

    /** Returns a percentile of the lag of the probed records of one flow, or NaN if there were none. */
    public double getCopyLagMs(int origin, int target, double percentile) {
        return getPercentile(copyLagsMs[origin * siteCount + target], percentile);
    }

    /** Returns the highest sampled lag of any copy. */
    public int getMaxLagMs() {
        return IntStream.range(0, maxLagsMs.length()).map(maxLagsMs::get).max().orElse(0);
    }

    /** Returns the highest sampled lag of one copy. */
    public int getMaxLagMs(PartitionHistory partition, int target) {
        return maxLagsMs.get(partition.getId() * siteCount + target);
    }

    /** Returns a percentile of the age at which changed positions arrived, or NaN if there were none. */
    public double getCheckpointAgeMs(double percentile) {
        return Math.min(getPercentile(commitAgesMs, percentile), (double) getMaxCheckpointAgeMs());
    }

    /** Returns the highest age of any position, including those that have not arrived. No failover is deducted. */
    public long getMaxCheckpointAgeMs() {
        return maxPositionAgeMs.get();
    }

    /** Returns the highest age that a position had when a request was sent whose response showed it as stale. */
    public long getMaxConfirmedCheckpointAgeMs() {
        return maxConfirmedAgeMs.get();
    }

    /** Returns the longest time from when an observation was due until its result was recorded, outside outages. */
    public long getMaxObservationLatenessMs() {
        return maxLatenessMs.get();
    }

    /** Returns the highest age of the positions outside the scope of the window's failure. */
    public long getMaxUnaffectedCheckpointAgeMs() {
        return maxUnaffectedAgeMs.get();
    }

    /** Returns how many groups had a position older than half the bound of P5. */
    public int getDelayedGroupCount() {
        return delayedGroups.size();
    }

    public synchronized long getMaxTranslationError() {
        return maxTranslationError;
    }

    /** Describes the position with the largest translation error; empty if there was no error. */
    public synchronized String getMaxTranslationErrorPosition() {
        return maxTranslationErrorPosition;
    }

    /** Returns the largest distance, in records, from a clamped position that was too old to the next retained commit. */
    public long getMaxLateClampDistance() {
        return maxLateClampDistance.get();
    }

    void recordObservation(int confirmedAgeMs, int latenessMs) {
        maxConfirmedAgeMs.accumulate(confirmedAgeMs);
        maxLatenessMs.accumulate(latenessMs);
    }

    void recordLateClamp(int recordCount) {
        maxLateClampDistance.accumulate(recordCount);
    }

    void recordCopyLag(int origin, int target, int lagMs) {
        copyLagsMs[origin * siteCount + target].recordValue(lagMs);
    }

    void recordSampledLag(PartitionHistory partition, int target, int lagMs) {
        maxLagsMs.accumulateAndGet(partition.getId() * siteCount + target, lagMs, Math::max);
    }

    void recordCommitAge(int ageMs) {
        commitAgesMs.recordValue(ageMs);
    }

    void recordPositionAge(GroupHistory group, PartitionHistory partition, int target, int ageMs) {
        maxPositionAgeMs.accumulate(ageMs);
        if (ageMs > maxUnaffectedAgeMs.get()
                && (failure == null || !failure.affectsPosition(group, partition, target))) {
            maxUnaffectedAgeMs.accumulate(ageMs);
        }
        if (ageMs > DELAYED_AGE_MS) {
            delayedGroups.add(group);
        }
    }

    synchronized void recordTranslationError(int recordCount, Supplier<String> position) {
        if (recordCount > maxTranslationError) {
            maxTranslationError = recordCount;
            maxTranslationErrorPosition = position.get();
        }
    }

    private static double getPercentile(Histogram histogram, double percentile) {
        return histogram.getTotalCount() == 0 ? Double.NaN : (double) histogram.getValueAtPercentile(percentile);
    }
}
