package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.MoveStatistics;
import io.sitemirror.testbed.checker.PartitionHistory;
import java.time.Duration;
import java.util.List;

/** A group without a consumer of its own, which commits the positions that its site's shared reader has reached. */
final class LightweightGroup implements MovableGroup {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final GroupHistory history;
    private final int homeSite;
    private final int lagMs;
    private long[] offsets;
    private boolean commitInFlight;
    private boolean moving;

    /** Creates a group that processes each record {@code lagMs} after its arrival. */
    LightweightGroup(LoadContext context, List<SiteClients> sites, GroupHistory history, int lagMs) {
        this.context = context;
        this.sites = sites;
        this.history = history;
        this.lagMs = lagMs;
        homeSite = history.getSite();
        offsets = new long[history.getPartitions().size()];
    }

    @Override
    public int getHomeSite() {
        return homeSite;
    }

    @Override
    public synchronized void moveTo(int site, MoveStatistics move) {
        moving = true;
        sites.get(site).eventLoop().execute(() -> resumeAt(site, move));
    }

    /** Commits if the group consumes at {@code site}, on whose event loop this must run. */
    synchronized void commitAt(int site) {
        if (moving || history.getSite() != site) {
            return;
        }
        context.scheduledCommits.increment();
        if (commitInFlight) {
            return;
        }
        int delayMs = context.processingDelaysRemoved ? 0 : lagMs + context.processingDelayMs;
        int processedUntilMs = context.clock.getTimeMs() - delayMs;
        int[] recordCounts = new int[offsets.length];
        for (int index = 0; index < offsets.length; index++) {
            PartitionHistory partition = history.getPartitions().get(index);
            offsets[index] = Math.max(offsets[index], partition.getEndOffsetAt(site, processedUntilMs));
            // A position beyond the reader is the unchanged one from which the group resumed.
            recordCounts[index] = offsets[index] > partition.getReadOffset(site)
                    ? GroupHistory.ABSENT
                    : partition.getRecordCountAt(site, offsets[index]);
        }
        context.changedPositions.add(history.recordCommit(recordCounts));
        commitInFlight = true;
        sites.get(site)
                .groupOffsets()
                .commitOffsets(history, offsets, saved -> completeCommit(site, recordCounts, saved));
    }

    private synchronized void completeCommit(int site, int[] recordCounts, boolean saved) {
        commitInFlight = false;
        if (saved) {
            context.savedCommits.increment();
            history.recordAcknowledgement(site, recordCounts, context.clock.getTimeMs());
        }
    }

    private void resumeAt(int site, MoveStatistics move) {
        SiteClients clients = sites.get(site);
        clients.groupOffsets().fetchOffsets(List.of(history), true, result -> {
            long[] fetchedOffsets = result.get(history);
            if (fetchedOffsets == null) {
                clients.eventLoop().schedule(RETRY_BACKOFF, () -> resumeAt(site, move));
            } else {
                completeMove(site, fetchedOffsets, move);
            }
        });
    }

    private synchronized void completeMove(int site, long[] fetchedOffsets, MoveStatistics move) {
        history.recordMove(site, fetchedOffsets, move, context.clock.getTimeMs());
        offsets = fetchedOffsets;
        moving = false;
    }
}
