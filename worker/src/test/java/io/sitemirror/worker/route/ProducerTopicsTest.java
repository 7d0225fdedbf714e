package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** East's view of a route that starts at North. */
class ProducerTopicsTest {
    private final MirrorConfig config =
            TestConfigs.createThreeSites("routes: {shop: {sites: [north, east], producer-topics: ['orders.*']}}");
    private final ProducerTopics topics = new ProducerTopics("east");
    private final Set<String> localTopics = new HashSet<>();
    private final Map<String, SiteExports> exports = new HashMap<>(
            Map.of("north", createExports("north", "orders", "logs"), "harbor", createExports("harbor", "orders-2")));
    private Route route = Route.createInitial("shop", config);
    private boolean reachable = true;

    @Test
    void matchingTopicOfTheActiveSiteIsDueAfterTheDelay() {
        assertThat(listDueTopics(0)).isEmpty();
        assertThat(listDueTopics(14)).isEmpty();
        assertThat(listDueTopics(15)).containsExactly("orders");
    }

    @Test
    void waitingTopicIsDueOnceItsSiteFailsAndUntilItExists() {
        listDueTopics(0);
        reachable = false;

        assertThat(listDueTopics(1)).containsExactly("orders");
        switchRoute();
        assertThat(listDueTopics(600)).containsExactly("orders");
    }

    @Test
    void topicThatIsListedJustAfterASwitchIsDueAtOnce() {
        exports.put("north", createExports("north"));
        listDueTopics(0);
        switchRoute();
        exports.put("north", createExports("north", "orders"));

        assertThat(listDueTopics(2)).containsExactly("orders");
    }

    @Test
    void deletionAtEachSiteInTurnIsFinal() {
        localTopics.add("orders");
        listDueTopics(0);
        localTopics.clear();
        assertThat(listDueTopics(100)).isEmpty();
        exports.put("north", createExports("north"));

        assertThat(listDueTopics(200)).isEmpty();
    }

    @Test
    void deletionIsUndoneNeitherByAnOutdatedListNorByAFormerSite() {
        localTopics.add("orders");
        listDueTopics(0);
        reachable = false;
        localTopics.clear();
        assertThat(listDueTopics(100)).isEmpty();
        assertThat(listDueTopics(200)).isEmpty();

        switchRoute();
        reachable = true;
        assertThat(listDueTopics(300)).isEmpty();
        assertThat(listDueTopics(400)).isEmpty();
    }

    @Test
    void topicWithRecordsTakesOnlyRaisedLimits() {
        Map<String, String> initial =
                Map.of("retention.ms", "100", "retention.bytes", "100", "cleanup.policy", "delete", "segment.ms", "1");
        Map<String, String> changed =
                Map.of("retention.ms", "-1", "retention.bytes", "1", "cleanup.policy", "compact", "segment.ms", "1");
        PreparedTopic prepared = new PreparedTopic("id", initial);

        assertThat(prepared.selectChanges(changed, initial, true)).isEqualTo(Map.of("retention.ms", "-1"));
        assertThat(prepared.selectChanges(changed, initial, false))
                .containsOnlyKeys("retention.ms", "retention.bytes", "cleanup.policy");
    }

    private void switchRoute() {
        route = route.createSuccessor("east", List.of(), 1);
    }

    private List<String> listDueTopics(long timeSeconds) {
        return topics
                .listExpected(
                        config,
                        Map.of("shop", route),
                        exports,
                        localTopics::contains,
                        site -> reachable,
                        TimeUnit.SECONDS.toNanos(timeSeconds))
                .values()
                .stream()
                .filter(ProducerTopics.Expected::due)
                .map(expected -> expected.origin().name())
                .toList();
    }

    private static SiteExports createExports(String site, String... names) {
        return new SiteExports(
                Stream.of(names)
                        .collect(Collectors.toMap(
                                name -> name, name -> new OriginTopic(site, name, Uuid.ONE_UUID, 3, Map.of()))),
                Set.of(),
                true);
    }
}
