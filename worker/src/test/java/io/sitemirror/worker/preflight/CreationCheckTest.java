package io.sitemirror.worker.preflight;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.junit.jupiter.api.Test;

class CreationCheckTest {
    @Test
    void failsForBrokersThatLackTheConfigsOfTheOldestSupportedRelease() {
        Findings findings = new Findings();
        CreationCheck.checkVersion(new Config(List.of(new ConfigEntry("remote.log.copy.disable", "false"))), findings);
        assertThat(findings.isPassed()).isTrue();

        CreationCheck.checkVersion(new Config(List.of(new ConfigEntry("remote.storage.enable", "false"))), findings);
        assertThat(findings.isPassed()).isFalse();
    }
}
