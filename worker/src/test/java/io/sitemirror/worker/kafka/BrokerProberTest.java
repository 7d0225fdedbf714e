package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class BrokerProberTest {
    private static final List<Node> NODES =
            List.of(new Node(-1, "bootstrap", 9092), new Node(1, "first", 9092), new Node(2, "second", 9092));

    private final ManualScheduler scheduler = new ManualScheduler();
    private int silentBrokerId;
    private int unansweredCount;

    @Test
    void omitsABrokerWhileItIsSilentAndSendsItOneRequestAtATime() {
        BrokerProber prober = new BrokerProber(scheduler, new ClusterMetadataService.BrokerLister() {
            @Override
            public List<Node> getKnownNodes() {
                return NODES;
            }

            @Override
            public void listBrokers(Node node, Consumer<Collection<Node>> onResult, Runnable onFailure) {
                if (node.id() == silentBrokerId) {
                    unansweredCount++;
                    scheduler.schedule(Duration.ofSeconds(30), onFailure);
                } else {
                    scheduler.schedule(Duration.ofMillis(10), () -> onResult.accept(NODES));
                }
            }
        });
        scheduler.advanceTime(Duration.ofSeconds(3));
        assertThat(prober.getReachableIds()).containsExactlyInAnyOrder(1, 2);

        silentBrokerId = 2;
        scheduler.advanceTime(Duration.ofSeconds(10));
        assertThat(prober.getReachableIds()).containsExactly(1);
        assertThat(unansweredCount).isOne();

        silentBrokerId = 0;
        scheduler.advanceTime(Duration.ofSeconds(30));
        assertThat(prober.getReachableIds()).containsExactlyInAnyOrder(1, 2);
    }
}
