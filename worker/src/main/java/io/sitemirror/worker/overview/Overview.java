package io.sitemirror.worker.overview;

import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.SiteStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * All sites, as one of them sees them.
 *
 * @param sites those that have answered, starting with the local one
 * @param silentSites those that have not, because they are unreachable from here or run release 023d4171
 * @param problems those of the local site
 */
public record Overview(
        List<SiteSummary> sites, List<String> silentSites, List<Outage> outages, List<Problem> problems) {
    /** The sites measure their lags at slightly different times, so a smaller difference means nothing. */
    private static final long TOLERANCE_MS = 2_000;

    /**
     * A site that at least one other cannot reach.
     *
     * @param dark whether several sites have answered, and none of them reaches it
     * @param unreachableFrom the sites that have no connection to it
     * @param reachedBy the sites that have one
     * @param bestTargets the survivors with the most of its records and then of its positions; none if that is unknown
     */
    public record Outage(
            String site,
            boolean dark,
            List<String> unreachableFrom,
            List<String> reachedBy,
            List<String> bestTargets) {}

    static Overview combineSummaries(List<SiteSummary> sites, List<String> silentSites, List<Problem> problems) {
        return new Overview(
                sites,
                silentSites,
                sites.stream()
                        .flatMap(summary -> summary.unreachableSites().stream())
                        .distinct()
                        .sorted()
                        .map(site -> describeOutage(site, sites))
                        .toList(),
                problems);
    }

    private static Outage describeOutage(String site, List<SiteSummary> sites) {
        List<SiteSummary> survivors =
                sites.stream().filter(summary -> !summary.site().equals(site)).toList();
        Map<Boolean, List<String>> names = survivors.stream()
                .collect(Collectors.partitioningBy(
                        summary -> summary.unreachableSites().contains(site),
                        Collectors.mapping(SiteSummary::site, Collectors.toList())));
        List<String> unreachableFrom = Objects.requireNonNull(names.get(true));
        // A site that reaches no other cannot tell their failure from that of its own link.
        boolean dark =
                unreachableFrom.size() == survivors.size() && survivors.size() == sites.size() && sites.size() > 1;
        List<SiteSummary> targets = selectLowest(
                selectLowest(survivors, summary -> summary.getLagMs(site)),
                summary -> summary.getCheckpointAgeMs(site));
        return new Outage(
                site,
                dark,
                unreachableFrom,
                Objects.requireNonNull(names.get(false)),
                targets.stream().map(SiteSummary::site).toList());
    }

    private static List<SiteSummary> selectLowest(List<SiteSummary> sites, ToLongFunction<SiteSummary> getAgeMs) {
        long lowestMs = sites.stream().mapToLong(getAgeMs).min().orElse(0);
        return sites.size() > 1
                        && sites.stream()
                                .anyMatch(summary -> getAgeMs.applyAsLong(summary) == SiteStatus.Flow.UNKNOWN_LAG_MS)
                ? List.of()
                : sites.stream()
                        .filter(summary -> getAgeMs.applyAsLong(summary) <= lowestMs + TOLERANCE_MS)
                        .toList();
    }
}
