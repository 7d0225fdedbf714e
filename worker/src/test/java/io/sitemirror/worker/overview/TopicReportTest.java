package io.sitemirror.worker.overview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class TopicReportTest {
    private static final long FLOW_LAG_MS = 90_000;

    @Test
    void copyThatNoWorkerReportsCompletelyHasTheLagOfItsFlow() {
        TopicReport.Origin origin = aggregate(
                new TopicStatus("north.orders", "north", 1, 0, 3L, 100),
                new TopicStatus("north.orders", "north", 1, 0, 4L, 200),
                new TopicStatus("north.refunds", "north", 1, 0, 0L, 100),
                new TopicStatus("north.scans", "north", 2, 1, null, SiteStatus.Flow.UNKNOWN_LAG_MS));

        assertThat(origin.topics())
                .extracting(TopicStatus::topic, TopicStatus::backlogRecords, TopicStatus::lagMs)
                .containsExactly(
                        tuple("north.scans", null, FLOW_LAG_MS),
                        tuple("north.app-changelog", null, FLOW_LAG_MS),
                        tuple("north.refunds", null, FLOW_LAG_MS),
                        tuple("north.orders", 7L, 200L));
        assertThat(origin.laggingTopicCount()).isEqualTo(3);
        assertThat(origin.blockedTopicCount()).isEqualTo(1);
    }

    @Test
    void topicIsAbsentUnlessTheSiteHasItsNameOrItsApplicationCreatesIt() {
        assertThat(aggregate().absentTopics()).containsExactly("scans");
    }

    private static TopicReport.Origin aggregate(TopicStatus... shares) {
        TopicCatalog catalog = new TopicCatalog(
                true,
                Map.of("orders", createOrigin("east", "orders")),
                Stream.of("orders", "refunds", "scans", "app-changelog")
                        .map(name -> new RemoteTopic(
                                createOrigin("north", name), "north." + name, Uuid.ONE_UUID, 2, 1, true))
                        .collect(Collectors.toMap(RemoteTopic::name, copy -> copy)),
                Map.of("refunds", "excluded"));
        return TopicReport.aggregateShares(
                        catalog,
                        Statuses.createStatus("east", Map.of("north", FLOW_LAG_MS))
                                .flows(),
                        List.of(shares))
                .origins()
                .get(0);
    }

    private static OriginTopic createOrigin(String site, String name) {
        return new OriginTopic(site, name, Uuid.ONE_UUID, 2, Map.of());
    }
}
