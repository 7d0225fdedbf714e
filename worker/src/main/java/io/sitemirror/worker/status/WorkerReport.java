package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What one worker tells the others of its site.
 *
 * @param earlier a sample from a few seconds before {@code current}, for rates
 * @param problems the first few of each kind
 * @param incidentCounts the part of {@code problemCounts} that every worker of the site reports
 */
public record WorkerReport(
        WorkerSample current,
        WorkerSample earlier,
        Map<String, Integer> problemCounts,
        List<Problem> problems,
        Map<String, Long> lostOffsetCounts,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Integer> incidentCounts) {
    public WorkerReport(
            WorkerSample current,
            WorkerSample earlier,
            Map<String, Integer> problemCounts,
            List<Problem> problems,
            Map<String, Long> lostOffsetCounts) {
        this(current, earlier, problemCounts, problems, lostOffsetCounts, Map.of());
    }

    /** Returns the change of {@code value} per second. */
    double computeRate(ToLongFunction<WorkerSample> value) {
        long intervalMs = current.uptimeMs() - earlier.uptimeMs();
        return intervalMs <= 0 ? 0 : (value.applyAsLong(current) - value.applyAsLong(earlier)) * 1000.0 / intervalMs;
    }
}
