package io.sitemirror.worker.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrivateTopicsTest {
    @Test
    void recognizesFlaggedTopicsAndTheUsualNamesOfConnect() {
        List<String> privateNames = List.of(
                "flagged",
                "connect-cluster-configs",
                "docker-connect-offsets",
                "my_connect_statuses",
                "_kafkaconnect.config.storage");
        List<ListedTopic> listing = Stream.concat(
                        privateNames.stream(),
                        Stream.of("interconnect-status", "device-configs", "device-status", "connect-events"))
                .map(name -> new ListedTopic(name, Uuid.ONE_UUID, 1, name.equals("flagged")))
                .toList();

        assertThat(PrivateTopics.findPrivateTopics(
                        TestConfigs.createThreeSites("").topics(), listing))
                .containsOnlyKeys(privateNames);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                ".*;false",
                ".+;false",
                "_.*;false",
                "__?.*;false",
                "__x|.*;false",
                "(?!__x).*;false",
                "__.*;true",
                "__a\\.b;true"
            })
    void includesANameWithTwoUnderscoresOnlyByAPatternThatStartsWithThem(String pattern, boolean included) {
        assertThat(TestConfigs.createThreeSites("topics: {include: ['" + pattern + "']}")
                        .topics()
                        .isIncluded("__a.b"))
                .isEqualTo(included);
    }
}
