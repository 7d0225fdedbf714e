package io.sitemirror.worker.topic.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.SimulatedNetwork;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site {@code harbor} learns about the copy of {@code north} at {@code east}. */
class RelayedTopicsTest {
    private static final String COPY_NAME = "north.orders";
    private static final OriginTopic ORIGIN =
            new OriginTopic("north", "orders", new Uuid(1, 1), 2, Map.of("cleanup.policy", "compact"));

    private MirrorConfig config = TestConfigs.createThreeSites("");
    private Map<Integer, AdoptedPrefix> adoptedPrefixes = Map.of();
    private AclPolicy peerPolicy = AclPolicy.NO_AUTHORIZER;
    private boolean withheld;
    private final ManualScheduler scheduler = new ManualScheduler();
    private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    private final Map<String, WorkerInfo> leaders = new HashMap<>();
    private final Map<String, ExportSubscriptions> subscriptions = new HashMap<>();
    private final RelayedTopics east = startLeader("east");
    private final RelayedTopics harbor = startLeader("harbor");

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void peerDescribesTheFormerTopicsOfItsCopy(boolean originReachable) {
        if (originReachable) {
            startLeader("north");
        }
        FormerTopics former = new FormerTopics(5, Map.of("cleanup.policy", Long.MAX_VALUE, "retention.ms", 7L));
        publishCopy(true, former);

        assertThat(harbor.getFormerTopics()).isEqualTo(Map.of(COPY_NAME, former));
        assertThat(harbor.listTopics())
                .extracting(RelayedTopics.RelayedTopic::origin)
                .isEqualTo(originReachable ? List.of() : List.of(ORIGIN));

        publishCopy(true, FormerTopics.NONE);
        assertThat(harbor.getFormerTopics()).isEmpty();
    }

    @Test
    void partitionsOfADeletedTopicAreFormerOnes() {
        publishCopy(false, FormerTopics.NONE);
        assertThat(harbor.getFormerTopics()).isEqualTo(Map.of(COPY_NAME, new FormerTopics(2, Map.of())));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void peerMarksAnAdoptedCopyOnceItsOriginIsLost(boolean originLost) {
        if (originLost) {
            declareOriginLost();
        }
        adoptedPrefixes = Map.of(0, new AdoptedPrefix(5, new OriginPosition(ORIGIN.topicId(), -1, 5)));

        publishCopy(!originLost, FormerTopics.NONE);

        assertThat(harbor.listTopics())
                .containsExactly(new RelayedTopics.RelayedTopic(ORIGIN, "east", true, false, originLost));
    }

    @ParameterizedTest
    @CsvSource({"true, DENY_BY_DEFAULT, true", "true, NO_AUTHORIZER, false", "false, DENY_BY_DEFAULT, false"})
    void peerListsAWithheldCopyOfALostOriginAsARestrictedOne(boolean originLost, AclPolicy policy, boolean listed) {
        if (originLost) {
            declareOriginLost();
        }
        peerPolicy = policy;
        withheld = true;

        publishCopy(!originLost, FormerTopics.NONE);

        assertThat(harbor.listTopics())
                .isEqualTo(listed ? List.of(new RelayedTopics.RelayedTopic(ORIGIN, "east", false)) : List.of());
    }

    private void declareOriginLost() {
        config = TestConfigs.parse("""
                    sites:
                      east: {bootstrap.servers: "127.0.0.1:2", workers: "127.0.0.1:12"}
                      harbor: {bootstrap.servers: "127.0.0.1:3", workers: "127.0.0.1:13"}
                    lost-sites: [north]
                    tls: {enabled: false}
                    """, "harbor");
    }

    private RelayedTopics startLeader(String site) {
        WorkerInfo leader = new WorkerInfo(new HostPort("127.0.0.1", 11 + leaders.size()), 1);
        Transport transport = network.addWorker(site, leader.address());
        leaders.put(site, leader);
        subscriptions.put(site, new ExportSubscriptions(transport, scheduler, () -> {}));
        new ExportPublisher(transport, scheduler)
                .publishExports(target -> SiteExports.createTopicList(Map.of(), List.of(), AclPolicy.NO_AUTHORIZER));
        return new RelayedTopics(site, () -> config, transport, scheduler, subscriptions.get(site), () -> {});
    }

    private void publishCopy(boolean exported, FormerTopics former) {
        Map<String, WorkerInfo> otherLeaders = new HashMap<>(leaders);
        otherLeaders.remove("harbor");
        subscriptions.get("harbor").setLeaders(otherLeaders);
        RemoteTopic copy = new RemoteTopic(ORIGIN, COPY_NAME, new Uuid(2, 2), 8, 0, exported)
                .withAdoptedPrefixes(adoptedPrefixes)
                .withAclsMissing(withheld);
        east.publishCopies(
                new TopicCatalog(true, Map.of(), Map.of(COPY_NAME, copy), Map.of()),
                Map.of(COPY_NAME, former),
                peerPolicy);
        scheduler.advanceTime(Duration.ofSeconds(10));
    }
}
