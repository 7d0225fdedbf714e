package io.sitemirror.testbed.checker;

import java.util.List;
import java.util.Map;

/**
 * The result for one promise.
 *
 * @param evidence what was checked
 * @param violations the number of records or observations of each kind
 */
public record Verdict(
        Promise promise, Outcome outcome, String evidence, Map<ViolationKind, Long> violations, List<String> examples) {
    /** A promise is {@code NOT_EXERCISED} if the run contained nothing that could have broken it. */
    public enum Outcome {
        HELD,
        VIOLATED,
        NOT_EXERCISED
    }

    public static boolean isNoneViolated(List<Verdict> verdicts) {
        return verdicts.stream().noneMatch(verdict -> verdict.outcome() == Outcome.VIOLATED);
    }
}
