package io.sitemirror.testbed.checker;

import static io.sitemirror.testbed.checker.HistoryChecker.MAX_CHECKPOINT_AGE_MS;
import static io.sitemirror.testbed.checker.OutageLog.NEVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * What one group received while its consumers started, stopped and overlapped at any sites, one per site. Thread-safe.
 *
 * <p>No consumer may pass a record that the group has not processed since its last rewind. At every start it must resume
 * at or after the site's own last commit and every commit that is <em>due</em> there. A commit is due, up to the records
 * that the site has held for 10 s, once it is 10 s old and for that long the site had no consumer and neither site an outage.
 */
public final class MoveHistory {
    /** An origin partition, whose records are numbered from 0. */
    public record Partition(int origin, String topic, int index) {}

    private record Commit(int site, int recordCount, int timeMs) {}

    /** One partition at one site. */
    private static final class SiteState {
        final IntArrayList arrivalTimesMs = new IntArrayList();
        int dueCount;
        /** The site's own last commit, or a later fetched position. No delay explains a start below it. */
        int heldCount;

        boolean received;
    }

    private static final class Progress {
        final List<Commit> commits = new ArrayList<>();
        final List<SiteState> sites;
        int processedCount;
        int countBeforeRewind;

        Progress(int siteCount) {
            sites = Stream.generate(SiteState::new).limit(siteCount).toList();
        }
    }

    private final RunState run;
    private final String groupId;
    private final Map<Partition, Progress> partitions = new HashMap<>();
    private final int[] inactiveSinceMs;
    private final Map<ViolationKind, String> firstViolations = new EnumMap<>(ViolationKind.class);

    MoveHistory(RunState run, String groupId) {
        this.run = run;
        this.groupId = groupId;
        inactiveSinceMs = new int[run.sites.size()];
    }

    /** Returns the name of the origin partition or of its copy at {@code site}. */
    public TopicPartition getTopicPartition(Partition partition, int site) {
        String prefix = site == partition.origin() ? "" : run.sites.get(partition.origin()) + ".";
        return new TopicPartition(prefix + partition.topic(), partition.index());
    }

    /** Records what a reader of the whole log found after {@code readCount} other records. */
    public synchronized void recordRead(Partition partition, int site, int readCount, int sequence, int nowMs) {
        if (sequence != readCount) {
            addViolation(
                    sequence > readCount ? ViolationKind.RECORD_MISSING : ViolationKind.RECORD_DUPLICATED,
                    1,
                    nowMs,
                    () -> describe(partition, site) + " has sequence " + sequence + ", expected " + readCount);
        }
        IntArrayList arrivalTimesMs = getProgress(partition).sites.get(site).arrivalTimesMs;
        while (arrivalTimesMs.size() <= sequence) {
            arrivalTimesMs.add(nowMs);
        }
    }

    public synchronized int getReadCount(Partition partition, int site) {
        return getProgress(partition).sites.get(site).arrivalTimesMs.size();
    }

    /** Records that a copy was deleted, and with it the group's offset. Both become due again as the records return. */
    public synchronized void recordDeletion(Partition partition, int site) {
        SiteState state = getProgress(partition).sites.get(site);
        state.arrivalTimesMs.clear();
        state.dueCount = 0;
        state.heldCount = 0;
    }

    public synchronized void recordStart(int site, int nowMs) {
        updateDueCounts(site, nowMs);
        inactiveSinceMs[site] = NEVER;
        partitions.values().forEach(progress -> progress.sites.get(site).received = false);
    }

    public synchronized void recordStop(int site, int nowMs) {
        inactiveSinceMs[site] = nowMs;
    }

    public synchronized void recordReceipt(Partition partition, int site, int sequence, int nowMs) {
        Progress progress = getProgress(partition);
        SiteState state = progress.sites.get(site);
        int processedCount = progress.processedCount;
        addViolation(
                processedCount < progress.countBeforeRewind
                        ? ViolationKind.REWIND_LOST
                        : ViolationKind.CONSUMER_SKIPPED_RECORDS,
                (long) sequence - processedCount,
                nowMs,
                () -> describe(partition, site) + " received record " + sequence + " after only " + processedCount);
        if (!state.received) {
            addViolation(
                    ViolationKind.POSITION_REGRESSED,
                    (long) state.heldCount - sequence,
                    nowMs,
                    () -> describe(partition, site) + " started at record " + sequence + ", but had position "
                            + state.heldCount);
            addViolation(
                    ViolationKind.REPEATS_BEYOND_CHECKPOINT,
                    (long) state.dueCount - sequence,
                    nowMs,
                    () -> describe(partition, site) + " started at record " + sequence + ", expected at least "
                            + state.dueCount);
        }
        state.received = true;
        progress.processedCount = Math.max(processedCount, sequence + 1);
    }

