package io.sitemirror.worker.position;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one group has processed and committed in one origin partition, and the bounds that follow for each site's
 * position. Positions are the record indexes of {@link NumberedLog}. Nothing here comes from a worker.
 *
 * <p>A commit is <em>due</em> at a site once P5 requires the site to reflect it. The furthest due commit is a lower
 * bound, except that a rewind which that commit may not have known of can lower it. A due rewind is an upper bound.
 */
final class PartitionHistory {
    /**
     * A commit, with the indexes of the rewinds that were due at its site.
     *
     * @param position {@code committedPosition}, or the first record before it that a raised start has passed
     */
    private record Commit(long timeNanos, int position, int committedPosition, BitSet knownRewinds) {}

    /** A rewind, or an event that the merge rule cannot distinguish from one. */
    private static final class Rewind {
        /** The records that need no further processing; null if the application intended no rewind. */
        @Nullable
        BitSet completedRecords;

        /** The lowest commit at any site since this rewind. */
        int minPosition = Integer.MAX_VALUE;
    }

    private static final class SiteHistory {
        final List<Commit> commits = new ArrayList<>();
        final Map<String, Integer> dueCommitCounts = new HashMap<>();

        /** The furthest due commit, by the rewinds that it knew of. */
        final Map<BitSet, Integer> maxDuePositions = new HashMap<>();

        /** The same, for {@link Commit#committedPosition}. */
        final Map<BitSet, Integer> maxDueCommittedPositions = new HashMap<>();

        final BitSet dueRewinds = new BitSet();

        void addDueCommit(Commit commit) {
            maxDuePositions.merge(commit.knownRewinds(), commit.position(), Math::max);
            maxDueCommittedPositions.merge(commit.knownRewinds(), commit.committedPosition(), Math::max);
            dueRewinds.or(commit.knownRewinds());
        }
    }

    private final List<Rewind> rewinds = new ArrayList<>();
    private final Map<String, SiteHistory> sites = new HashMap<>();

    /** By site, the records that a raised start has passed. */
    private final Map<String, BitSet> passedRecords = new HashMap<>();

    private int processedEnd;
    private int maxCommit;
    private boolean lowered;
    private String lastCommitSite = "";
    private long lastVersionChangeNanos;
    private int minStart = Integer.MAX_VALUE;

    /** Returns the first record that the group has never processed. */
    int getProcessedEnd() {
        return processedEnd;
    }

    /** Returns the time of the last commit that was the first, a rewind, or at another site than the one before. */
    long getLastVersionChangeNanos() {
        return lastVersionChangeNanos;
    }

    /** Returns whether only a commit that resembles a rewind can have lowered the position. */
    boolean hasOnlyAdvances() {
        return !lowered;
    }

    int getMaxCommit() {
        return maxCommit;
    }

    /** Records that the group reads at a site where retention has deleted the records before {@code position}. */
    void addRaisedStart(int position) {
        lowered |= position > 0;
        maxCommit = Math.max(maxCommit, position);
        completeRecords(0, position);
    }

    /** Records that a consumer starts at {@code position}, which is the log start at {@code site}. */
    void addStartAtLogStart(String site, int position) {
        passedRecords
                .computeIfAbsent(site, unused -> new BitSet())
                .set(Math.min(getLowerBound(site), position), position);
    }

    /** Records that a consumer starts in a log that begins at {@code startIndex}, and so cannot read passed records before it. */
    void inheritPassedRecords(String site, int startIndex) {
        BitSet inherited = new BitSet();
        passedRecords.values().forEach(records -> inherited.or(records.get(0, startIndex)));
        passedRecords.computeIfAbsent(site, unused -> new BitSet()).or(inherited);
    }

    void addStart(int position) {
        minStart = Math.min(minStart, position);
    }

    /** Returns the number of records that are older than the group, which none of its consumers has received. */
    int getMinStart() {
        return minStart == Integer.MAX_VALUE ? 0 : minStart;
    }

    /** Records that the records from {@code start} up to {@code end} were processed, or that no promise covers them. */
    void completeRecords(int start, int end) {
        processedEnd = Math.max(processedEnd, end);
        for (Rewind rewind : rewinds) {
            if (rewind.completedRecords != null && start < end) {
                rewind.completedRecords.set(start, end);
            }
        }
    }

    /** Records that the next commit at {@code site} requires the records from {@code position} on to be processed. */
    void addRewind(String site, int position) {
        lowered = true;
        BitSet completedRecords = new BitSet();
        completedRecords.set(0, position);
        addPossibleRewind(site);
        rewinds.get(rewinds.size() - 1).completedRecords = completedRecords;
    }

    /** Records that the next commit at {@code site} may be taken for a rewind. */
    void addPossibleRewind(String site) {
        getSite(site).dueRewinds.set(rewinds.size());
        rewinds.add(new Rewind());
        lastCommitSite = "";
    }

