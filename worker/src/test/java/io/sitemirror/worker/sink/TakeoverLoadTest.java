package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transactions that a takeover of 32 shards sends to the brokers. */
class TakeoverLoadTest {
    private static final int PARTITION_COUNT = 96;

    private final SinkFixture fixture = new SinkFixture(new Random(1), PARTITION_COUNT, 32);
    private final List<String> endedTransactionalIds = new ArrayList<>();
    private boolean shardCoordinatorsFrozen;

    @BeforeEach
    void interceptTransactions() {
        fixture.interceptTransactions((method, arguments) -> {
            if (method.equals("endTransaction")) {
                endedTransactionalIds.add(((ProducerIdentity) arguments[0]).transactionalId());
            }
            return !shardCoordinatorsFrozen || arguments[0].toString().contains("claim");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 600})
    void takesOverWithAtMostThreeTransactions(int replicationDelayMs) {
        copyAndCrash();
        fixture.cluster.setReplicationDelay(Duration.ofMillis(replicationDelayMs));

        copyAndCrash();

        assertThat(endedTransactionalIds).hasSizeBetween(1, 3);
    }

    @Test
    void takesOverWhileTheCoordinatorsOfTheShardsAreFrozen() {
        copyAndCrash();
        shardCoordinatorsFrozen = true;

        copyAndCrash();
    }

    @Test
    void limitsTheFencesInFlight() {
        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> true);
        fixture.startOwner();
        fixture.advanceMillis(900);

        assertThat(endedTransactionalIds).hasSize(4);
    }

    private void copyAndCrash() {
        endedTransactionalIds.clear();
        fixture.appendToAllPartitions(1);
        SinkFixture.Worker worker = fixture.startOwner();
        fixture.advanceMillis(8_000);
        fixture.assertCopiesComplete();
        worker.process().kill();
    }
}
