package io.sitemirror.worker.feed;

import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Counts the open data-lane connections to each site, and remembers when a site's first opened or its last closed. */
final class SiteConnections {
    private static final long MAX_RECONNECTION_NANOS = Duration.ofSeconds(3).toNanos();

    private record Site(int connectionCount, long changeNanos) {}

    private final Map<String, Site> sites = new HashMap<>();
    private final Scheduler scheduler;
    private final Site neverConnected;
    private Runnable listener = () -> {};

    SiteConnections(Scheduler scheduler) {
        this.scheduler = scheduler;
        neverConnected = new Site(0, scheduler.getNanoTime());
    }

    void setListener(Runnable newListener) {
        listener = newListener;
    }

    /** Adds {@code delta}, which is 1 or -1, to the open connections to {@code name}. */
    void addConnections(String name, int delta) {
        Site site = getSite(name);
        int count = site.connectionCount() + delta;
        boolean changed = count == 0 || site.connectionCount() == 0;
        sites.put(name, new Site(count, changed ? scheduler.getNanoTime() : site.changeNanos()));
        if (changed) {
            scheduler.execute(listener);
        }
    }

    boolean isConnected(String name) {
        return getSite(name).connectionCount() > 0;
    }

    /** See {@link PeerFeed#isUnreachable}. */
    boolean isUnreachable(String name, String otherName) {
        long changeNanos =
                Math.max(getSite(name).changeNanos(), getSite(otherName).changeNanos());
        return !isConnected(name) && scheduler.getNanoTime() - changeNanos >= MAX_RECONNECTION_NANOS;
    }

    long getChangeNanos(String name) {
        return getSite(name).changeNanos();
    }

    private Site getSite(String name) {
        return sites.getOrDefault(name, neverConnected);
    }
}
