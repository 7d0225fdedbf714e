package io.sitemirror.worker.http;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers concurrent requests for single groups with one query, because each query connects to every worker. A request
 * joins only a query that starts after it. Thread-safe.
 */
final class GroupQueryBatcher implements HttpEndpoints.GroupReadiness {
    /** One query may be waiting for a dark site, and another for an offset lookup. */
    private static final int MAX_QUERY_COUNT = 4;

    /** Such a pattern cannot change the meaning of the others in an alternation, or make their query fail. */
    private static final Pattern GROUP_ID = Pattern.compile("[\\w.-]{1,255}");

    private static final class Batch {
        final List<String> patterns = new ArrayList<>();
        boolean started;
        boolean finished;
        String failure = "The query was interrupted.";

        @Nullable
        FailoverReport report;
    }

    private final HttpEndpoints.GroupReadiness delegate;

    /** The batches that have not started, by their requests without the group. */
    private final Map<MoveRequest, Batch> nextBatches = new HashMap<>();

    private int queryCount;

    GroupQueryBatcher(HttpEndpoints.GroupReadiness delegate) {
        this.delegate = delegate;
    }

    @Override
    public FailoverReport checkGroups(MoveRequest request) throws IOException, InterruptedException {
        NamePattern groups = new NamePattern(request.groupPattern());
        Batch batch = addRequest(request);
        if (waitForTurn(batch)) {
            runQuery(batch, request);
        }
        FailoverReport report = batch.report;
        if (report == null) {
            throw new IOException(batch.failure);
        }
        return batch.patterns.size() == 1
                ? report
                : new FailoverReport(
                        report.target(),
                        report.unreachableSites(),
                        report.groups().stream()
                                .filter(group -> groups.matches(group.group()))
                                .toList());
    }

    private synchronized Batch addRequest(MoveRequest request) {
        Batch batch = GROUP_ID.matcher(request.groupPattern()).matches()
                ? nextBatches.computeIfAbsent(request.withGroupPattern(""), unused -> new Batch())
                : new Batch();
        batch.patterns.add(request.groupPattern());
        return batch;
    }

    /** Returns true if the caller must run the query, and false once another has finished it. */
    private synchronized boolean waitForTurn(Batch batch) throws InterruptedException {
        while (!batch.finished) {
            if (!batch.started && queryCount < MAX_QUERY_COUNT) {
                batch.started = true;
                nextBatches.values().remove(batch);
                queryCount++;
                return true;
            }
            wait();
        }
        return false;
    }

    private void runQuery(Batch batch, MoveRequest request) throws InterruptedException {
        try {
            batch.report = delegate.checkGroups(
                    request.withGroupPattern(batch.patterns.stream().distinct().collect(Collectors.joining("|"))));
        } catch (IOException e) {
            batch.failure = String.valueOf(e.getMessage());
        } finally {
            finishQuery(batch);
        }
    }

    private synchronized void finishQuery(Batch batch) {
        batch.finished = true;
        queryCount--;
        notifyAll();
    }
}
