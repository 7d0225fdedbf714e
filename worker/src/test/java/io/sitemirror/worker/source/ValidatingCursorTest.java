package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.source.DataLaneFixture.Subscriber;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A target that has received offsets 0 to 2 subscribes again. Timestamps equal offsets. */
class ValidatingCursorTest {
    private static final byte[] VALUE = {1};
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("application", 1, (short) 0);

    private final DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity());
    private SimulatedLog log;
    private Subscriber subscriber;

    @BeforeEach
    void receiveThreeRecords() {
        lane.createExportedTopic("orders", 1);
        lane.appendRecords("orders", 0, 3, VALUE);
        log = lane.getLog("orders", 0);
        subscriber = lane.subscribe("orders", 0);
        lane.advanceMillis(1_000);
    }

    @AfterEach
    void closeLane() {
        lane.close();
    }

    @Test
    void continuesAfterAnEqualRecord() {
        assertStreamContinues();
    }

    @Test
    void continuesAfterADeletedRecord() {
        log.deleteRecordsBefore(3);
        assertStreamContinues();
    }

    @Test
    void continuesAfterACompactedRecord() {
        OriginTopic topic =
                new OriginTopic("north", "orders", log.getTopicId(), 1, Map.of("cleanup.policy", "compact"));
        lane.catalog.set(new TopicCatalog(true, Map.of("orders", topic), Map.of(), Map.of()));
        log.compact(record -> record.offset() == 2);
        assertStreamContinues();
    }

    /** Offset 3 is an aborted record, and offset 4 a marker. */
    @ParameterizedTest
    @CsvSource({"2, 7, 1", "2, 2, 7", "3, 3, 1", "4, 4, 1"})
    void reportsADivergenceIfTheLogHasAnotherEntry(long offset, long timestamp, byte value) {
        log.appendTransactionalRecords(PRODUCER, DataLaneFixture.createRecord(3, VALUE));
        log.appendMarker(PRODUCER, false);
        lane.advanceMillis(1_000);
        subscriber.lastRecord =
                new OriginRecord(offset, 0, timestamp, null, ByteBuffer.wrap(new byte[] {value}), new Header[0]);

        subscriber.resubscribe();
        lane.advanceMillis(1_000);

        assertThat(subscriber.events).containsExactly("diverged 5 to " + offset);
    }

    private void assertStreamContinues() {
        subscriber.resubscribe();
        lane.appendRecords("orders", 0, 1, VALUE);
        lane.advanceMillis(1_000);

        assertThat(subscriber.events).isEmpty();
        assertThat(subscriber.timestamps).containsExactly(0L, 1L, 2L, 3L);
    }
}
