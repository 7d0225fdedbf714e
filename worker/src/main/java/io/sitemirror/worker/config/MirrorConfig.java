package io.sitemirror.worker.config;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The configuration file, which is identical at every site. */
public record MirrorConfig(
        @Setting(
                description =
                        "The sites by name, from 2 to 32. The name is the prefix of the site's topics at other sites.")
        Map<String, SiteConfig> sites,

        @Setting(
                description =
                        "Former sites that will [never return](operations.md#replace-a-lost-site). The remaining and new sites copy their topics from each other.",
                defaultValue = "[]")
        List<String> lostSites,

        @Setting(
                description = "Bandwidth budgets by name. Traffic between sites without a link is not limited.",
                defaultValue = "{}")
        Map<String, LinkConfig> links,

        @Setting(description = "Mutual TLS between workers: `ca`, `certificate` and `key`, or `enabled: false`.")
        TlsConfig tls,

        @Setting(
                description =
                        "The directions in which topics are copied, enforced at the origin. Without it, every site copies to every other.",
                defaultValue = "null")
        @Nullable
        List<FlowConfig> flows,

        @Setting(description = "Which topics are mirrored.", defaultValue = "{}")
        TopicsConfig topics,

        @Setting(description = "Which groups' positions are mirrored.", defaultValue = "{}")
        GroupsConfig groups,

        @Setting(description = "Settings of the copies.", defaultValue = "{}")
        ReplicationConfig replication,

        @Setting(description = "[Migration from MirrorMaker 2](migration.md).", defaultValue = "{}")
        MigrationConfig migration,

        @Setting(description = "The routes of [gateways](gateway.md) by name.", defaultValue = "{}")
        Map<String, RouteConfig> routes,

        @Setting(
                description = "The [risks of Kafka settings](install.md#kafka-settings) for which `check` only warns.",
                defaultValue = "[]")
        List<Risk> acceptedRisks) {
    private static final int MAX_SITES = 32;

    public MirrorConfig {
        validateSiteNames(sites.keySet());
        for (String name : lostSites) {
            validateSiteName(name);
            if (sites.keySet().stream().anyMatch(name::equalsIgnoreCase)) {
                throw new IllegalArgumentException(
                        "site '" + name + "' is in both 'sites' and 'lost-sites'; remove it from one of them");
            }
        }
        routes.forEach((name, route) -> route.validateRoute(name, sites.size() + lostSites.size()));
        Map<Set<String>, String> linkNamesBySitePair = new HashMap<>();
        links.forEach((name, link) -> link.peers().forEach(peer -> {
            String otherName = linkNamesBySitePair.put(Set.of(link.site(), peer), name);
            if (otherName != null) {
                throw new IllegalArgumentException(
                        "sites %s and %s are joined twice, by link '%s' and by link '%s'; a pair of sites can have one budget"
                                .formatted(link.site(), peer, otherName, name));
            }
        }));
    }

    /** Throws {@link IllegalArgumentException} unless {@code names} can be the sites of a configuration. */
    public static void validateSiteNames(Collection<String> names) {
        if (names.size() < 2 || names.size() > MAX_SITES) {
            throw new IllegalArgumentException(
                    "'sites' needs between 2 and " + MAX_SITES + " sites, found " + names.size());
        }
        for (String name : names) {
            validateSiteName(name);
            if (!findSite(name, names).equals(name)) {
                throw new IllegalArgumentException("site name '" + name + "' differs from another only in letter case");
            }
        }
    }

    private static void validateSiteName(String name) {
        if (!name.matches("[A-Za-z0-9][\\w-]{0,62}")) {
            throw new IllegalArgumentException("site name '" + name
                    + "' must be 1 to 63 letters, digits, '-' or '_', starting with a letter or digit");
        }
    }

    /** Returns whether {@code flows} lets the topic {@code topic} of the site {@code origin} reach {@code target}. */
    public boolean hasFlow(String origin, String target, String topic) {
        return flows == null
                || flows.stream()
                        .anyMatch(flow ->
                                flow.from().equals(origin) && flow.to().equals(target) && flow.isIncluded(topic));
    }

    /** Returns the sites to which {@code origin} has a flow, and which have none to it. */
    public Set<String> listOneWayTargets(String origin) {
        List<FlowConfig> listed = Objects.requireNonNullElse(flows, List.of());
        return listed.stream()
                .filter(flow -> flow.from().equals(origin))
                .map(FlowConfig::to)
                .filter(target -> listed.stream()
                        .noneMatch(
                                flow -> flow.from().equals(target) && flow.to().equals(origin)))
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Returns the configured spelling of the site {@code name}, or throws {@link IllegalArgumentException}. */
    public static String findSite(String name, Collection<String> siteNames) {
        return siteNames.stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "unknown site '" + name + "'" + Suggestions.suggest(name, siteNames)));
    }

    /** Returns the names of all sites but {@code site}, in file order. */
    public List<String> getOtherSites(String site) {
        return sites.keySet().stream().filter(name -> !name.equals(site)).toList();
    }

    /** Returns the route {@code name}, or throws {@link IllegalArgumentException}. */
    public RouteConfig getRoute(String name) {
        RouteConfig route = routes.get(name);
        if (route == null) {
            throw new IllegalArgumentException("unknown route '" + name + "'"
                    + (routes.isEmpty() ? "; add it to the key 'routes'" : Suggestions.suggest(name, routes.keySet())));
        }
        return route;
    }

    /** Returns the sites of whose topics {@code site} can have copies: the other sites, and then the lost ones. */
    public List<String> getOrigins(String site) {
        return Stream.concat(getOtherSites(site).stream(), lostSites.stream())
                .distinct()
                .toList();
    }

    /** Returns the configured sites, and then the lost ones. */
    public List<String> getAllOrigins() {
        return Stream.concat(sites.keySet().stream(), lostSites.stream())
                .distinct()
                .toList();
    }

    /** Returns whether {@code name} is a configured or a lost site. */
    public boolean isOrigin(String name) {
        return sites.containsKey(name) || lostSites.contains(name);
    }

    /** Returns the site {@code name}, or throws {@link IllegalArgumentException}. */
    public SiteConfig getSite(String name) {
        return Objects.requireNonNull(sites.get(findSite(name, sites.keySet())));
    }
}
