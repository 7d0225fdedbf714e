package io.sitemirror.worker.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's current problems: the single route to logs, status and metrics. Thread-safe. */
public final class ProblemRegistry {
    /** C0 and C1 controls, line and paragraph separators, and bidirectional formatting characters. */
    public static final Pattern CONTROL_CHARACTER =
            Pattern.compile("[\\p{Cc}\\x{61C}\\x{200E}\\x{200F}\\x{2028}-\\x{202E}\\x{2066}-\\x{2069}]");

    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final Logger LOG = LoggerFactory.getLogger(ProblemRegistry.class);
    private static final int MAX_PROBLEMS_PER_KIND = 50_000;

    /** One failed broker affects thousands of partitions, which would each add two log lines. */
    private static final int MAX_LOGGED_PROBLEMS_PER_KIND = 20;

    private final Map<String, Map<String, Problem>> problemsByKind = new TreeMap<>();

    private final Map<String, Long> lostOffsetCounts = new TreeMap<>();
    private final IncidentLedger incidents = new IncidentLedger();

    /** Keeps a topic or group name from adding lines to a log or escape sequences to a terminal. */
    public static String escapeControlCharacters(String text) {
        return CONTROL_CHARACTER.matcher(text).replaceAll("?");
    }

    /** Adds or replaces the problem of this kind and subject. A change of more than its numbers is logged while the kind has few problems. */
    public void report(String kind, String subject, String cause, String fix) {
        addProblem(new Problem(kind, subject, cause, fix));
    }

    /** Adds an {@link Incident}, which {@link #clear} does not remove. It is always logged, because a later one replaces it. */
    public void reportDataLoss(String kind, String subject, String cause, String fix) {
        incidents.addIncident(
                new Incident(UUID.randomUUID().toString(), kind, subject, cause, fix, System.currentTimeMillis(), -1));
        logProblem(new Problem(kind, subject, cause, fix));
    }

    /** Adds an {@link Incident} with an offset, which is logged only if none of its kind and subject is open. */
    public void reportIncident(String kind, String subject, String cause, String fix, long offset) {
        if (incidents.addIncident(new Incident(
                UUID.randomUUID().toString(), kind, subject, cause, fix, System.currentTimeMillis(), offset))) {
            logProblem(new Problem(kind, subject, cause, fix));
        }
    }

    /** Adds the {@link Incident} of a record that another application wrote to {@code copy}. Any worker can find it again. */
    public void reportForeignRecord(TopicIdPartition copy, long offset) {
        Incident incident = new Incident(
                copy.topicId() + "/" + offset,
                Incident.FOREIGN_RECORDS,
                copy.topicPartition().toString(),
                "Another application wrote to the copy, up to offset " + offset
                        + ". Copying continues, but those records reach no other site.",
                "Make the application write to a topic of its own site, and give no application Write on copies.",
                System.currentTimeMillis(),
                offset);
        reportIncident(incident);
    }

    /** Has no effect if the last incident of its kind and subject has the same ID. */
    public void reportIncident(Incident incident) {
        if (incidents.addIncident(incident)) {
            logProblem(incident.toProblem());
        }
    }

    public IncidentLedger getIncidents() {
        return incidents;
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
        return Stream.concat(
                        problemsByKind.values().stream().flatMap(problems -> problems.values().stream()),
                        incidents.listProblems().stream())
                .toList();
    }

    public synchronized boolean hasProblem(String kind) {
        return !problemsByKind.getOrDefault(kind, Map.of()).isEmpty();
    }

    private static void logProblem(Problem problem) {
        LOG.warn(
                "{}",
                escapeControlCharacters("%s %s: %s Fix: %s"
                        .formatted(problem.kind(), problem.subject(), problem.cause(), problem.fix())));
    }

    /** A count or an age in the cause can change with each report. */
    private static boolean differsOnlyInNumbers(Problem problem, @Nullable Problem previous) {
        return previous != null
                && (problem.equals(previous)
                        || NUMBER.matcher(problem.cause() + problem.fix())
                                .replaceAll("")
                                .equals(NUMBER.matcher(previous.cause() + previous.fix())
                                        .replaceAll("")));
    }

    private synchronized void addProblem(Problem problem) {
        Map<String, Problem> problems = problemsByKind.computeIfAbsent(problem.kind(), key -> new LinkedHashMap<>());
        Problem previous = problems.put(problem.subject(), problem);
        if (problems.size() <= MAX_LOGGED_PROBLEMS_PER_KIND && !differsOnlyInNumbers(problem, previous)) {
            logProblem(problem);
        } else if (problems.size() - 1 == MAX_LOGGED_PROBLEMS_PER_KIND && previous == null) {
            LOG.warn(
                    "{}: more than {} subjects; further ones are only counted in status and metrics",
                    problem.kind(),
                    MAX_LOGGED_PROBLEMS_PER_KIND);
        }
        if (problems.size() > MAX_PROBLEMS_PER_KIND) {
            problems.remove(problems.keySet().iterator().next());
        }
    }
}
