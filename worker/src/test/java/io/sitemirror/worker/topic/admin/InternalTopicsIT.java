package io.sitemirror.worker.topic.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

class InternalTopicsIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Test
    void correctsTopicThatWasCreatedWithBrokerDefaults() throws Exception {
        String name = TopicNames.INTERNAL_PREFIX + "auto-created";
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
        try (Admin admin = EmbeddedKafka.getShared().createAdmin();
                InternalTopics topics = new InternalTopics(
                        admin, new ObservableValue<>(TestConfigs.createThreeSites("")), new ProblemRegistry())) {
            TestTopics.createTopic(admin, name, 1);

            assertThat(topics.ensureTopic(name, 2, Map.of())).succeedsWithin(TIMEOUT);

            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThat(TopicAdmin.describeTopic(admin, name).get().partitions())
                        .hasSize(2);
                assertThat(admin.describeConfigs(List.of(resource))
                                .all()
                                .get()
                                .get(resource)
                                .get("cleanup.policy")
                                .value())
                        .isEqualTo("compact");
            });
        }
    }

    @Test
    void addsMissingPartitionsToACompactedTopic() throws Exception {
        String name = TopicNames.INTERNAL_PREFIX + "expanded";
        try (Admin admin = EmbeddedKafka.getShared().createAdmin();
                InternalTopics topics = new InternalTopics(
                        admin, new ObservableValue<>(TestConfigs.createThreeSites("")), new ProblemRegistry())) {
            assertThat(topics.ensureTopic(name, 1, Map.of())).succeedsWithin(TIMEOUT);

            assertThat(topics.ensureTopic(name, 3, Map.of())
                            .get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                            .partitions())
                    .hasSize(3);
        }
    }
}
