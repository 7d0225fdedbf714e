package io.sitemirror.worker.config;

import java.util.List;

/** A budget per direction, owned by {@code site} and shared by all traffic between it and its {@code peers}. */
public record LinkConfig(
        @Setting(
                description = "The site at one end. Its workers enforce the budget in both directions.",
                siteReference = true)
        String site,

        @Setting(description = "The sites at the other end.", siteReference = true)
        List<String> peers,

        @Setting(description = "Limit per direction for all peers together, in bytes on the wire. At least 1Mbit.")
        BitRate budget) {
    private static final BitRate MIN_BUDGET = new BitRate(1_000_000);

    public LinkConfig {
        if (peers.isEmpty() || peers.contains(site)) {
            throw new IllegalArgumentException(
                    "'peers' must list at least one site and not '" + site + "' itself, found " + peers);
        }
        if (budget.bitsPerSecond() < MIN_BUDGET.bitsPerSecond()) {
            throw new IllegalArgumentException("'budget' must be at least " + MIN_BUDGET + ", found " + budget);
        }
    }

    /** Returns the sites that {@code localSite} reaches over this link; none if it is at neither end. */
    public List<String> getRemoteSites(String localSite) {
        if (site.equals(localSite)) {
            return peers;
        }
        return peers.contains(localSite) ? List.of(site) : List.of();
    }
}
