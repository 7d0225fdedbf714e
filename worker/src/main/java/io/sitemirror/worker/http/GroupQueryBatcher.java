package io.sitemirror.worker.http;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.query.FailoverReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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
        final List<NamePattern> patterns = new ArrayList<>();
        boolean started;
        boolean finished;
        String failure = "The query was interrupted.";

        @Nullable
        FailoverReport report;
    }

    private final HttpEndpoints.GroupReadiness delegate;
    private Batch nextBatch = new Batch();
    private int queryCount;

    GroupQueryBatcher(HttpEndpoints.GroupReadiness delegate) {
        this.delegate = delegate;
    }

    @Override
    public FailoverReport checkGroups(NamePattern groups) throws IOException, InterruptedException {
        Batch batch = addRequest(groups);
        if (waitForTurn(batch)) {
            runQuery(batch);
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

    private synchronized Batch addRequest(NamePattern groups) {
        Batch batch = GROUP_ID.matcher(groups.toString()).matches() ? nextBatch : new Batch();
        batch.patterns.add(groups);
        return batch;
    }

    /** Returns true if the caller must run the query, and false once another has finished it. */
    private synchronized boolean waitForTurn(Batch batch) throws InterruptedException {
        while (!batch.finished) {
            if (!batch.started && queryCount < MAX_QUERY_COUNT) {
                batch.started = true;
                nextBatch = nextBatch.started ? new Batch() : nextBatch;
                queryCount++;
                return true;
            }
            wait();
        }
        return false;
    }

    private void runQuery(Batch batch) throws InterruptedException {
        try {
            batch.report = delegate.checkGroups(new NamePattern(batch.patterns.stream()
                    .map(NamePattern::toString)
                    .distinct()
                    .collect(Collectors.joining("|"))));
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
