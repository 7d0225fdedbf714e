package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.util.List;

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

    /** Returns a response in which a site is complete only if it has answered every page. */
    static PositionsResponse queryPages(PositionsRequest request, Sender sender)
            throws IOException, InterruptedException {
        PositionsResponse.Builder merged = PositionsResponse.newBuilder();
        GroupPage page = new GroupPage(0, 1);
        while (page.index() < page.count()) {
            PositionsResponse response = sender.sendRequest(selectPage(request, page));
            int requiredCount = response.getRequiredPageCountsList().stream().reduce(0, Math::max);
            if (response.getRequiredPageCountsCount() == 0) {
                addPage(merged, response, page);
                page = new GroupPage(page.index() + 1, page.count());
            } else if (requiredCount > page.count() && requiredCount <= MAX_PAGE_COUNT) {
                merged.clear();
                page = new GroupPage(0, requiredCount);
            } else {
                throw new IOException("The report needs " + requiredCount + " pages, but the limit is " + MAX_PAGE_COUNT
                        + "; use a pattern that matches fewer groups.");
            }
        }
        return merged.build();
    }

    private static PositionsRequest selectPage(PositionsRequest request, GroupPage page) {
        return request.toBuilder()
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
