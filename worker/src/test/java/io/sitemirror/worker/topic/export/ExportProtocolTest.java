package io.sitemirror.worker.topic.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExportProtocolTest {
    private static final Map<String, String> CONFIGS = Map.of("cleanup.policy", "delete", "retention.ms", "604800000");
    private static final WorkerInfo NORTH_LEADER = new WorkerInfo(new HostPort("127.0.0.1", 11), 1);

    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final ExportPublisher publisher =
            new ExportPublisher(network.addWorker("north", NORTH_LEADER.address()), scheduler);
    private final AtomicInteger changeCount = new AtomicInteger();
    private final ExportSubscriptions subscriptions = new ExportSubscriptions(
            network.addWorker("harbor", new HostPort("127.0.0.1", 13)), scheduler, changeCount::incrementAndGet);

    @BeforeEach
    void subscribeToNorth() {
        subscriptions.setLeaders(Map.of("north", NORTH_LEADER));
        scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(subscriptions.getExports())
                .as("exports before the origin's catalog is loaded")
                .isEmpty();
    }

    @Test
    void sendsALargeListOnceAndThenOnlyChanges() {
        publishAndVerify(createExports(0, 5_000));
        long snapshotBytes = network.getSentBytes("north", "harbor");
        publishAndVerify(createExports(1, 5_001));

        assertThat(changeCount).as("complete states").hasValue(2);
        assertThat(network.getSentBytes("north", "harbor") - snapshotBytes).isLessThan(300);
    }

    @Test
    void dropsTopicsThatWereDeletedDuringAnOutage() {
        publishAndVerify(createExports(0, 10));
        network.cut("north", "harbor");
        scheduler.advanceTime(Duration.ofSeconds(30));
        assertThat(subscriptions.getExports()).containsEntry("north", createExports(0, 10));
        network.healAll();

        publishAndVerify(createExports(5, 20));
    }

    @Test
    void listIsNotCurrentWhileItsOriginCannotRenewIt() {
        publishAndVerify(createExports(0, 2));
        assertThat(subscriptions.hasCurrentExports("north")).isTrue();

        publisher.publishExports(null);
        scheduler.advanceTime(Duration.ofSeconds(5));
        assertThat(subscriptions.hasCurrentExports("north")).isFalse();
        assertThat(subscriptions.getExports()).containsEntry("north", createExports(0, 2));

        publishAndVerify(createExports(1, 3));
        assertThat(subscriptions.hasCurrentExports("north")).isTrue();
    }

    @Test
    void sendsAndRemovesRecordSizes() {
        SiteExports exports = createExports(0, 2);

        publishAndVerify(new SiteExports(
                exports.topics(),
                exports.acls(),
                true,
                true,
                Map.of("topic-1", List.of(0L, 70L)),
                "catalog-id",
                true,
                Set.of("topic-1"),
                List.of(-1L, 2L),
                List.of(new OriginTopic("north", "unexported", new Uuid(7, 7), 3, Map.of())),
                AclPolicy.ALLOW_BY_DEFAULT));
        publishAndVerify(exports);
    }

    /** Release a6ff76c encoded the message. It omits the ACLs of topics that are not mirrored, and has no sizes. */
    @Test
    void takesTheAclsOfThePreviousReleaseAsFiltered() throws IOException {
        List<SiteExports> received = new ArrayList<>();

        new ExportReceiver("north", received::add)
                .onMessage(Unpooled.wrappedBuffer(HexFormat.of()
                        .parseHex(
                                "0a390a170a0f726574656e74696f6e2e6279746573120431303030121e0a066f72646572731212090100000000"
                                        + "000000110200000000000000180c1a1d08021003180320022a066f72646572733208557365723a6170703a012a"
                                        + "28013001")));

        assertThat(received)
                .containsExactly(new SiteExports(
                        Map.of(
                                "orders",
                                new OriginTopic(
                                        "north", "orders", new Uuid(1, 2), 12, Map.of("retention.bytes", "1000"))),
                        Set.of(TestTopics.createAcl(
                                ResourceType.TOPIC, "orders", "app", AclPermissionType.DENY, AclOperation.READ)),
                        true,
                        false,
                        Map.of()));
    }

    private void publishAndVerify(SiteExports exports) {
        publisher.publishExports(target -> target.equals("harbor") ? exports : SiteExports.EMPTY);
        scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(subscriptions.getExports()).isEqualTo(Map.of("north", exports));
    }

    private static SiteExports createExports(int startIndex, int endIndex) {
        Map<String, OriginTopic> topics = new HashMap<>();
        Set<AclBinding> acls = new HashSet<>();
        for (int index = startIndex; index < endIndex; index++) {
            String name = "topic-" + index;
            topics.put(name, new OriginTopic("north", name, new Uuid(1, index), 1 + index % 12, CONFIGS));
            acls.add(TestTopics.createAcl(ResourceType.TOPIC, name, "app", AclPermissionType.ALLOW, AclOperation.READ));
        }
        return new SiteExports(topics, acls, true);
    }
}
