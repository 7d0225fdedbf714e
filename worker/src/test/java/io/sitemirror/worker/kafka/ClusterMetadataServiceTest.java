package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class ClusterMetadataServiceTest implements ClusterMetadataService.BrokerLister {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final ObservableValue<ClusterView> view = new ObservableValue<>(ClusterView.UNKNOWN);
    private final List<Node> brokers =
            IntStream.range(0, 5).mapToObj(id -> new Node(id, "localhost", id)).toList();
    private final List<Node> listedBrokers = new ArrayList<>(brokers);
    private final Set<Integer> frozenPorts = new HashSet<>();
    private int serverCount = 3;
    private int stalePort = -1;
    private int slowPort = -1;
    private int requestCount;
    private Supplier<Duration> latency = () -> Duration.ofMillis(1);

    @Test
    void replacesAFrozenBrokerBeforeTheControllerFencesIt() {
        startService();
        Node frozen = view.get().preferredBroker();

        frozenPorts.add(frozen.port());
        scheduler.advanceTime(Duration.ofMillis(610));
        assertThat(view.get().preferredBroker()).isNotNull().isNotEqualTo(frozen);
        assertThat(view.get().brokerIds()).hasSize(5);

        listedBrokers.remove(frozen);
        scheduler.advanceTime(Duration.ofMillis(210));
        assertThat(view.get().brokerIds()).hasSize(4).doesNotContain(frozen.id());
    }

    @Test
    void reportsContentionOnlyWhileRequestsQueueAtBothPolledBrokers() {
        latency = () -> Duration.ofMillis(30);
        ClusterMetadataService service = new ClusterMetadataService(scheduler, this, view);
        scheduler.advanceTime(Duration.ofSeconds(2));
        assertThat(service.isContended()).as("with distant brokers").isFalse();

        slowPort = view.get().preferredBroker().port();
        scheduler.advanceTime(Duration.ofSeconds(2));
        assertThat(service.isContended()).as("with one slow broker").isFalse();

        latency = () -> Duration.ofMillis(50);
        scheduler.advanceTime(Duration.ofMillis(400));
        assertThat(service.isContended()).as("after a short pause").isFalse();
        scheduler.advanceTime(Duration.ofMillis(600));
        assertThat(service.isContended()).isTrue();

        latency = () -> Duration.ofMillis(30);
        scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(service.isContended()).isFalse();
    }

    @Test
    void replacesAFencedBrokerThatStillListsItself() {
        startService();
        Node isolated = view.get().preferredBroker();

        stalePort = isolated.port();
        listedBrokers.remove(isolated);
        scheduler.advanceTime(Duration.ofSeconds(1));

        assertThat(view.get().preferredBroker()).isIn(listedBrokers);
        assertThat(view.get().brokerIds()).hasSize(4).doesNotContain(isolated.id());
    }

    @Test
    void findsTheOnlyResponsiveBroker() {
        frozenPorts.addAll(List.of(2, 3));
        listedBrokers.remove(4);
        startService();
        listedBrokers.add(brokers.get(4));
        scheduler.advanceTime(Duration.ofSeconds(1));

        frozenPorts.addAll(List.of(0, 1));
        scheduler.advanceTime(Duration.ofSeconds(2));

        assertThat(view.get().preferredBroker()).isEqualTo(brokers.get(4));
    }

    @Test
    void pollsTwoBrokersAndKeepsThemIfAllAreSlow() {
        startService();
        ClusterView initialView = view.get();
        requestCount = 0;
        scheduler.advanceTime(Duration.ofSeconds(1));
        assertThat(requestCount).isEqualTo(10);

        latency = () -> Duration.ofSeconds(3);
        scheduler.advanceTime(Duration.ofSeconds(30));

        assertThat(view.get()).isSameAs(initialView);
    }

    @Test
    void rarelyReplacesBrokersWhoseLatencyVaries() {
        startService();
        List<ClusterView> views = new ArrayList<>();
        view.subscribe(scheduler, views::add);
        Random random = new Random(0);

        latency = () -> Duration.ofMillis(random.nextInt(4) == 0 ? 1_100 : 10);
        scheduler.advanceTime(Duration.ofSeconds(10));

        assertThat(views).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void excludesOneSilentBootstrapServerOnlyIfTwoOthersAnswer() {
        assertThat(startService()).isEmpty();
        frozenPorts.add(0);
        assertThat(startService().orElseThrow()).extracting(Node::port).containsExactlyInAnyOrder(1, 2);
        serverCount = 2;
        assertThat(startService()).isEmpty();
    }

    @Override
    public List<Node> getKnownNodes() {
        return IntStream.range(0, serverCount)
                .mapToObj(index -> new Node(-1 - index, "localhost", index))
                .toList();
    }

    @Override
    public void listBrokers(Node node, Consumer<Collection<Node>> onResult, Runnable onFailure) {
        requestCount++;
        if (frozenPorts.contains(node.port())) {
            scheduler.schedule(Duration.ofSeconds(10), onFailure);
        } else {
            scheduler.schedule(
                    latency.get().plusMillis(node.port() == slowPort ? 100 : 0),
                    () -> onResult.accept(List.copyOf(node.port() == stalePort ? brokers : listedBrokers)));
        }
    }

    private Optional<List<Node>> startService() {
        ClusterMetadataService service = new ClusterMetadataService(scheduler, this, view);
        scheduler.advanceTime(Duration.ofSeconds(1));
        return service.getResponsiveServers().getNow(null);
    }
}
