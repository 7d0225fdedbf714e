package io.sitemirror.worker.preflight;

import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.SiteStatus;
import java.util.Set;

/** Judges what a site's running workers report. */
public final class StatusCheck {
    /** The problems under which every promise can still hold. Any other kind fails the check, also an unknown one. */
    private static final Set<String> ADVISORY_KINDS = Set.of(
            "adoption_deferred",
            "broker_credentials_rejected",
            "broker_quota_exceeded",
            "certificate_expiring",
            "config_needs_restart",
            "copy_awaits_consumers",
            "copy_retention_differs",
            "copy_truncated",
            "origin_recreated",
            "origin_transactions_open",
            "position_rewind_overridden",
            "position_rewound",
            "position_overtaken",
            "route_switched",
            "position_withheld",
            "share_group_not_mirrored");

    private StatusCheck() {}

    public static void run(SiteStatus status, Findings findings) {
        long reachableCount =
                status.workers().stream().filter(SiteStatus.Worker::reachable).count();
        String answers = reachableCount + " of " + status.workers().size() + " answer";
        if (reachableCount < status.workers().size()) {
            findings.addFailure(
                    "workers",
                    answers + ", so the others' problems are unknown.",
                    "Restart them, or check the network between the workers.");
        } else if (status.workers().stream().noneMatch(SiteStatus.Worker::leader)) {
            findings.addFailure(
                    "workers",
                    answers + ", but they have no assignment.",
                    "Wait for their start, or resolve their problems.");
        } else {
            findings.addSuccess("workers", answers + ".");
        }
        status.problems().forEach(problem -> checkProblem(problem, findings));
    }

    static void checkProblem(Problem problem, Findings findings) {
        findings.addResult(
                ADVISORY_KINDS.contains(problem.kind()) ? Findings.Severity.WARNING : Findings.Severity.FAILURE,
                problem.kind(),
                problem.subject() + ": " + problem.cause(),
                problem.fix());
    }
}
