package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.testing.EmbeddedKafka;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

class FormerMembersIT {
    private static final String NAME = "former-members";
    private static final Route ROUTE = new Route("default", 3, "north", new SiteSlots(7, List.of("north", "east")), 0);

    /** A closed static member stays in its group, as one does whose gateway has moved it to another site. */
    @Test
    void removesOnlyTheRoutesStaticMemberFromAMixedGroup() throws Exception {
        try (Admin admin = EmbeddedKafka.getShared().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(NAME, 2, (short) 1))).all().get();
            try (var direct = createMember("direct", "direct");
                    var moved = createMember(FormerMembers.tagClientId("moved", ROUTE), "moved")) {
                await().atMost(Duration.ofSeconds(60)).pollInSameThread().until(() -> {
                    direct.poll(Duration.ofMillis(50));
                    moved.poll(Duration.ofMillis(50));
                    return direct.assignment().size() == 1 && moved.assignment().size() == 1;
                });
            }

            FormerMembers.removeMembers(admin, ROUTE);

            Collection<MemberDescription> members = admin.describeConsumerGroups(List.of(NAME))
                    .all()
                    .get()
                    .get(NAME)
                    .members();
            assertThat(members).extracting(MemberDescription::clientId).containsExactly("direct");
        }
    }

    private static KafkaConsumer<String, String> createMember(String clientId, String instanceId) {
        Map<String, Object> properties = new HashMap<>(EmbeddedKafka.getShared().getClientProperties());
        properties.putAll(Map.of(
                "group.id",
                NAME,
                "client.id",
                clientId,
                "group.instance.id",
                instanceId,
                "heartbeat.interval.ms",
                "100"));
        KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of(NAME));
        return consumer;
    }
}
