package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ManyLaggingTopicsTest {
    private static final int TOPIC_COUNT = 16_500;

    @Test
    void copiesTopicsWhoseNamesTogetherExceedTheMessageSizeLimit() {
        try (DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity())) {
            Map<String, OriginTopic> topics = new HashMap<>();
            for (int index = 0; index < TOPIC_COUNT; index++) {
                String name = "%0249d".formatted(index);
                topics.put(name, new OriginTopic("north", name, lane.cluster.createTopic(name, 1), 1, Map.of()));
                lane.appendRecords(name, 0, 1, new byte[1]);
            }
            // All streams lag until the origin has loaded its catalog.
            List<DataLaneFixture.Subscriber> subscribers = topics.keySet().stream()
                    .map(name -> lane.subscribe(name, 0))
                    .toList();
            lane.advanceMillis(3_000);
            lane.catalog.set(new TopicCatalog(true, topics, Map.of(), Map.of()));
            lane.advanceMillis(10_000);

            assertThat(subscribers.stream()
                            .filter(subscriber -> subscriber.timestamps.size() == 1)
                            .count())
                    .isEqualTo(TOPIC_COUNT);
        }
    }
}
