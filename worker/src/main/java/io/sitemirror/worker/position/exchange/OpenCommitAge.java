package io.sitemirror.worker.position.exchange;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the age of one site's transactional commits that had no marker yet. Kafka acknowledges a transaction before it writes
 * the markers, which a frozen broker can delay by {@code request.timeout.ms}, so such a commit may already count.
 */
final class OpenCommitAge {
    private static final int MAX_REPORT_COUNT = 256;

    /** An update that arrived at {@code receivedNanos} named a commit that has been open since {@code openNanos}. */
    private record Report(long openNanos, long receivedNanos) {}

    private final Deque<Report> reports = new ArrayDeque<>();

    void addReport(long openNanos, long receivedNanos) {
        long earlierNanos = reports.size() < MAX_REPORT_COUNT
                ? Long.MAX_VALUE
                : reports.removeLast().openNanos();
        reports.add(new Report(Math.min(openNanos, earlierNanos), receivedNanos));
    }

    /** Returns the start of the oldest commit that an import up to {@code translatedNanos} may lack, or the maximum. */
    long findOldestNanos(long translatedNanos) {
        // A later update has either the commit or another report.
        while (!reports.isEmpty() && reports.getFirst().receivedNanos() < translatedNanos) {
            reports.removeFirst();
        }
        return reports.stream().mapToLong(Report::openNanos).min().orElse(Long.MAX_VALUE);
    }
}
