package io.sitemirror.worker.config;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamePatternTest {
    /** Java's matcher needs years for each. */
    @ParameterizedTest
    @ValueSource(strings = {"(.*a){30}b", "((a+)+)+b", ".*a.*a.*a.*a.*a.*a.*a.*a.*a.*a.*a.*a.*b"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answersPatternsThatMakeAMatcherBacktrack(String expression) {
        NamePattern pattern = new NamePattern(expression);
        assertThat(pattern.matches("a".repeat(249))).isFalse();
        assertThat(pattern.matches("a".repeat(248) + "b")).isTrue();
    }

    @Test
    void refusesAPatternThatOnlyABacktrackingMatcherCanRun() {
        for (String expression : List.of("(?!x)(.*a){30}b", "(|)".repeat(40) + "(?!)")) {
            assertThatThrownBy(() -> new NamePattern(expression)).hasMessageContaining("exponential time");
        }
    }

    /** It needs Java's matcher, which tries every split of a name among the repetitions. */
    @Test
    void refusesLookaroundWithManyRepetitions() {
        expectFailure(
                "group-pattern-stack-overflow",
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> new NamePattern("(?!x)" + ".*a".repeat(12) + ".*b")));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "(?!tmp.*|test.*).*; orders; tmp-1",
                ".*(?<!-dlq); orders; orders-dlq",
                "[a-z&&[^b]]+-.*; ac-1; ab-1",
                "[a[0-9]]+-.*; a1-1; b-1",
                "(\\p{Lower}+)-\\1; ab-ab; ab-ba",
                "P[0-9].*|[Pp]rivate.*; private-salaries; p1",
                "[Tt]est.*|T[0-9].*; T1-tracking; t1-tracking",
                "(?:P|p)x.*|Py.*; px; py",
                "a[|]b.*|\\Q|\\E.*|c\\|.*; a|b; a(b",
                "(?i)(orders|scans)\\..*; Scans.eu; scans-eu"
            })
    void keepsTheMeaningOfJavasSyntax(String expression, String matchingName, String otherName) {
        NamePattern pattern = new NamePattern(expression);
        assertThat(pattern.matches(matchingName)).isTrue();
        assertThat(pattern.matches(otherName)).isFalse();
    }

    @Test
    void matchesARepeatedGroupAgainstTheLongestGroupId() {
        NamePattern pattern = new NamePattern("(\\w|-)+-test");
        String prefix = "a".repeat(Short.MAX_VALUE - 5);

        assertThat(pattern.matches(prefix + "-test")).isTrue();
        assertThat(pattern.matches(prefix + "-live")).isFalse();
    }
}
