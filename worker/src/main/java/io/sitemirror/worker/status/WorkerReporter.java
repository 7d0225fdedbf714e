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
        for (Problem problem : problems.getProblems()) {
            if (problemCounts.merge(problem.kind(), 1, Integer::sum) <= MAX_PROBLEMS_PER_KIND) {
                listedProblems.add(problem);
            }
        }
        WorkerSample current = sampler.get();
        return new WorkerReport(
                current,
                recentSamples.isEmpty() ? current : recentSamples.getFirst(),
                problemCounts,
                listedProblems,
                problems.getLostOffsetCounts());
    }
}
