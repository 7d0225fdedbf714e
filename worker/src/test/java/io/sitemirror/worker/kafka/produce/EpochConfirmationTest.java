package io.sitemirror.worker.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.produce.ProduceQueue.Append;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EpochConfirmationTest {
    private static final String TOPIC = "north.orders";
    private static final int LOG_COUNT = 2 * ActiveLogs.MIN_LOG_COUNT;

    private final ActiveLogs activeLogs = new ActiveLogs();
    private final List<LogContinuity> continuities =
            IntStream.range(0, LOG_COUNT).mapToObj(index -> new LogContinuity()).toList();
    private long nowNanos;

    @BeforeEach
    void appendToAllLogs() {
        IntStream.range(0, LOG_COUNT).forEach(index -> answerQuery(prepareAppend(index, 0), Errors.NONE));
        nowNanos += Duration.ofSeconds(2).toNanos();
    }

    @Test
    void oneQueryConfirmsAllActiveLogsForOneSecond() {
        assertThat(answerQuery(prepareAppend(0, 0), Errors.NONE)).isEqualTo(LOG_COUNT);

        assertThat(prepareAppend(1, 0).getUnconfirmedAppends()).isEmpty();
        nowNanos += LogContinuity.MAX_AGE.toNanos();
        assertThat(prepareAppend(2, 0).getUnconfirmedAppends()).hasSize(1);
    }

    @Test
    void errorConfirmsNothing() {
        answerQuery(prepareAppend(0, 0), Errors.FENCED_LEADER_EPOCH);

        assertThat(prepareAppend(1, 0).getUnconfirmedAppends()).hasSize(1);
    }

    @Test
    void answerForAnEarlierLeaderEpochConfirmsNothing() {
        EpochConfirmation renewal = prepareAppend(0, 0);
        prepareAppend(1, 1);
        answerQuery(renewal, Errors.NONE);

        assertThat(prepareAppend(1, 1).getUnconfirmedAppends()).hasSize(1);
        assertThat(prepareAppend(2, 1).getUnconfirmedAppends()).hasSize(1);
    }

    @Test
    void idleLogsAreNotQueried() {
        nowNanos += ActiveLogs.IDLE_TIMEOUT.toNanos();

        assertThat(answerQuery(prepareAppend(0, 0), Errors.NONE)).isEqualTo(1);
    }

    private EpochConfirmation prepareAppend(int partition, int leaderEpoch) {
        continuities.get(partition).recordBatch(leaderEpoch, nowNanos);
        CompletableFuture<Object> result = new CompletableFuture<>();
        Append append = new Append(
                new TopicIdPartition(Uuid.ONE_UUID, partition, TOPIC),
                leaderEpoch,
                KnownLogEnd.ANY,
                continuities.get(partition),
                new ProduceBatch(new ProducerIdentity("", 7, (short) 0), 1, 1, 100, true, buffer -> buffer),
                new CompletingListener(result, result::complete));
        return new EpochConfirmation(List.of(append), Stream::empty, activeLogs, 0L, nowNanos);
    }

    /** Returns the number of queried partitions. */
    private static int answerQuery(EpochConfirmation confirmation, Errors error) {
        OffsetForLeaderTopicResult topic = new OffsetForLeaderTopicResult().setTopic(TOPIC);
        for (var query :
                confirmation.createRequest().build().data().topics().find(TOPIC).partitions()) {
            topic.partitions()
                    .add(new EpochEndOffset()
                            .setPartition(query.partition())
                            .setErrorCode(error.code())
                            .setEndOffset(0));
        }
        OffsetForLeaderEpochResponseData data = new OffsetForLeaderEpochResponseData();
        data.topics().add(topic);
        return confirmation
                .recordResponse(new OffsetsForLeaderEpochResponse(data))
                .size();
    }
}
