package io.sitemirror.worker.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlowTargetsTest {
    private static final String REMAINING_SITES = """
            sites:
              north: {bootstrap.servers: "a:1", workers: "a:2"}
              east: {bootstrap.servers: "b:1", workers: "b:2"}
            tls: {enabled: false}
            """;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "flows: [{from: harbor, to: east}] | flows: [{from: north, to: east}] | east",
                "flows: [{from: harbor, to: east}] | '' | east",
                "'' | flows: [{from: north, to: east}] | north east",
                "'' | 'lost-sites: harbor\nflows: [{from: harbor, to: north}]' | north"
            })
    void onlyTheTargetsOfARemovedOriginHoldItsCopies(String formerYaml, String currentYaml, String expectedSites) {
        MirrorConfig former = TestConfigs.createThreeSites(formerYaml);
        Map<String, String> configs = CopyConfigs.selectExported(
                FlowTargets.addToConfigs(Map.of("cleanup.policy", "delete"), former, "harbor", "orders"));
        OriginTopic topic = new OriginTopic("harbor", "orders", Uuid.ONE_UUID, 1, configs);

        assertThat(FlowTargets.findHolders(TestConfigs.parse(REMAINING_SITES + currentYaml), topic))
                .containsExactlyInAnyOrder(expectedSites.split(" ", -1));
    }
}
