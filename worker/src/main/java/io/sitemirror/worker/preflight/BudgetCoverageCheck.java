package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the sites whose traffic with a budgeted site is outside every budget. It needs only the file. */
public final class BudgetCoverageCheck {
    private BudgetCoverageCheck() {}

    public static void run(MirrorConfig config, Findings findings) {
        Map<String, Set<String>> budgetedPeers = new HashMap<>();
        config.sites()
                .keySet()
                .forEach(site -> budgetedPeers.put(
                        site,
                        config.links().values().stream()
                                .flatMap(link -> link.getRemoteSites(site).stream())
                                .collect(Collectors.toSet())));
        config.links().values().stream().map(LinkConfig::site).distinct().forEach(owner -> {
            for (String site : config.getOtherSites(owner)) {
                Set<String> peers = budgetedPeers.getOrDefault(site, Set.of());
                if (!peers.contains(owner)) {
                    // Two sites that each have a budget towards a third one can be neighbours on a fast network.
                    boolean sharesBudgetedPeer =
                            !Collections.disjoint(peers, budgetedPeers.getOrDefault(owner, Set.of()));
                    findings.addResult(
                            sharesBudgetedPeer ? Findings.Severity.WARNING : Findings.Severity.FAILURE,
                            "links",
                            "The traffic between " + site + " and " + owner + " is outside every budget, although "
                                    + owner + " has one.",
                            "Add " + site
                                    + " to the peers of that link. If they use another path, give it a link of its own.");
                }
            }
        });
    }
}
