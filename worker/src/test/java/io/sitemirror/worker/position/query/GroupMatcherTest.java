package io.sitemirror.worker.position.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupMatcherTest {
    private static final List<String> NAMES = List.of("billing", "billing.v2", "tracking");

    private final GroupMatcher matcher = new GroupMatcher(Duration.ofMinutes(1));

    @Test
    void selectsAmongManyGroupsByPattern() {
        List<String> names = IntStream.range(0, 200_000)
                .mapToObj(index -> "billing-consumer-" + index)
                .toList();

        assertThat(NAMES)
                .filteredOn(matcher.selectGroups("bill.*", () -> NAMES))
                .containsExactly("billing", "billing.v2");
        assertThat(names)
                .filteredOn(matcher.selectGroups(".*-.*-.*999", () -> names))
                .hasSize(200);
    }

    /** A backtracking matcher needs 2^60 steps for two of these, and overflows its stack for the third. */
    @Test
    void answersPatternsThatMakeAMatcherBacktrack() {
        List<String> names = List.of("billing", "a".repeat(60), "b".repeat(32_767));

        assertThat(names).noneMatch(matcher.selectGroups("billing" + "(|)".repeat(60) + "x", () -> names));
        assertThat(names).noneMatch(matcher.selectGroups("(.*a){20}b", () -> names));
        assertThat(names)
                .filteredOn(matcher.selectGroups("((a|b)|c)*", () -> names))
                .hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"(?!track).*, lookaround", "((a{1000}){1000}){1000}, repetition counts"})
    void namesWhyItRefusesAPattern(String expression, String reason) {
        assertThatThrownBy(() -> matcher.selectGroups(expression, () -> NAMES))
                .isInstanceOf(PatternSyntaxException.class)
                .hasMessageContaining(reason);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.b", "a|b", "a\\Eb\\", "a\nb", "", "[a]", "zahlung:ü 1"})
    void parsesQuotedGroupIds(String groupId) {
        String expression = Pattern.quote(groupId) + "|x\\.y|x[.]z|app:ü";

        assertThat(GroupMatcher.parseGroupIds(expression).orElseThrow())
                .containsExactlyInAnyOrder(groupId, "x.y", "x.z", "app:ü")
                .allMatch(Pattern.compile(expression).asMatchPredicate());
    }

    @ParameterizedTest
    @ValueSource(strings = {"a.b", "a\\.*", "\\Qa\\E+", "a\\d", "a[bc]", "a[^]", "(?i)a", "a{2}", "a\\", "a|b?"})
    void otherPatternsAreNoGroupIds(String expression) {
        assertThat(GroupMatcher.parseGroupIds(expression)).isEmpty();
    }

    @Test
    void endsAtItsTimeoutAndStillSelectsByName() {
        GroupMatcher expired = new GroupMatcher(Duration.ofMillis(-1));

        assertThatThrownBy(() -> expired.selectGroups("b.*", () -> NAMES))
                .isInstanceOf(PatternSyntaxException.class)
                .hasMessageContaining("takes over");
        assertThat(NAMES)
                .filteredOn(expired.selectGroups("billing", () -> NAMES))
                .containsExactly("billing");
    }
}
