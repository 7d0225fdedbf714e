package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Sends a request for a pattern of groups in as many {@link GroupPage}s as the workers require, and merges the responses. */
final class PagedQuery {
    /** Enough for 50,000 groups in each of 50 shards at one worker. */
    private static final int MAX_PAGE_COUNT = 1_024;

    /** Sends one request. */
    @FunctionalInterface
    interface Sender {
        PositionsResponse sendRequest(PositionsRequest request) throws IOException, InterruptedException;
    }

    private PagedQuery() {}

    /**
     * Returns a response in which a site is complete only if it has answered every page. If there are several, it has their
     * count, and each page reflects the lookups that the query has started.
     */
    static PositionsResponse queryPages(PositionsRequest request, Sender sender, PollingClock clock)
            throws IOException, InterruptedException {
        List<PositionsResponse> responses = new ArrayList<>();
        Set<String> omittedSites = new TreeSet<>();
        int pageCount = 1;
        while (responses.size() < pageCount) {
            PositionsResponse response =
                    sender.sendRequest(selectPage(request, new GroupPage(responses.size(), pageCount), omittedSites));
            int requiredCount = response.getRequiredPageCountsList().stream().reduce(0, Math::max);
            if (response.getRequiredPageCountsCount() == 0) {
                responses.add(response);
                omittedSites.addAll(listSilentSites(response));
            } else if (requiredCount > pageCount && requiredCount <= MAX_PAGE_COUNT) {
                responses.clear();
                pageCount = requiredCount;
                // The workers look up their log starts meanwhile.
                clock.sleep(PositionsClient.MIN_POLL_INTERVAL_MS);
            } else {
                throw new IOException("The report needs " + requiredCount + " pages, but the limit is " + MAX_PAGE_COUNT
                        + "; use a pattern that matches fewer groups.");
            }
        }
        PositionsResponse.Builder merged = PositionsResponse.newBuilder();
        for (int index = 0; index < pageCount; index++) {
            GroupPage page = new GroupPage(index, pageCount);
            PositionsResponse response = responses.get(index);
            if (pageCount > 1 && response.getGroupsList().stream().anyMatch(GroupSummary::getLookupPending)) {
                PositionsResponse repeated = sender.sendRequest(selectPage(request, page, omittedSites));
                response = repeated.getRequiredPageCountsCount() == 0 ? repeated : response;
            }
            addPage(merged, response, page);
        }
        return (pageCount > 1 ? merged.addRequiredPageCounts(pageCount) : merged).build();
    }

    /** Each further page would wait for such a site until its timeout. */
    private static List<String> listSilentSites(PositionsResponse response) {
        return response.getSitesList().stream()
                .filter(site -> !response.getCompleteSitesList().contains(site)
                        && response.getGroupsList().stream()
                                .noneMatch(summary -> summary.getSite().equals(site)))
                .toList();
    }

    private static PositionsRequest selectPage(PositionsRequest request, GroupPage page, Set<String> omittedSites) {
        return request.toBuilder()
                .addAllOmittedSites(omittedSites)
                .setPageIndex(page.index())
                .setPageCount(page.count())
                .clearCommands()
                .addAllCommands(request.getCommandsList().stream()
                        .filter(command -> page.contains(command.getGroup()))
                        .toList())
                .build();
    }

    /** A worker of 023d4171 describes the groups of all pages in each. */
    private static void addPage(PositionsResponse.Builder merged, PositionsResponse response, GroupPage page) {
        List<String> completeSites = response.getCompleteSitesList().stream()
                .filter(site ->
                        page.index() == 0 || merged.getCompleteSitesList().contains(site))
                .toList();
        merged.clearCompleteSites().addAllCompleteSites(completeSites);
        if (page.count() == 1) {
            merged.addAllCoveredGroups(response.getCoveredGroupsList());
        }
        response.getSitesList().stream()
                .filter(site -> !merged.getSitesList().contains(site))
                .forEach(merged::addSites);
        response.getGroupsList().stream()
                .filter(summary -> page.contains(summary.getGroup()))
                .forEach(merged::addGroups);
        for (CopyReaders readers : response.getCopyReadersList()) {
            merged.addCopyReadersBuilder()
                    .setSite(readers.getSite())
                    .addAllGroups(readers.getGroupsList().stream()
                            .filter(page::contains)
                            .toList());
        }
    }
}
