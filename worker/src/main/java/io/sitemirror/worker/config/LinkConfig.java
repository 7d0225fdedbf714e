package io.sitemirror.worker.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A budget per direction, owned by {@code site} and shared by all traffic between it and its {@code peers}. */
public record LinkConfig(
        @Setting(
                description = "The site at one end. Its workers enforce the budget in both directions.",
                siteReference = true)
        String site,

        @Setting(description = "The sites at the other end.", siteReference = true)
        List<String> peers,

        @Setting(description = "Limit per direction for all peers together, in bytes on the wire. At least 1Mbit.")
        BitRate budget,

        // Halves the outbound bytes of a link with two peers, but adds the relay's append and its failures to the other
        // peer's lag. Set it where outbound traffic is the limit or is billed. See journal/link-relay.md.
        @Setting(
                description =
                        "One of `peers`. The other peers copy the records of `site` from it, so that they cross the link once.",
                siteReference = true,
                defaultValue = "null")
        @Nullable
        String relay) {
    private static final BitRate MIN_BUDGET = new BitRate(1_000_000);

    public LinkConfig {
        if (peers.isEmpty() || peers.contains(site)) {
            throw new IllegalArgumentException(
                    "'peers' must list at least one site and not '" + site + "' itself, found " + peers);
        }
        if (relay != null && !peers.contains(relay)) {
            throw new IllegalArgumentException("'relay' must be one of the peers " + peers + ", found '" + relay + "'");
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
