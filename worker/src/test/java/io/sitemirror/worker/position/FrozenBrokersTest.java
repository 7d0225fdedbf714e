package io.sitemirror.worker.position;

import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A broker of the group's site freezes, and then one of the target's. */
class FrozenBrokersTest extends PositionScenario {
    private static final int BROKER_COUNT = 3;
    private static final Duration FAILOVER_TIME = Duration.ofSeconds(12);

    static Stream<Arguments> listFailures() {
        return IntStream.range(0, BROKER_COUNT * BROKER_COUNT)
                .boxed()
                .flatMap(index -> Stream.of(0, 6, 12)
                        .map(delaySeconds -> Arguments.of(index / BROKER_COUNT, index % BROKER_COUNT, delaySeconds)));
    }

    @ParameterizedTest
    @MethodSource("listFailures")
    void positionArrivesWithinTwoSecondsOfTheLastFailover(int northBrokerId, int eastBrokerId, int delaySeconds) {
        north.cluster.getBrokers().setBrokerCount(BROKER_COUNT);
        east.cluster.getBrokers().setBrokerCount(BROKER_COUNT);
        mesh.advanceSeconds(10);

        north.commitPosition(GROUP, ORIGIN, 200);
        north.cluster.getBrokers().failBroker(northBrokerId, FAILOVER_TIME);
        mesh.advanceSeconds(delaySeconds);
        east.cluster.getBrokers().failBroker(eastBrokerId, FAILOVER_TIME);
        mesh.simulation.advanceTime(FAILOVER_TIME.plusSeconds(2));

        assertPositions(200, 200, 200);
    }
}
