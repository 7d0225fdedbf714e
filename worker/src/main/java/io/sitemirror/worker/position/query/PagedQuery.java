package io.sitemirror.worker.position.query;

import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Sends a request for a pattern of groups in as many {@link GroupPage}s as the workers require. */
final class PagedQuery {
    /** Enough for 50,000 groups in each of 50 shards at one worker. */
    private static final int MAX_PAGE_COUNT = 1_024;

    /** Sends one request. */
    @FunctionalInterface
    interface Sender {
        PositionsResponse sendRequest(PositionsRequest request) throws IOException, InterruptedException;
    }

    /** Reduces the response for one page, so that the summaries of all groups need not fit into memory. */
    @FunctionalInterface
    interface PageReader<T> {
        /** The {@code response} was requested at {@code startMs}, and {@code pageSender} selects the same page. */
        T readPage(PositionsResponse response, long startMs, Sender pageSender)
                throws IOException, InterruptedException;
    }

    /** A worker has described no group, because the page has too many. */
    private static final class PageOverflowException extends IOException {
        private static final long serialVersionUID = 1;

        final int requiredPageCount;

        PageOverflowException(int requiredPageCount) {
            super("The report needs " + requiredPageCount + " pages, but the limit is " + MAX_PAGE_COUNT
                    + "; use a pattern that matches fewer groups.");
            this.requiredPageCount = requiredPageCount;
        }
    }

    /** Each further page would wait for a site that has not answered until its timeout. */
    private final Set<String> silentSites = ConcurrentHashMap.newKeySet();

    private final Sender sender;
    private final PollingClock clock;
    private final Executor executor;
    private final long queryStartMs;

    /** The pages run on {@code executor}, whose threads therefore bound the requests in flight. */
    PagedQuery(Sender sender, PollingClock clock, Executor executor) {
        this.sender = sender;
        this.clock = clock;
        this.executor = executor;
        queryStartMs = clock.getMonotonicTimeMs();
    }

    /** Returns a response in which a site is complete only if it has answered every page. */
    PositionsResponse queryAllPages(PositionsRequest request) throws IOException, InterruptedException {
        List<PositionsResponse> pages = readPages(request, (response, startMs, pageSender) -> response);
        PositionsResponse.Builder merged = PositionsResponse.newBuilder();
        pages.forEach(merged::mergeFrom);
        List<String> sites = merged.getSitesList().stream().distinct().toList();
        return merged.clearSites()
                .addAllSites(sites)
                .clearCompleteSites()
                .addAllCompleteSites(pages.get(0).getCompleteSitesList().stream()
                        .filter(site -> pages.stream()
                                .allMatch(page -> page.getCompleteSitesList().contains(site)))
                        .toList())
                .build();
    }

    /**
     * Returns the result of {@code reader} for each page. If there are several, each response has their count, and reflects the
     * lookups that the query has started.
     */
    <T> List<T> readPages(PositionsRequest request, PageReader<T> reader) throws IOException, InterruptedException {
        int pageCount = 1;
        while (true) {
            try {
                return readPages(request, pageCount, reader);
            } catch (PageOverflowException e) {
                if (e.requiredPageCount <= pageCount || e.requiredPageCount > MAX_PAGE_COUNT) {
                    throw e;
                }
                pageCount = e.requiredPageCount;
                // The workers look up their log starts meanwhile.
                clock.sleep(PositionsClient.MIN_POLL_INTERVAL_MS);
            }
        }
    }

    private <T> List<T> readPages(PositionsRequest request, int pageCount, PageReader<T> reader)
            throws IOException, InterruptedException {
        List<FutureTask<T>> tasks = IntStream.range(0, pageCount)
                .mapToObj(index -> new FutureTask<>(() -> readPage(request, new GroupPage(index, pageCount), reader)))
                .toList();
        try {
            // A query of one page, such as a start gate's, must not wait behind those of a large one.
            tasks.forEach(pageCount == 1 ? Runnable::run : executor::execute);
            List<T> results = new ArrayList<>();
            for (FutureTask<T> task : tasks) {
                results.add(task.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        } finally {
            tasks.forEach(task -> task.cancel(false));
        }
    }

    private <T> T readPage(PositionsRequest request, GroupPage page, PageReader<T> reader)
            throws IOException, InterruptedException {
        long startMs = clock.getMonotonicTimeMs();
        PositionsResponse response = queryPage(request, page);
        if (page.count() > 1 && response.getGroupsList().stream().anyMatch(GroupSummary::getLookupPending)) {
            clock.sleep(PositionsClient.MIN_POLL_INTERVAL_MS);
            startMs = clock.getMonotonicTimeMs();
            response = queryPage(request, page);
        }
        return reader.readPage(response, startMs, nextRequest -> queryPage(nextRequest, page));
    }

    private PositionsResponse queryPage(PositionsRequest request, GroupPage page)
            throws IOException, InterruptedException {
        PositionsResponse response = sender.sendRequest(request.toBuilder()
                .addAllOmittedSites(page.count() == 1 ? Set.of() : silentSites)
                .setQueryAgeMs(page.count() == 1 ? 0 : clock.getMonotonicTimeMs() - queryStartMs)
                .setPageIndex(page.index())
                .setPageCount(page.count())
                .clearCommands()
                .addAllCommands(request.getCommandsList().stream()
                        .filter(command -> page.contains(command.getGroup()))
                        .toList())
                .build());
        if (response.getRequiredPageCountsCount() > 0) {
            throw new PageOverflowException(Collections.max(response.getRequiredPageCountsList()));
        }
        response.getSitesList().stream()
                .filter(site -> !response.getCompleteSitesList().contains(site)
                        && response.getGroupsList().stream()
                                .noneMatch(summary -> summary.getSite().equals(site)))
                .forEach(silentSites::add);
        return page.count() == 1 ? response : selectPage(response, page);
    }

    /** A worker of 023d4171 describes the groups of all pages in each. */
    private static PositionsResponse selectPage(PositionsResponse response, GroupPage page) {
        PositionsResponse.Builder selected = PositionsResponse.newBuilder()
                .addAllSites(response.getSitesList())
                .addAllCompleteSites(response.getCompleteSitesList())
                .addRequiredPageCounts(page.count());
        response.getGroupsList().stream()
                .filter(summary -> page.contains(summary.getGroup()))
                .forEach(selected::addGroups);
        for (CopyReaders readers : response.getCopyReadersList()) {
            selected.addCopyReadersBuilder()
                    .setSite(readers.getSite())
                    .addAllGroups(readers.getGroupsList().stream()
                            .filter(page::contains)
                            .toList());
        }
        return selected.build();
    }
}
