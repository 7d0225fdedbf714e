package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GroupHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Collectors;

/** Fetches the offsets of other sites' groups as an arriving consumer does, for which an open transaction is an error. */
public final class StableOffsetProbe implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(150);

    private final LoadContext context;
    private final int site;
    private final SiteClients clients;
    private final Map<GroupHistory, Integer> unavailableSinceMs = new ConcurrentHashMap<>();
    private final LongAccumulator maxUnavailableMs = new LongAccumulator(Math::max, 0);
    private int pendingRequestCount;
    private volatile boolean closed;

    StableOffsetProbe(LoadContext context, int site, SiteClients clients) {
        this.context = context;
        this.site = site;
        this.clients = clients;
    }

    /** Returns whether the last fetch of every group succeeded. */
    public boolean areAllAvailable() {
        return unavailableSinceMs.isEmpty();
    }

    /** Returns the longest time from a group's first failed fetch to its next successful one, or to its latest failed one. */
    public long getMaxUnavailableMs() {
        return maxUnavailableMs.get();
    }

    @Override
    public void close() {
        closed = true;
    }

    void fetchAllGroups() {
        context.checker.getGroups().stream()
                .filter(group -> group.getSite() != site)
                .collect(Collectors.groupingBy(clients.groupOffsets()::findCoordinator))
                .values()
                .forEach(groups -> GroupOffsetClient.splitIntoRequests(groups).forEach(this::fetchGroups));
    }

    private void fetchGroups(List<GroupHistory> groups) {
        pendingRequestCount++;
        clients.groupOffsets().fetchOffsets(groups, true, offsets -> {
            int nowMs = context.clock.getTimeMs();
            for (GroupHistory group : groups) {
                Integer sinceMs = offsets.containsKey(group)
                        ? unavailableSinceMs.remove(group)
                        : unavailableSinceMs.putIfAbsent(group, nowMs);
                if (sinceMs != null) {
                    maxUnavailableMs.accumulate((long) nowMs - sinceMs);
                }
            }
            if (--pendingRequestCount == 0 && !closed) {
                clients.eventLoop().schedule(INTERVAL, this::fetchAllGroups);
            }
        });
    }
}
