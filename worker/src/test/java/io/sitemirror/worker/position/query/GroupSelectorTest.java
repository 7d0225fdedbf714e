package io.sitemirror.worker.position.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupSelectorTest {
    @Test
    void matchesManyGroupsWithAnOrdinaryPattern() {
        assertThat(IntStream.range(0, 200_000)
                        .mapToObj(index -> "billing-consumer-" + index)
                        .filter(new GroupSelector(".*-.*-.*999"))
                        .count())
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"(.*a){20}b, 60", "((a|b)|c)*, 32767"})
    void refusesUnboundedBacktracking(String expression, int nameLength) {
        assertThatThrownBy(() -> new GroupSelector(expression).test("a".repeat(nameLength)))
                .isInstanceOf(PatternSyntaxException.class)
                .hasMessageContaining("backtracks");
    }
}
