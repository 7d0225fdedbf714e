package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.query.MoveSites;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.HashMap;
import java.util.List;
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

    /** Exceeds the jitter of a time that stands still. */
    private static final long MIN_ADVANCE_MS = 500;

    /** In the rest of a longer interval between two updates, this worker was paused and could receive nothing. */
    private static final long MAX_OBSERVED_INTERVAL_MS = 1_000;

    /** How far the imports from one site have come, and when they last showed that they continue. */
    private static final class ImportActivity {
        long completeUntilMs = Long.MIN_VALUE;
        long activeMs = Long.MIN_VALUE;
        long checkMs;
        boolean rowsArrived;

        /** For how long the imports have stood still while this shard was running. */
        long observedSilenceMs;

        /** Returns whether the imports, which are complete until {@code untilMs}, have stood still for the timeout. */
        boolean isStalled(long untilMs, long nowMs) {
            boolean advanced = untilMs > completeUntilMs + MIN_ADVANCE_MS;
            if (advanced || rowsArrived) {
                activeMs = completeUntilMs == Long.MIN_VALUE ? untilMs : nowMs;
                observedSilenceMs = 0;
            } else {
                observedSilenceMs += Math.min(nowMs - checkMs, MAX_OBSERVED_INTERVAL_MS);
            }
            checkMs = nowMs;
            completeUntilMs = advanced ? untilMs : completeUntilMs;
            rowsArrived = false;
            return nowMs - activeMs > OUTAGE_TIMEOUT_MS;
        }
    }

    private final Map<String, ImportActivity> activities = new HashMap<>();
    private final Map<String, ImportActivity> peerActivities = new HashMap<>();

    /** The part of {@link #outageStartsMs} whose imports are not merely late. */
    private final Map<String, Long> stallStartsMs = new TreeMap<>();

    private final Map<String, Long> outageStartsMs = new TreeMap<>();
    private final Map<String, PeerOutage> peerOutages = new TreeMap<>();
    /** By site, when the imports of any shard of this worker last continued. One slow broker there is no outage. */
    private final Map<String, Long> workerActiveMs;

    private final ShardEngine.Context context;
    private final Scheduler clock;
    private boolean importCompleted;

    SiteReachability(ShardEngine.Context context, Map<String, Long> workerActiveMs) {
        this.workerActiveMs = workerActiveMs;
        this.context = context;
        clock = context.session().getContext().scheduler();
    }

    void updateSites(MirrorScope scope) {
        long nowMs = clock.getCurrentTimeMillis();
        peerOutages.values().removeIf(outage -> Math.abs(nowMs - outage.reportMs()) > PEER_REPORT_TIMEOUT_MS);
        outageStartsMs.keySet().retainAll(scope.configuredSites());
        stallStartsMs.keySet().retainAll(scope.configuredSites());
        for (String site : scope.configuredSites()) {
            Long receivedNanos = context.importProgress().getReceivedNanos(site);
            long ageMs = TimeUnit.NANOSECONDS.toMillis(
                    clock.getNanoTime() - Objects.requireNonNullElse(receivedNanos, context.startNanos()));
            boolean unreachable = ageMs > OUTAGE_TIMEOUT_MS && !site.equals(scope.site());
            long timeMs = getMonotonicTimeMs();
            ImportActivity activity = getActivity(activities, site);
            boolean stalled = activity.isStalled(timeMs - ageMs, timeMs)
                    && unreachable
                    && timeMs - workerActiveMs.getOrDefault(site, activity.activeMs) > OUTAGE_TIMEOUT_MS;
            if (receivedNanos != null) {
                workerActiveMs.merge(site, activity.activeMs, Math::max);
            }
            updateStart(outageStartsMs, site, unreachable, nowMs - ageMs);
            updateStart(stallStartsMs, site, stalled, nowMs - ageMs);
        }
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

    /**
     * Records the age of the oldest complete import at {@code site}, which is the maximum if that site lacks one. Unless it is
     * {@code cutOff} from a third site, that import is only late.
     */
    void recordPeerAge(String site, long ageMs, boolean cutOff) {
        boolean stalled = ageMs == Long.MAX_VALUE
                || getActivity(peerActivities, site).isStalled(getMonotonicTimeMs() - ageMs, getMonotonicTimeMs());
        if (cutOff && stalled && ageMs > OUTAGE_TIMEOUT_MS) {
            long nowMs = clock.getCurrentTimeMillis();
            PeerOutage previous = peerOutages.getOrDefault(site, new PeerOutage(nowMs, nowMs));
            peerOutages.put(site, new PeerOutage(ageMs == Long.MAX_VALUE ? previous.startMs() : nowMs - ageMs, nowMs));
        }
    }

    /** Records that a checkpoint has arrived from {@code sender}. */
    void recordImport(String sender) {
        getActivity(activities, sender).rowsArrived = true;
    }

    /** Returns the time of the last complete import from each site from which nothing new arrives. */
    Map<String, Long> getStallStartsMs() {
        return stallStartsMs;
    }

    /** Returns the other sites whose silence this shard has not observed for long enough to call them dark. */
    List<String> listLiveSources(MirrorScope scope) {
        return scope.config().getOtherSites(scope.site()).stream()
                .filter(site -> getActivity(activities, site).observedSilenceMs <= MoveSites.MIN_DARK_SOURCE_AGE_MS)
                .toList();
    }

    boolean isImportCompleted() {
        return importCompleted;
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

    private long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getNanoTime());
    }

    private static ImportActivity getActivity(Map<String, ImportActivity> bySite, String site) {
        return bySite.computeIfAbsent(site, unused -> new ImportActivity());
    }

    private static void updateStart(Map<String, Long> startsMs, String site, boolean present, long startMs) {
        if (present) {
            startsMs.putIfAbsent(site, startMs);
        } else {
            startsMs.remove(site);
        }
    }
}
