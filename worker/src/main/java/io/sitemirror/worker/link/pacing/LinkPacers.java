package io.sitemirror.worker.link.pacing;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One worker's pacers, by link. The transport sends through them, and the budget gives them leases. */
public final class LinkPacers {
    /** The smallest site size that a worker assumes while it is not a member of its site's group. */
    private static final int ASSUMED_WORKER_COUNT = 4;

    private final Map<String, Pacer> pacersByLink = new HashMap<>();
    private final Map<String, Pacer> pacersByPeerSite = new HashMap<>();
    private final String site;
    private final Scheduler scheduler;
    private Map<String, LinkConfig> links = Map.of();
    private int seedCount;
    private int workerCount;
    private boolean member;

    public LinkPacers(String site, Scheduler scheduler) {
        this.site = site;
        this.scheduler = scheduler;
    }

    /** Returns the thread that owns this object and its pacers. This method is thread-safe. */
    public Scheduler getScheduler() {
        return scheduler;
    }

    public void applyConfig(MirrorConfig config) {
        links = config.links();
        seedCount = config.getSite(site).workers().size();
        updatePacers();
    }

    /** Members, starting workers and paused ones know different worker counts, but the same number of seed addresses. */
    private int getReserveDivisor() {
        int siteSize = Math.max(seedCount, workerCount);
        // The members take all reserves. The others share the margin, which is half as large.
        return member ? siteSize : 2 * Math.max(siteSize, ASSUMED_WORKER_COUNT);
    }

    private void updatePacers() {
        pacersByLink.keySet().retainAll(links.keySet());
        pacersByPeerSite.clear();
        links.forEach((name, link) -> {
            Pacer pacer = getPacer(name);
            pacer.setReserve(BudgetSplit.getWorkerReserve(link, site, getReserveDivisor()));
            if (link.site().equals(site)) {
                link.peers().forEach(peer -> pacersByPeerSite.put(peer, pacer));
            } else if (link.peers().contains(site)) {
                pacersByPeerSite.put(link.site(), pacer);
            }
        });
    }

    /** Sets the number of workers that share this site's reserves. */
    public void setWorkerCount(int newWorkerCount) {
        workerCount = newWorkerCount;
        member = true;
        updatePacers();
    }

    /** Lowers the reserve to that of a starting worker, because the members divide the reserves among themselves. */
    public void onEviction() {
        member = false;
        updatePacers();
    }

    public Pacer getPacer(String linkName) {
        return pacersByLink.computeIfAbsent(linkName, name -> new Pacer(scheduler));
    }

    /** Returns the pacer for traffic to {@code peerSite}, or null if no link limits that traffic. */
    public @Nullable Pacer findPacer(String peerSite) {
        return pacersByPeerSite.get(peerSite);
    }
}
