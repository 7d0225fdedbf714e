package io.sitemirror.gateway.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.testing.SimulatedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.junit.jupiter.api.Test;

class LookupBatcherTest {
    private record SentRequest(
            List<LookupBatcher.Lookup<Integer>> lookups, CompletableFuture<Map<TopicPartition, Integer>> response) {
        /** Each result is its argument. */
        void answerLookups() {
            response.complete(lookups.stream()
                    .collect(Collectors.toMap(
                            lookup -> lookup.log().getPartition().topicPartition(), LookupBatcher.Lookup::argument)));
        }
    }

    private final ArrayDeque<SentRequest> requests = new ArrayDeque<>();
    private final LookupBatcher<Integer, Integer> batcher = new LookupBatcher<>((brokerId, lookups) -> {
        requests.add(new SentRequest(lookups, new CompletableFuture<>()));
        return requests.getLast().response();
    });
    private final PartitionLog origin = new SimulatedLog(false).openLog();
    private final PartitionLog copy = new SimulatedLog(true).openLog();

    @Test
    void combinesWaitingLookupsButNeverReusesAnEarlierRequest() {
        List<CompletableFuture<Integer>> results = List.of(
                batcher.submitLookup(origin, 1),
                batcher.submitLookup(origin, 1),
                batcher.submitLookup(origin, 2),
                batcher.submitLookup(copy, 3),
                batcher.submitLookup(origin, 1));
        List<Integer> requestSizes = new ArrayList<>();
        while (!requests.isEmpty()) {
            assertThat(requests).hasSize(1);
            requestSizes.add(requests.element().lookups().size());
            requests.remove().answerLookups();
        }
        assertThat(requestSizes).containsExactly(1, 2, 1);
        assertThat(results).extracting(result -> result.getNow(null)).containsExactly(1, 1, 2, 3, 1);
    }

    @Test
    void failedRequestFailsTheWaitingLookupsAndNoLaterOne() {
        List<CompletableFuture<Integer>> results = List.of(
                batcher.submitLookup(origin, 1), batcher.submitLookup(origin, 1), batcher.submitLookup(copy, 2));
        requests.remove().response().completeExceptionally(new DisconnectException());
        assertThat(results).allMatch(CompletableFuture::isCompletedExceptionally);
        CompletableFuture<Integer> later = batcher.submitLookup(origin, 3);
        requests.remove().answerLookups();
        assertThat(later).isCompletedWithValue(3);
    }
}
