package io.sitemirror.worker.position.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import org.junit.jupiter.api.Test;

class EngineWarmUpTest {
    @Test
    void everyCommitIsTranslatedAtBothOtherSites() throws Exception {
        // 4 commits of 30 groups with 10 positions each.
        assertThat(new EngineWarmUp(new ManualScheduler()).runRound()).isEqualTo(2 * 4 * 30 * 10);
    }
}
