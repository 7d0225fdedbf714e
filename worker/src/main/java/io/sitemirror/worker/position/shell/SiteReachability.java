package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.runtime.Scheduler;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Which other sites a shard and its peers receive checkpoints from. A late translation at this site is no outage. */
final class SiteReachability {
    /** A site is unreachable if its last complete update is older. */
    static final long OUTAGE_TIMEOUT_MS = 6_000;

    private static final long PEER_REPORT_TIMEOUT_MS = 1_000;

    /** Another site has reported at {@code reportMs} that it has imported nothing from some site since {@code startMs}. */
    record PeerOutage(long startMs, long reportMs) {}

    private final Map<String, Long> outageStartsMs = new TreeMap<>();
    private final Map<String, PeerOutage> peerOutages = new TreeMap<>();
    private final ShardEngine.Context context;
    private final Scheduler clock;
    private boolean importCompleted;

    SiteReachability(ShardEngine.Context context) {
        this.context = context;
        clock = context.session().getContext().scheduler();
    }

    /** Returns whether the set of unreachable sites has changed. */
    boolean updateSites(MirrorScope scope) {
        long nowMs = clock.getCurrentTimeMillis();
        peerOutages.values().removeIf(outage -> Math.abs(nowMs - outage.reportMs()) > PEER_REPORT_TIMEOUT_MS);
        boolean changed = outageStartsMs.keySet().retainAll(scope.configuredSites());
        for (String site : scope.configuredSites()) {
            long receivedNanos =
                    Objects.requireNonNullElse(context.importProgress().getReceivedNanos(site), context.startNanos());
            long ageMs = TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime() - receivedNanos);
            boolean unreachable = ageMs > OUTAGE_TIMEOUT_MS && !site.equals(scope.site());
            changed |= unreachable != outageStartsMs.containsKey(site);
            if (unreachable) {
                outageStartsMs.putIfAbsent(site, nowMs - ageMs);
            } else {
                outageStartsMs.remove(site);
            }
        }
        return changed;
    }

    /** Returns true once, when the whole state of every other site has arrived. */
    boolean takeImportCompleted(MirrorScope scope) {
        if (importCompleted) {
            return false;
        }
        importCompleted = scope.configuredSites().stream()
                .allMatch(site ->
                        site.equals(scope.site()) || context.importProgress().getReceivedNanos(site) != null);
        return importCompleted;
    }

    /** Records the age of the oldest complete import at {@code site}, which is the maximum if that site lacks one. */
    void recordPeerAge(String site, long ageMs) {
        if (ageMs > OUTAGE_TIMEOUT_MS) {
            long nowMs = clock.getCurrentTimeMillis();
            PeerOutage previous = peerOutages.getOrDefault(site, new PeerOutage(nowMs, nowMs));
            peerOutages.put(site, new PeerOutage(ageMs == Long.MAX_VALUE ? previous.startMs() : nowMs - ageMs, nowMs));
        }
    }

    /** See {@link LogView#isFirstImportExpected}. */
    boolean isFirstImportExpected() {
        return !importCompleted && outageStartsMs.isEmpty();
    }

    boolean hasOutage() {
        return !outageStartsMs.isEmpty() || !peerOutages.isEmpty();
    }

    Map<String, Long> getOutageStartsMs() {
        return outageStartsMs;
    }

    Map<String, PeerOutage> getPeerOutages() {
        return peerOutages;
    }
}
