package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.SurvivorCheck;
import java.time.Duration;
import java.util.Locale;

/**
 * The copying between two targets of an origin that one of them cannot reach. The times run from the start of the check.
 *
 * @param recordCount the records that only one target held
 * @param startMs when the first of them arrived, or -1
 */
public record SurvivorFill(long recordCount, int startMs, int endMs) {
    /** Covers the failure of a worker, and the limit of 10 s for the start. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Lets {@code laggingSite} fall behind for {@code lag}, kills {@code origin}, and reconnects the two survivors. */
    public static SurvivorFill loseSite(Experiment experiment, String origin, String laggingSite, Duration lag)
            throws InterruptedException {
        return loseSite(experiment, origin, laggingSite, lag, () -> {});
    }

    /** Like the other {@code loseSite}, and runs {@code onOriginDark} once the origin is killed. */
    public static SurvivorFill loseSite(
            Experiment experiment, String origin, String laggingSite, Duration lag, Runnable onOriginDark)
            throws InterruptedException {
        SiteFaults faults = new SiteFaults(experiment);
        faults.cutSite(laggingSite);
        experiment.runFor(lag);
        faults.stopSite(origin);
        onOriginDark.run();
        faults.healSite(laggingSite);
        return waitForRecords(experiment, origin);
    }

    /** Checks that each record of {@code origin} that one target now holds reaches the other. */
    public static SurvivorFill waitForRecords(Experiment experiment, String origin) throws InterruptedException {
        HistoryChecker checker = experiment.getChecker();
        SurvivorCheck check = checker.startSurvivorCheck(checker.getSites().indexOf(origin));
        int checkStartMs = experiment.getTimeMs();
        long recordCount = check.countMissingRecords();
        long missingCount = recordCount;
        int progressMs = checkStartMs;
        int startMs = -1;
        while (missingCount > 0 && experiment.getTimeMs() - progressMs < PROGRESS_TIMEOUT.toMillis()) {
            experiment.runFor(POLL_INTERVAL);
            long previousCount = missingCount;
            missingCount = check.countMissingRecords();
            if (missingCount < previousCount) {
                progressMs = experiment.getTimeMs();
                startMs = startMs < 0 ? progressMs - checkStartMs : startMs;
            }
        }
        check.finish(experiment.getTimeMs());
        return new SurvivorFill(recordCount, startMs, experiment.getTimeMs() - checkStartMs);
    }

    public String describe() {
        return String.format(
                Locale.ROOT,
                "%,d records were only in one copy; the check ended after %.1f s",
                recordCount,
                endMs / 1e3);
    }

    public void addTo(Report report) {
        report.put("survivor_fill_record_count", (double) recordCount);
        report.put("survivor_fill_start_s", startMs < 0 ? Double.NaN : startMs / 1e3);
        report.put("survivor_fill_s", endMs / 1e3);
    }
}
