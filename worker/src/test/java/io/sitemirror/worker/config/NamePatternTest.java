package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NamePatternTest {
    @Test
    void matchesARepeatedGroupAgainstTheLongestGroupId() {
        NamePattern pattern = new NamePattern("(\\w|-)+-test");
        String prefix = "a".repeat(Short.MAX_VALUE - 5);

        assertThat(pattern.matches(prefix + "-test")).isTrue();
        assertThat(pattern.matches(prefix + "-live")).isFalse();
    }
}
