package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.testing.InjectsFaults;
import java.time.Instant;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;

/** A reset to a copy's end waits for all copies from its origin, so no other test may block one of them meanwhile. */
@InjectsFaults
class ResetToCopyEndIT extends NorthTopicFixture {
    @Test
    void refusesTheEndOfACopyUntilTheOpenTransactionOfItsOriginHasEnded() throws Exception {
        topic.awaitLog(EAST, LAST_VALUE);
        try (Producer<String, String> producer = topic.createProducer(Map.of("transactional.id", topic.name))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(topic.createRecord("earlier")).get();
            Instant time = Instant.ofEpochMilli(System.currentTimeMillis() + 1);

            resetOffsets(EAST, time, 1);
            assertThat(group.fetchCommit(EAST)).isNull();

            producer.commitTransaction();
            resetOffsets(EAST, time, 0);
            producer.beginTransaction();
            producer.send(topic.createRecord("later")).get();
            producer.commitTransaction();
        }

        group.consumeAt(EAST, LAST_VALUE + 2, LAST_VALUE + 3);
    }
}
