package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When the transactional checkpoints of one position arrived at this site. Checkpoints overtake a backlog, so the current one
 * can be later than the job's output that this site holds, and that output is lost with its site. A checkpoint leaves its site
 * after its transaction's marker, so copies that are complete until its arrival hold its output. No two sites' clocks are compared.
 */
public final class PipelineHistory {
    /** The intervals between the samples grow with their age. Fewer samples only increase the repeats of a rewind. */
    static final int MAX_SAMPLE_COUNT = 12;

    private static final int TIME = 0;
    private static final int OFFSET = 1;
    private static final int LEADER_EPOCH = 2;
    private static final int HISTORY_ID = 3;
    private static final int SAMPLE_SIZE = 4;

    /** A longer interval between two checkpoints may be an outage, whose start is the likeliest time for a rewind. */
    private static final long MIN_OUTAGE_MS = 10_000;

    private static final int SHARED_HASH_INDEX = 0;
    private static final int OUTAGE_START_INDEX = 1;
    private static final int HEADER_SIZE = 2;

    /** A hash code of the topic ID and gaps of all samples, the time of the last one before an outage, and the samples, oldest first. */
    private final LongArrayList values;

    /** Continues from a result of {@link #listValues}, or starts a history if {@code stored} is empty. */
    public PipelineHistory(List<Long> stored) {
        values = new LongArrayList(stored.size() % SAMPLE_SIZE == HEADER_SIZE ? stored : List.of(0L, 0L));
    }

    public List<Long> listValues() {
        return values;
    }

    /** Records that the position's current checkpoint has got {@code progress} at {@code timeMs}. */
    public void addSample(Progress progress, long timeMs) {
        if (countSamples() > 0 && isLastSample(progress)) {
            return;
        }
        if (values.getLong(SHARED_HASH_INDEX) != hashSharedValues(progress)) {
            values.size(HEADER_SIZE);
            values.set(SHARED_HASH_INDEX, hashSharedValues(progress));
        }
        while (countSamples() > 0
                && getValue(countSamples() - 1, OFFSET) > progress.position().offset()) {
            removeSample(countSamples() - 1);
        }
        if (countSamples() > 0 && timeMs - getLastArrivalTimeMs() >= MIN_OUTAGE_MS) {
            values.set(OUTAGE_START_INDEX, getLastArrivalTimeMs());
        }
        if (countSamples() == MAX_SAMPLE_COUNT) {
            removeSample(findDensestIndex(timeMs));
        }
        values.add(timeMs);
        values.add(progress.position().offset());
        values.add(progress.position().leaderEpoch());
        values.add(progress.historyId());
    }

    /** Returns the time of the last sample, which must exist. */
    public long getLastArrivalTimeMs() {
        return getValue(countSamples() - 1, TIME);
    }

    /**
     * Returns the event of {@code failover --consistent}. It starts at the last checkpoint that had arrived by {@code
     * completeUntilMs}, or else at this site's own, or else at the start of {@code topic}.
     */
    public GroupEvent planRewind(
            Position position, Checkpoint current, TopicView topic, String site, long completeUntilMs, long timeMs) {
        Progress sampled = findSample(current.progress(), completeUntilMs);
        OriginPosition end = current.progress().position();
        Progress progress = sampled != null
                ? sampled
                : position.listCheckpoints(site).stream()
                        .map(Checkpoint::progress)
                        .filter(own -> own.position().topicId().equals(end.topicId())
                                && own.position().offset() <= end.offset()
                                && position.checkpoints.stream()
                                        .allMatch(other -> other.getLineage()
                                                .rewinds()
                                                .equals(current.getLineage().rewinds())))
                        .min(Comparator.comparingLong(own -> own.position().offset()))
                        .orElseGet(() -> Progress.createStart(topic, site));
        return new GroupEvent.RewindCommand(
                position.partition, new Checkpoint(current.version(), progress, "", 0), timeMs);
    }

    private @Nullable Progress findSample(Progress current, long completeUntilMs) {
        int count = 0;
        while (count < countSamples()
                && getValue(count, TIME) <= completeUntilMs
                && getValue(count, OFFSET) <= current.position().offset()) {
            count++;
        }
        if (count == 0 || values.getLong(SHARED_HASH_INDEX) != hashSharedValues(current)) {
            return null;
        }
        OriginPosition position = new OriginPosition(
                current.position().topicId(), (int) getValue(count - 1, LEADER_EPOCH), getValue(count - 1, OFFSET));
        return new Progress(
                position, getValue(count - 1, HISTORY_ID), current.exact(), current.gaps(), current.staleEpoch());
    }

    /** Returns the inner sample whose removal leaves the shortest interval in relation to its age. The last before an outage stays. */
    private int findDensestIndex(long timeMs) {
        int densestIndex = 1;
        double minRatio = Double.MAX_VALUE;
        for (int index = 1; index < countSamples() - 1; index++) {
            long endMs = getValue(index + 1, TIME);
            double ratio = (double) (endMs - getValue(index - 1, TIME)) / Math.max(1, timeMs - endMs);
            if (ratio < minRatio && getValue(index, TIME) != values.getLong(OUTAGE_START_INDEX)) {
                minRatio = ratio;
                densestIndex = index;
            }
        }
        return densestIndex;
    }

    private boolean isLastSample(Progress progress) {
        return values.getLong(SHARED_HASH_INDEX) == hashSharedValues(progress)
                && getValue(countSamples() - 1, OFFSET) == progress.position().offset();
    }

    private static long hashSharedValues(Progress progress) {
        return Objects.hash(progress.position().topicId(), progress.listGaps());
    }

    private int countSamples() {
        return values.size() / SAMPLE_SIZE;
    }

    private long getValue(int sampleIndex, int field) {
        return values.getLong(HEADER_SIZE + sampleIndex * SAMPLE_SIZE + field);
    }

    private void removeSample(int index) {
        values.removeElements(HEADER_SIZE + index * SAMPLE_SIZE, HEADER_SIZE + (index + 1) * SAMPLE_SIZE);
    }
}
