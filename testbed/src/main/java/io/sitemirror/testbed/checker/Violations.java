package io.sitemirror.testbed.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations and keeps examples of each kind, spaced in time so that they cover several incidents. */
final class Violations {
    private static final int MAX_EXAMPLES_PER_KIND = 12;
    private static final int EXAMPLE_INTERVAL_MS = 5_000;

    private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
    private final Map<ViolationKind, List<String>> examples = new EnumMap<>(ViolationKind.class);

    private final Map<ViolationKind, Integer> nextExampleTimesMs = new EnumMap<>(ViolationKind.class);
    private final Map<ViolationKind, String> recentExamples = new EnumMap<>(ViolationKind.class);

    synchronized void add(ViolationKind kind, long count, int nowMs, Supplier<String> description) {
        if (count <= 0) {
            return;
        }
        counts.merge(kind, count, Long::sum);
        Supplier<String> example =
                () -> String.format(Locale.ROOT, "%s at %.1f s: %s", kind, nowMs / 1e3, description.get());
        List<String> kindExamples = examples.computeIfAbsent(kind, unused -> new ArrayList<>());
        if (kindExamples.size() < MAX_EXAMPLES_PER_KIND && nowMs >= nextExampleTimesMs.getOrDefault(kind, nowMs)) {
            nextExampleTimesMs.put(kind, nowMs + EXAMPLE_INTERVAL_MS);
            kindExamples.add(example.get());
        }
        recentExamples.computeIfAbsent(kind, unused -> example.get());
    }

    synchronized List<String> drainRecentExamples() {
        List<String> drained = List.copyOf(recentExamples.values());
        recentExamples.clear();
        return drained;
    }

    synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    synchronized Verdict createVerdict(Promise promise, boolean exercised, String evidence) {
        Map<ViolationKind, Long> promiseCounts = new EnumMap<>(counts);
        promiseCounts.keySet().removeIf(kind -> kind.getPromise() != promise);
        List<String> promiseExamples = promiseCounts.keySet().stream()
                .flatMap(kind -> examples.getOrDefault(kind, List.of()).stream())
                .toList();
        Verdict.Outcome outcome = exercised ? Verdict.Outcome.HELD : Verdict.Outcome.NOT_EXERCISED;
        return new Verdict(
                promise,
                promiseCounts.isEmpty() ? outcome : Verdict.Outcome.VIOLATED,
                evidence,
                promiseCounts,
                promiseExamples);
    }
}
