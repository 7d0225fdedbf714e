package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.TestConfigs;
import org.junit.jupiter.api.Test;

class TopicPatternsTest {
    @Test
    void refusesATypographicDashInsideACharacterClass() {
        assertThatThrownBy(() -> TestConfigs.createThreeSites("topics: {exclude: 'salaries-[0\u20139]'}"))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageContaining("U+2013");
    }
}
