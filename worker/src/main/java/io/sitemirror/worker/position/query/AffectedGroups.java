package io.sitemirror.worker.position.query;

import java.util.List;
import java.util.stream.Stream;

/**
 * The groups that would have to move to the assessing site if {@code lostSite} failed now.
 *
 * @param unreachableSites the sites that did not answer completely, which may include {@code lostSite}
 * @param unverifiedGroupCount the groups of {@code totals} whose assessment waits for a worker or an offset lookup
 * @param groups the worst of them first, up to the request's limit
 */
public record AffectedGroups(
        String lostSite,
        List<String> unreachableSites,
        GroupTotals totals,
        int unverifiedGroupCount,
        List<FailoverReport.Group> groups) {
    /** Combines the results of the pages of one query, of which there is at least one. */
    static AffectedGroups mergePages(List<AffectedGroups> pages, int maxGroupCount) {
        return new AffectedGroups(
                pages.get(0).lostSite,
                pages.stream()
                        .flatMap(page -> page.unreachableSites.stream())
                        .distinct()
                        .sorted()
                        .toList(),
                pages.stream()
                        .map(AffectedGroups::totals)
                        .reduce(GroupTotals::addTotals)
                        .orElseThrow(),
                pages.stream().mapToInt(AffectedGroups::unverifiedGroupCount).sum(),
                selectWorstGroups(pages.stream().flatMap(page -> page.groups.stream()), maxGroupCount));
    }

    static List<FailoverReport.Group> selectWorstGroups(Stream<FailoverReport.Group> groups, int maxGroupCount) {
        return groups.sorted(FailoverReport.Group.WORST_FIRST)
                .limit(maxGroupCount)
                .toList();
    }
}
