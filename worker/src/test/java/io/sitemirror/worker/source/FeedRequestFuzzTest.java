package io.sitemirror.worker.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.testing.Allocations;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** No request of East may end the source or disturb Harbor's stream. */
public class FeedRequestFuzzTest {
    private static final byte[] VALUE = new byte[10];

    public static void fuzzerTestOneInput(@NotNull @WithSize(max = 4) List<@NotNull FeedRequest> requests) {
        Allocations.assertAllocatesAtMost(Allocations.MAX_FUZZ_BYTES, () -> sendRequests(requests));
    }

    @Test
    void targetReachesTheValidation() {
        FeedRequest request = FeedRequest.newBuilder()
                .addSubscriptions(
                        FeedRequest.Subscribe.newBuilder().setStreamId(1).setTimestampMs(-2))
                .build();

        assertThat(sendRequests(List.of(request))).isTrue();
        assertThat(sendRequests(List.of(request, request))).isFalse();
    }

    /** Returns whether the connection is still open. */
    private static boolean sendRequests(List<FeedRequest> requests) {
        try (DataLaneFixture lane = new DataLaneFixture(new Random(1), UnaryOperator.identity())) {
            lane.createExportedTopic("orders", 2);
            lane.appendRecords("orders", 0, 3, VALUE);
            DataLaneFixture.Subscriber subscriber = lane.subscribe("orders", 0);
            Connection connection =
                    lane.network.connectClient("east", "north", lane.workers[0].address(), Service.RECORDS);
            for (FeedRequest request : requests) {
                FeedRequest.Builder builder = request.toBuilder().setVersion(FeedProtocol.VERSION);
                builder.getSubscriptionsBuilderList().stream()
                        .filter(subscribe -> !subscribe.hasTopicId())
                        .forEach(subscribe -> subscribe
                                .setTopic("orders")
                                .setTopicId(TopicIds.toProto(
                                        lane.getLog("orders", 0).getTopicId())));
                connection.send(builder.build());
                lane.appendRecords("orders", 0, 1, VALUE);
                lane.advanceMillis(100);
            }
            lane.advanceMillis(600);
            assertThat(subscriber.timestamps).hasSize(3 + requests.size());
            return connection.isWritable();
        }
    }
}
