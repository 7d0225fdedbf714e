package io.sitemirror.worker.position.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupMatcherTest {
    private static final List<String> NAMES = List.of("billing", "billing.v2", "tracking");

    @Test
    void selectsByPatternAndPassesOnTheSelectorsLimit() {
        GroupMatcher matcher = new GroupMatcher(Duration.ofMinutes(1));

        assertThat(NAMES)
                .filteredOn(matcher.selectGroups("(?!track).*", () -> NAMES))
                .containsExactly("billing", "billing.v2");
        assertThatThrownBy(() -> matcher.selectGroups("(.*a){20}b", () -> List.of("a".repeat(60))))
                .isInstanceOf(PatternSyntaxException.class)
                .hasMessageContaining("backtracks");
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

    /** The selector is the only means of ending a match. This one has 2^24 paths, which exceeds its limit of steps. */
    @Test
    void matchThatBacktracksWithoutReadingEndsAtTheLimit() {
        GroupSelector selector = new GroupSelector("billing" + "(|)".repeat(24) + "x");

        KnownBug.expectFailure(
                "group-pattern-backtracks-without-input",
                "to raise a throwable",
                () -> assertThatThrownBy(() -> selector.test("billing")).isInstanceOf(PatternSyntaxException.class));
    }

    /** The pattern has 2^26 paths, none of which reads a character. */
    @Test
    void abandonsAPatternThatBacktracksWithoutReadingAndStillSelectsByName() {
        GroupMatcher matcher = new GroupMatcher(Duration.ofMillis(1));

        assertThatThrownBy(() -> matcher.selectGroups("(|)".repeat(26) + "(?!)", () -> List.of("billing")))
                .isInstanceOf(PatternSyntaxException.class)
                .hasMessageContaining("takes over 1 ms");
        assertThat(NAMES)
                .filteredOn(matcher.selectGroups("billing", () -> NAMES))
                .containsExactly("billing");
    }
}