    void addCommit(String site, int position, long timeNanos) {
        maxCommit = Math.max(maxCommit, position);
        addStart(position);
        if (!site.equals(lastCommitSite)) {
            lastCommitSite = site;
            lastVersionChangeNanos = timeNanos;
        }
        SiteHistory history = getSite(site);
        // P4 keeps the other sites before a record that the group has passed without processing it.
        int firstPassed =
                passedRecords.containsKey(site) ? passedRecords.get(site).nextSetBit(getLowerBound(site)) : -1;
        int duePosition = firstPassed < 0 ? position : Math.min(position, firstPassed);
        rewinds.forEach(rewind -> rewind.minPosition = Math.min(rewind.minPosition, duePosition));
        Commit commit = new Commit(timeNanos, duePosition, position, (BitSet) history.dueRewinds.clone());
        history.commits.add(commit);
        history.addDueCommit(commit);
    }

    /** Makes the commits of {@code source} up to {@code timeNanos} due at {@code target}. */
    void markCommitsDue(String source, String target, long timeNanos) {
        List<Commit> commits = getSite(source).commits;
        SiteHistory history = getSite(target);
        int count = history.dueCommitCounts.getOrDefault(source, 0);
        while (count < commits.size() && commits.get(count).timeNanos() <= timeNanos) {
            history.addDueCommit(commits.get(count++));
        }
        history.dueCommitCounts.put(source, count);
    }

    boolean hasCommitAt(String site) {
        return !getSite(site).commits.isEmpty();
    }

    boolean hasCommitOutside(String site) {
        return sites.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().equals(site)
                        && !entry.getValue().commits.isEmpty());
    }

    /** Records that the commits of {@code site} after {@code timeNanos} may never become checkpoints. */
    void discardCommitsAfter(String site, long timeNanos) {
        lowered = true;
        SiteHistory history = getSite(site);
        BitSet retainedRewinds = new BitSet();
        history.maxDuePositions.clear();
        history.maxDueCommittedPositions.clear();
        history.dueCommitCounts.clear();
        history.commits.replaceAll(
                commit -> commit.timeNanos() > timeNanos ? new Commit(commit.timeNanos(), 0, 0, new BitSet()) : commit);
        for (Commit commit : history.commits) {
            history.addDueCommit(commit);
            retainedRewinds.or(commit.knownRewinds());
        }
        history.dueRewinds.and(retainedRewinds);
    }

    int getLowerBound(String site) {
        return computeLowerBound(getSite(site).maxDuePositions);
    }

    /** Passed records lower the bound of {@code site} only if its log, which starts at {@code startIndex}, has one. */
    int getLowerBoundInLog(String site, int startIndex) {
        return passedRecords.values().stream().anyMatch(records -> records.nextSetBit(startIndex) >= 0)
                ? getLowerBound(site)
                : getCommittedLowerBound(site);
    }

    /** Returns the lower bound that passed records do not lower. */
    int getCommittedLowerBound(String site) {
        return computeLowerBound(getSite(site).maxDueCommittedPositions);
    }

    private int computeLowerBound(Map<BitSet, Integer> positionsByRewinds) {
        int bound = 0;
        for (Map.Entry<BitSet, Integer> entry : positionsByRewinds.entrySet()) {
            bound = Math.max(bound, applyUnknownRewinds(entry.getValue(), entry.getKey()));
        }
        return bound;
    }

    /** Returns the lower bound of a site that reflects the commits of {@code source} up to {@code timeNanos}. */
    int getLowerBound(String source, long timeNanos) {
        List<Commit> commits = getSite(source).commits;
        for (int index = commits.size() - 1; index >= 0; index--) {
            Commit commit = commits.get(index);
            if (commit.timeNanos() <= timeNanos) {
                return applyUnknownRewinds(commit.position(), commit.knownRewinds());
            }
        }
        return 0;
    }

    /** Returns the first record that a rewind which is due at {@code site} still requires, or the maximum integer. */
    int getUpperBound(String site) {
        int bound = Integer.MAX_VALUE;
        for (int index = 0; index < rewinds.size(); index++) {
            BitSet completedRecords = rewinds.get(index).completedRecords;
            if (completedRecords != null && getSite(site).dueRewinds.get(index)) {
                bound = Math.min(bound, completedRecords.nextClearBit(0));
            }
        }
        return bound;
    }

    /** Records that no rewind so far needs to take effect. */
    void discardUpperBounds() {
        rewinds.forEach(rewind -> rewind.completedRecords = null);
    }

    /** Discards both bounds, as a reported conflict does. They return as the sites' later commits become due. */
    void discardBounds(long timeNanos) {
        lowered = true;
        rewinds.clear();
        sites.clear();
        for (String site : AbstractMesh.SITE_NAMES) {
            addPossibleRewind(site);
            addCommit(site, 0, timeNanos);
        }
    }

    private int applyUnknownRewinds(int position, BitSet knownRewinds) {
        int firstUnknown = knownRewinds.nextClearBit(0);
        return firstUnknown < rewinds.size() ? Math.min(position, rewinds.get(firstUnknown).minPosition) : position;
    }

    private SiteHistory getSite(String site) {
        return sites.computeIfAbsent(site, unused -> new SiteHistory());
    }
}
