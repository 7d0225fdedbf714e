package io.sitemirror.worker.preflight;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** The results of checks, in order. */
public final class Findings {
    private static final int MAX_LISTED_NAMES = 5;

    /** Only a failure makes the command fail. */
    public enum Severity {
        OK,
        WARNING,
        FAILURE
    }

    /** One result. {@code fix} is empty if the check passed. */
    public record Finding(String check, Severity severity, String message, String fix) {}

    private final List<Finding> findings = new ArrayList<>();

    /** Lists the first few of {@code names} in alphabetical order, and counts the rest. */
    public static String summarizeNames(Collection<String> names) {
        String listed = names.stream().sorted().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "));
        return names.size() > MAX_LISTED_NAMES
                ? listed + " and " + (names.size() - MAX_LISTED_NAMES) + " more"
                : listed;
    }

    public void addSuccess(String check, String message) {
        findings.add(new Finding(check, Severity.OK, message, ""));
    }

    public void addWarning(String check, String cause, String fix) {
        findings.add(new Finding(check, Severity.WARNING, cause, fix));
    }

    public void addFailure(String check, String cause, String fix) {
        findings.add(new Finding(check, Severity.FAILURE, cause, fix));
    }

    public void addResult(Severity severity, String check, String cause, String fix) {
        findings.add(new Finding(check, severity, cause, fix));
    }

    public boolean isPassed() {
        return findings.stream().noneMatch(finding -> finding.severity() == Severity.FAILURE);
    }

    public List<Finding> getFindings() {
        return List.copyOf(findings);
    }
}
