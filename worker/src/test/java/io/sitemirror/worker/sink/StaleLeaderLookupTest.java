package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.testing.ForwardingLogReader;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** The former leader of a recreated copy answers requests by name from the deleted topic's log. */
class StaleLeaderLookupTest extends SinkScenario {
    @Test
    void takeoverIgnoresTheEndOffsetOfTheDeletedTopic() {
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public Cancellable listOffset(
                    TopicPartition partition,
                    long timestampMs,
                    IsolationLevel isolation,
                    Consumer<Long> onResult,
                    Consumer<KafkaException> onError) {
                return fixture.simulation.schedule(Duration.ZERO, () -> onResult.accept(500L));
            }
        };

        assertCopiesAfterOneFence();
    }

    @Test
    void takeoverIgnoresTheProducerStatesOfTheDeletedTopic() {
        Map<Long, ProducerState> states = LongStream.range(0, 2_000)
                .boxed()
                .collect(Collectors.toMap(
                        producerId -> producerId, producerId -> new ProducerState((short) 30_000, 7, false, true, 0)));
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public Cancellable findProducerStates(
                    TopicPartition partition,
                    Consumer<Map<Long, ProducerState>> onResult,
                    Consumer<KafkaException> onError) {
                return fixture.simulation.schedule(Duration.ZERO, () -> onResult.accept(states));
            }
        };

        assertCopiesAfterOneFence();
    }

    private void assertCopiesAfterOneFence() {
        fixture.startOwner();
        copyRecords(3);
        assertThat(fixture.getLog(0).getEndOffset()).isEqualTo(4);
    }
}
