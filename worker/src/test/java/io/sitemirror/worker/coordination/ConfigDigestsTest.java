package io.sitemirror.worker.coordination;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.TestConfigs;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ConfigDigestsTest {
    @Test
    void releaseWithFewerSettingsIsNoMismatch() {
        Map<String, Long> local = ConfigDigests.computeDigests(TestConfigs.createThreeSites(""));
        Map<String, Long> firstRelease = Map.of(
                "groups",
                UUID.nameUUIDFromBytes("GroupsConfig[include=[.*], exclude=[], owners=[]]".getBytes(UTF_8))
                        .getLeastSignificantBits());

        assertThat(ConfigDigests.findDifferences(local, firstRelease)).isEmpty();
        assertThat(ConfigDigests.findDifferences(firstRelease, local)).isEmpty();
    }
}
