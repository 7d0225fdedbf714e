package io.sitemirror.worker.status;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Builds the local worker's report from its recent samples and its problems. Thread-safe. */
public final class WorkerReporter {
    private static final int RETAINED_SAMPLES = 3;
    private static final int MAX_PROBLEMS_PER_KIND = 20;

    private final Deque<WorkerSample> recentSamples = new ArrayDeque<>();
    private final Supplier<WorkerSample> sampler;
    private final ProblemRegistry problems;

    public WorkerReporter(Supplier<WorkerSample> sampler, ProblemRegistry problems) {
        this.sampler = sampler;
        this.problems = problems;
    }

    /** Stores a sample as the base of later rates. Called once a second. */
    public synchronized void recordSample() {
        recentSamples.addLast(sampler.get());
        if (recentSamples.size() > RETAINED_SAMPLES) {
            recentSamples.removeFirst();
        }
    }

    public synchronized WorkerReport createReport() {
        Map<String, Integer> problemCounts = new TreeMap<>();
        List<Problem> listedProblems = new ArrayList<>();
        WorkerSample current = sampler.get();
        Map<String, Integer> incidentCounts = new TreeMap<>();
        problems.getIncidents()
                .listProblems()
                .forEach(incident -> incidentCounts.merge(incident.kind(), 1, Integer::sum));
        for (Problem problem : listProblems(current)) {
            if (problemCounts.merge(problem.kind(), 1, Integer::sum) <= MAX_PROBLEMS_PER_KIND) {
                listedProblems.add(problem);
            }
        }
        return new WorkerReport(
                current,
                recentSamples.isEmpty() ? current : recentSamples.getFirst(),
                problemCounts,
                listedProblems,
                problems.getLostOffsetCounts(),
                incidentCounts);
    }

    public boolean hasProblem(String kind) {
        return problems.hasProblem(kind);
    }

    private List<Problem> listProblems(WorkerSample sample) {
        List<Problem> result = new ArrayList<>(problems.getProblems());
        sample.flows().stream()
                .filter(flow -> flow.lagMs() > SiteStatus.MAX_LAG_MS)
                .forEach(
                        flow -> result.add(
                                new Problem(
                                        "copy_lagging",
                                        flow.origin(),
                                        "Copies are more than " + SiteStatus.MAX_LAG_MS / 1000
                                                + " s behind this origin.",
                                        "If the backlog does not shrink, check the link, and compare its budget with the load: `sitemirror check --site`.")));
        if (!problems.getIncidents().isLoaded()) {
            result.add(new Problem(
                    "incidents_unknown",
                    "this site",
                    "A worker has not read the stored incidents yet, so losses may be missing from this list.",
                    "If this lasts, check the brokers and `sitemirror check --site`."));
        }
        sample.checkpoints().stream()
                // An unknown age is at least the time for which the worker has waited for the import.
                .filter(source -> (source.hasKnownAge() ? source.ageMs() : source.computeImportAgeMs())
                        > SiteStatus.MAX_CHECKPOINT_AGE_MS)
                .forEach(source -> result.add(new Problem(
                        "checkpoints_stale",
                        source.source(),
                        "Positions from this site are more than " + SiteStatus.MAX_CHECKPOINT_AGE_MS / 1000 + " s old.",
                        "Check the link, and the other problems at both sites.")));
        return result;
    }
}
