package io.sitemirror.worker.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadCheckTest {
    @ParameterizedTest
    @CsvSource({
        "3, 4, would shrink slowly or never",
        "1, 4, Recovery takes about 0.67 times an outage",
        "300, 400, Recovery takes about 3.33 times an outage"
    })
    void comparesTheLoadWithTheLeasablePartOfTheBudget(long loadMbit, long budgetMbit, String expectedMessage) {
        Findings findings = new Findings();

        new LoadCheck(null, findings).checkBudget("uplink", loadMbit * 1e6, budgetMbit * 1_000_000, "on the wire");

        assertThat(findings.getFindings()).singleElement().asString().contains(expectedMessage);
    }
}
