package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.proto.SiteGroups;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The role of each site in a move, and how it has answered one query. */
public final class MoveSites {
    /** A source that has been silent for less than this may only be replacing a worker. */
    public static final long MIN_DARK_SOURCE_AGE_MS = 10_000;

    final String target;

    /** The group may have moved to a site since that became unreachable, so every site counts unless one is named. */
    final List<String> sources;

    /** A site that counts as dark and as running no group, even if it has answered; or null. */
    private final @Nullable String lostSite;

    private final PositionsResponse response;
    private final List<String> allSites;
    private final Set<String> completeSites;
    private final Set<String> answeredSites;
    private final Map<String, Set<String>> copyReaders;
    private final long queryMs;
    private final long elapsedMs;

    /**
     * Reads the sites of {@code response}.
     *
     * @param source the only site to move groups from, or null for all
     * @param answeredSites the sites that have answered any query of the command
     * @param queryMs how long the response took, which bounds the time between any two summaries
     * @param elapsedMs the time from the start of the command to the start of the query
     */
    MoveSites(
            PositionsResponse response,
            String target,
            @Nullable String source,
            Set<String> answeredSites,
            long queryMs,
            long elapsedMs) {
        this.response = response;
        lostSite = null;
        this.target = target;
        this.answeredSites = answeredSites;
        this.queryMs = queryMs;
        this.elapsedMs = elapsedMs;
        allSites = List.copyOf(response.getSitesList());
        completeSites = Set.copyOf(response.getCompleteSitesList());
        sources = allSites.stream()
                .filter(site -> source == null ? !site.equals(target) : site.equals(source))
                .sorted()
                .toList();
        copyReaders = response.getCopyReadersList().stream()
                .collect(Collectors.groupingBy(
                        CopyReaders::getSite,
                        Collectors.flatMapping(readers -> readers.getGroupsList().stream(), Collectors.toSet())));
    }

    private MoveSites(MoveSites other, Set<String> completeSites, @Nullable String lostSite) {
        this.lostSite = lostSite;
        this.completeSites = completeSites;
        response = other.response;
        target = other.target;
        sources = other.sources;
        allSites = other.allSites;
        answeredSites = other.answeredSites;
        copyReaders = other.copyReaders;
        queryMs = other.queryMs;
        elapsedMs = other.elapsedMs;
    }

    /** Returns these sites, with those as reachable that have answered for {@code group} but not for all groups. */
    MoveSites selectGroup(String group) {
        return response.getCoveredGroupsCount() == 0
                ? this
                : new MoveSites(
                        this,
                        Stream.concat(
                                        completeSites.stream(),
                                        response.getCoveredGroupsList().stream()
                                                .filter(covered ->
                                                        covered.getGroupsList().contains(group))
                                                .map(SiteGroups::getSite))
                                .collect(Collectors.toSet()),
                        lostSite);
    }

    /** Returns these sites as they would be if {@code site} failed now. What it has answered remains evidence. */
    MoveSites assumeLoss(String site) {
        return new MoveSites(this, completeSites, site);
    }

    boolean isAssumedLost(String site) {
        return site.equals(lostSite);
    }

    boolean isConfigured(String site) {
        return allSites.contains(site);
    }

    boolean isInvolved(String site) {
        return site.equals(target) || sources.contains(site);
    }

    boolean isReachable(String site) {
        return completeSites.contains(site);
    }

    List<String> listUnreachableSources() {
        return sources.stream().filter(site -> !isReachable(site)).toList();
    }

    /**
     * A source that stops answering during a planned move does not turn it into an unplanned one. A high or unknown age alone
     * is no evidence, because a takeover, a pause or a late translation at the target causes it too.
     */
    boolean isDark(String site, GroupSummary local) {
        return isAssumedLost(site)
                || (!isReachable(site)
                        && !answeredSites.contains(site)
                        && !local.getLiveSourcesList().contains(site)
                        && local.getAgeMsOrDefault(site, Long.MAX_VALUE) > MIN_DARK_SOURCE_AGE_MS);
    }

    /** Returns the origin of the target's {@code topic}. */
    String findOrigin(String topic) {
        return allSites.stream()
                .filter(site -> topic.startsWith(site + "."))
                .findFirst()
                .orElse(target);
    }

    /** Returns whether the target is current as of a time after both the command's start and the last change at {@code remote}. */
    boolean isTranslated(GroupSummary remote, GroupSummary local) {
        return local.getAgeMsOrDefault(remote.getSite(), Long.MAX_VALUE)
                < Math.min(elapsedMs, remote.getUnchangedMs() - queryMs);
    }

    /** Returns whether the target has the checkpoints that {@code remote} holds of the sources which do not answer. */
    boolean isRelayed(GroupSummary remote, GroupSummary local) {
        return listUnreachableSources().isEmpty()
                || !remote.hasRelayingMs()
                || local.getAgeMsOrDefault(remote.getSite(), Long.MAX_VALUE) < remote.getRelayingMs() - queryMs;
    }

    /** Returns whether every source confirms that {@code group} has not run in a copy of the target's topics. */
    boolean hasStayedAtTarget(String group) {
        return sources.stream().allMatch(site -> {
            Set<String> groups = copyReaders.get(site);
            return isReachable(site) && groups != null && !groups.contains(group);
        });
    }
}
