package io.sitemirror.worker.verify;

import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * Waits for the transactions that are open at {@code site}. A copy counts as complete at its origin's last stable offset,
 * so the records that they hold back are in no lag.
 */
public record OpenTransactionWaiter(String site, CopyVerifier.Origin origin, Duration timeout) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /**
     * Returns once all records that {@code partitions} hold at the call are below their last stable offsets.
     *
     * @throws IOException if the origin does not confirm that within {@code timeout}
     */
    public void waitUntilStable(List<TopicPartition> partitions) throws IOException, InterruptedException {
        List<DigestResult> initial = fetchOffsets(partitions);
        List<DigestResult> current = initial;
        long startNanos = System.nanoTime();
        for (int index = 0; index < partitions.size(); index++) {
            while (current.get(index).getLastStableOffset() < initial.get(index).getHighWatermark()) {
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw new IOException(
                            "An open transaction at " + site + " holds back the records of " + partitions.get(index)
                                    + " from offset " + current.get(index).getLastStableOffset() + ".");
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
                current = fetchOffsets(partitions);
            }
        }
    }

    private List<DigestResult> fetchOffsets(List<TopicPartition> partitions) throws IOException {
        List<DigestResult> results = new ArrayList<>();
        while (results.size() < partitions.size()) {
            DigestRequest.Builder request = DigestRequest.newBuilder()
                    .setVersion(DigestService.VERSION)
                    .setOriginSite(site)
                    .setHighWatermarks(true);
            partitions.stream()
                    .skip(results.size())
                    .limit(DigestService.MAX_RANGES_PER_REQUEST)
                    .forEach(partition -> request.addRangesBuilder()
                            .setTopic(partition.topic())
                            .setPartition(partition.partition()));
            try {
                results.addAll(sendRequest(origin, request.build()));
            } catch (IOException e) {
                throw new IOException(
                        "Cannot check site " + site + " for open transactions: " + e.getMessage() + ".", e);
            }
        }
        return results;
    }

    /** Sends a request for high watermarks, and throws unless every range gets one. */
    static List<DigestResult> sendRequest(CopyVerifier.Origin origin, DigestRequest request) throws IOException {
        DigestResponse response = origin.compareDigests(request);
        if (response.getResultsCount() != request.getRangesCount()) {
            throw new IOException(response.getError());
        }
        if (!response.getResultsList().stream().allMatch(DigestResult::hasHighWatermark)) {
            throw new IOException("it runs an earlier release, or no longer exports a partition");
        }
        return response.getResultsList();
    }
}
