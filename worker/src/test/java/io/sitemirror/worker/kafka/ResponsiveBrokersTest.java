package io.sitemirror.worker.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class ResponsiveBrokersTest {
    private static final Node LEAST_LOADED = new Node(0, "localhost", 9092);
    private static final Node OTHER = new Node(1, "localhost", 9093);
    private static final List<Node> NODES = List.of(LEAST_LOADED, OTHER, new Node(2, "localhost", 9094));

    private final ResponsiveBrokers brokers = new ResponsiveBrokers();

    @Test
    void replacesTheLeastLoadedBrokerOnlyWhileItIsSilentAndAnotherAnswers() {
        brokers.recordResponse(LEAST_LOADED.id(), 0);
        brokers.recordResponse(OTHER.id(), 900);

        assertThat(selectBroker(1_000)).isEqualTo(LEAST_LOADED);
        assertThat(selectBroker(1_001)).isEqualTo(OTHER);
        assertThat(selectBroker(1_901)).isEqualTo(LEAST_LOADED);
    }

    @Test
    void skipsABrokerThatTheEventLoopCannotUse() {
        brokers.recordResponse(OTHER.id(), 0);

        assertThat(brokers.selectBroker(LEAST_LOADED, NODES, node -> !node.equals(OTHER), 0))
                .isEqualTo(LEAST_LOADED);
    }

    private Node selectBroker(long nowMs) {
        return brokers.selectBroker(LEAST_LOADED, NODES, node -> true, nowMs);
    }
}