    /** Records an acknowledged commit of the position after {@code recordCount} records. */
    public synchronized void recordCommit(Partition partition, int site, int recordCount, int nowMs) {
        Progress progress = getProgress(partition);
        progress.commits.add(new Commit(site, recordCount, nowMs));
        progress.sites.get(site).dueCount = recordCount;
        progress.sites.get(site).heldCount = recordCount;
    }

    /** Returns the lowest record count from which a consumer may start at {@code site}. */
    public synchronized int getDueCount(Partition partition, int site) {
        return getProgress(partition).sites.get(site).dueCount;
    }

    /** Records the result of an {@code OffsetFetch} that was sent after {@link #getDueCount} returned {@code dueCount}. */
    public synchronized void recordPosition(Partition partition, int site, int recordCount, int dueCount, int nowMs) {
        Progress progress = getProgress(partition);
        // A position above the processed records is one that a rewind will replace.
        progress.sites.get(site).heldCount = Math.min(recordCount, progress.processedCount);
        if (recordCount < dueCount) {
            addViolation(
                    ViolationKind.CHECKPOINT_TOO_OLD,
                    1,
                    nowMs,
                    () -> describe(partition, site) + " has position " + recordCount + ", expected at least "
                            + dueCount);
        }
    }

    /** Records a reset of the stopped group. A consumer may start at another site once {@link #isDue} holds there. */
    public synchronized void recordRewind(Partition partition, int site, int recordCount, int nowMs) {
        Progress progress = getProgress(partition);
        progress.countBeforeRewind = progress.processedCount;
        progress.processedCount = recordCount;
        progress.commits.clear();
        for (SiteState state : progress.sites) {
            state.dueCount = Math.min(state.dueCount, recordCount);
            state.heldCount = Math.min(state.heldCount, recordCount);
        }
        recordCommit(partition, site, recordCount, nowMs);
    }

    /** Returns whether all commits and arrivals until {@code eventMs} are due at {@code site}. */
    public synchronized boolean isDue(int site, int eventMs, int nowMs) {
        int limitMs = nowMs - MAX_CHECKPOINT_AGE_MS;
        return eventMs <= limitMs
                && IntStream.range(0, run.sites.size())
                        .allMatch(source -> getImportingSinceMs(source, site) <= limitMs);
    }

    /** Call this frequently, because a commit stays due when a later outage begins. */
    public synchronized void updateDueCounts(int site, int nowMs) {
        int limitMs = nowMs - MAX_CHECKPOINT_AGE_MS;
        for (Progress progress : partitions.values()) {
            SiteState state = progress.sites.get(site);
            int arrivedCount = (int) state.arrivalTimesMs
                    .intStream()
                    .filter(timeMs -> timeMs <= limitMs)
                    .count();
            for (Commit commit : progress.commits) {
                int recordCount = Math.min(commit.recordCount(), arrivedCount);
                if (recordCount > state.dueCount
                        && commit.timeMs() <= limitMs
                        && getImportingSinceMs(commit.site(), site) <= limitMs) {
                    state.dueCount = recordCount;
                }
            }
        }
    }

    /** Returns this group's first violation of each kind, which the run's examples may omit. */
    public synchronized Map<ViolationKind, String> getFirstViolations() {
        return Map.copyOf(firstViolations);
    }

    private void addViolation(ViolationKind kind, long recordCount, int nowMs, Supplier<String> description) {
        if (recordCount > 0) {
            firstViolations.computeIfAbsent(kind, unused -> description.get());
            run.violations.add(kind, recordCount, nowMs, description);
        }
    }

    private int getImportingSinceMs(int source, int site) {
        if (run.outages.getPathCutMs(source, site) != NEVER) {
            return NEVER;
        }
        return Math.max(
                inactiveSinceMs[site], Math.max(run.outages.getLastEndMs(source), run.outages.getLastEndMs(site)));
    }

    private Progress getProgress(Partition partition) {
        return partitions.computeIfAbsent(partition, unused -> new Progress(run.sites.size()));
    }

    private String describe(Partition partition, int site) {
        return "group " + groupId + " on " + getTopicPartition(partition, site) + " at " + run.sites.get(site);
    }
}
