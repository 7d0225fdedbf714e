package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.Risk;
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

    /** Adds a failure, or a warning if {@code config} accepts {@code risk}. */
    void addRisk(Risk risk, MirrorConfig config, String check, String cause, String fix) {
        if (config.acceptedRisks().contains(risk)) {
            addWarning(check, cause, fix);
        } else {
            addFailure(check, cause, fix + " To accept the risk, add " + risk + " to accepted-risks.");
        }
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
