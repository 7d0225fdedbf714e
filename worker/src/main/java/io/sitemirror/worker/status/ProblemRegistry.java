package io.sitemirror.worker.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's current problems: the single route to logs, status and metrics. Thread-safe. */
public final class ProblemRegistry {
    /** C0 and C1 controls, line and paragraph separators, and bidirectional formatting characters. */
    public static final Pattern CONTROL_CHARACTER =
            Pattern.compile("[\\p{Cc}\\x{61C}\\x{200E}\\x{200F}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

    private static final Logger LOG = LoggerFactory.getLogger(ProblemRegistry.class);
    private static final int MAX_PROBLEMS_PER_KIND = 50_000;

    /** One failed broker affects thousands of partitions, which would each add two log lines. */
    private static final int MAX_LOGGED_PROBLEMS_PER_KIND = 20;

    private final Map<String, Map<String, Problem>> problemsByKind = new TreeMap<>();

    private final Map<String, Long> lostOffsetCounts = new TreeMap<>();

    /** Keeps a topic or group name from adding lines to a log or escape sequences to a terminal. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    /** Adds or replaces the problem of this kind and subject. A change is logged while the kind has few problems. */
    public void report(String kind, String subject, String cause, String fix) {
        addProblem(new Problem(kind, subject, cause, fix), MAX_LOGGED_PROBLEMS_PER_KIND);
    }

    /** Like {@link #report}, but always logged, because the log is the only lasting record of a lost range. */
    public void reportDataLoss(String kind, String subject, String cause, String fix) {
        addProblem(new Problem(kind, subject, cause, fix), Integer.MAX_VALUE);
    }

    /** Removes the problem of this kind and subject, if there is one. */
    public synchronized void clear(String kind, String subject) {
        Map<String, Problem> problems = problemsByKind.get(kind);
        if (problems != null && problems.remove(subject) != null && problems.size() < MAX_LOGGED_PROBLEMS_PER_KIND) {
            LOG.info(
                    "{} {}: resolved; {} of this kind remain", kind, escapeControlCharacters(subject), problems.size());
        }
    }

    /** Adds the size of a lost range to the total of {@code kind}. */
    public synchronized void countLostOffsets(String kind, long offsetCount) {
        lostOffsetCounts.merge(kind, offsetCount, Long::sum);
    }

    synchronized Map<String, Long> getLostOffsetCounts() {
        return Map.copyOf(lostOffsetCounts);
    }

    public synchronized List<Problem> getProblems() {
        return problemsByKind.values().stream()
                .flatMap(problems -> problems.values().stream())
                .toList();
    }

    private synchronized void addProblem(Problem problem, int logLimit) {
        Map<String, Problem> problems = problemsByKind.computeIfAbsent(problem.kind(), key -> new LinkedHashMap<>());
        Problem previous = problems.put(problem.subject(), problem);
        if (problems.size() <= logLimit && !problem.equals(previous)) {
            LOG.warn(
                    "{}",
                    escapeControlCharacters("%s %s: %s Fix: %s"
                            .formatted(problem.kind(), problem.subject(), problem.cause(), problem.fix())));
        } else if (problems.size() - 1 == logLimit && previous == null) {
            LOG.warn(
                    "{}: more than {} subjects; further ones are only counted in status and metrics",
                    problem.kind(),
                    logLimit);
        }
        if (problems.size() > MAX_PROBLEMS_PER_KIND) {
            problems.remove(problems.keySet().iterator().next());
        }
    }
}
