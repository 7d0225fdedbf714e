package io.sitemirror.worker.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's current problems: the single route to logs, status and metrics. Thread-safe. */
public final class ProblemRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(ProblemRegistry.class);
    private static final int MAX_PROBLEMS_PER_KIND = 50_000;

    private final Map<String, Map<String, Problem>> problemsByKind = new TreeMap<>();

    /** Adds or replaces the problem of this kind and subject, and logs it if it changed. */
    public synchronized void report(String kind, String subject, String cause, String fix) {
        Map<String, Problem> problems = problemsByKind.computeIfAbsent(kind, key -> new LinkedHashMap<>());
        Problem problem = new Problem(kind, subject, cause, fix);
        if (!problem.equals(problems.put(subject, problem))) {
            LOG.warn("{}", escapeControlCharacters(kind + " " + subject + ": " + cause + " Fix: " + fix));
        }
        if (problems.size() > MAX_PROBLEMS_PER_KIND) {
            problems.remove(problems.keySet().iterator().next());
        }
    }

    /** Removes the problem of this kind and subject, if there is one. */
    public synchronized void clear(String kind, String subject) {
        Map<String, Problem> problems = problemsByKind.get(kind);
        if (problems != null && problems.remove(subject) != null) {
            LOG.info("{} {}: resolved", kind, escapeControlCharacters(subject));
        }
    }

    public synchronized List<Problem> getProblems() {
        return problemsByKind.values().stream()
                .flatMap(problems -> problems.values().stream())
                .toList();
    }

    /** Keeps a topic or group name from adding lines to a log or escape sequences to a terminal. */
    public static String escapeControlCharacters(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }
}
