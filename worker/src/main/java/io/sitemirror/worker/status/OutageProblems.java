package io.sitemirror.worker.status;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.lang3.StringUtils;

/** Replaces the problems that follow from an unreachable site by one. */
final class OutageProblems {
    private static final String SITE_UNREACHABLE = "site_unreachable";

    private final Map<String, Problem> outagesBySite = new TreeMap<>();
    private final Set<String> unreachableSites = new HashSet<>();
    private final List<SiteAggregator.LinkBudget> links;

    OutageProblems(List<SiteStatus.Peer> peers, List<SiteAggregator.LinkBudget> links, List<WorkerReport> reports) {
        this.links = links;
        peers.stream().filter(peer -> peer.connectionCount() == 0).forEach(peer -> unreachableSites.add(peer.site()));
        List<Problem> problems =
                reports.stream().flatMap(report -> report.problems().stream()).toList();
        problems.stream()
                .filter(problem -> problem.kind().equals(SITE_UNREACHABLE))
                .forEach(problem -> outagesBySite.putIfAbsent(problem.subject(), problem));
        unreachableSites.addAll(outagesBySite.keySet());
        // Other problems can precede the report of the site itself.
        problems.stream()
                .flatMap(problem -> listCausingSites(problem).stream())
                .forEach(site -> outagesBySite.putIfAbsent(
                        site,
                        new Problem(
                                SITE_UNREACHABLE,
                                site,
                                "No worker is connected to the site.",
                                "Check the link, and the site's workers and brokers. Mirroring resumes by itself.")));
    }

    List<Problem> listOutages() {
        return List.copyOf(outagesBySite.values());
    }

    /** Returns whether {@link #listOutages} covers {@code problem}. */
    boolean coversProblem(Problem problem) {
        return !listCausingSites(problem).isEmpty();
    }

    private List<String> listCausingSites(Problem problem) {
        List<String> sites = switch (problem.kind()) {
            case SITE_UNREACHABLE, "copy_lagging", "checkpoints_stale" -> List.of(problem.subject());
            case "origin_worker_unreachable" -> List.of(StringUtils.substringBefore(problem.subject(), " "));
            case "budget_lease_missing" ->
                links.stream()
                        .filter(link -> link.name().equals(problem.subject()))
                        .flatMap(link -> link.remoteSites().stream())
                        .toList();
            default -> List.of();
        };
        return unreachableSites.containsAll(sites) ? sites : List.of();
    }
}
