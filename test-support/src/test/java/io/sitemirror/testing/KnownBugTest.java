package io.sitemirror.testing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    void acceptsTheExpectedFailure() {
        assertThatCode(() -> KnownBug.expectFailure("slug", "skipped", () -> fail("skipped 3 records")))
                .doesNotThrowAnyException();
    }

    @Test
    void failsOnceTheAssertionPasses() {
        assertThatThrownBy(() -> KnownBug.expectFailure("slug", "skipped", () -> {}))
                .hasMessageContaining("no longer shows");
    }

    @Test
    void failsForAnotherFailure() {
        assertThatThrownBy(() -> KnownBug.expectFailure("slug", "skipped", () -> fail("repeated 3 records")))
                .hasMessageContaining("repeated 3 records");
        assertThatThrownBy(() -> KnownBug.expectFailure("slug", "skipped", () -> {
                    throw new IOException("skipped");
                }))
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void refusesABlankExpectedMessage() {
        assertThatThrownBy(() -> KnownBug.expectFailure("slug", "", () -> fail("anything")))
                .isInstanceOf(IllegalArgumentException.class);
    }
}
