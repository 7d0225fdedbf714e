package io.sitemirror.worker.kafka.fetch;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Asks whether a broker leads partitions under given topic IDs, by a fetch beyond the end of any log. A metadata
 * request cannot tell, because a broker updates its metadata before its logs.
 */
final class TopicIdProbe {
    /** The answer of a leader whose log has the topic ID. */
    static final Errors CONFIRMATION = Errors.OFFSET_OUT_OF_RANGE;

    private TopicIdProbe() {}

    static AbstractRequest.Builder<FetchRequest> createRequest(Collection<Fetcher.PartitionKey> partitions) {
        FetchRequestData request = new FetchRequestData();
        partitions.forEach(key ->
                Fetcher.addPartition(request, key, LogPosition.ofOffset(Long.MAX_VALUE), LogReader.UNKNOWN_EPOCH));
        return new FetchRequest.SimpleBuilder(request);
    }

    static Map<Fetcher.PartitionKey, Errors> parseResponse(FetchResponse response) {
        Map<Fetcher.PartitionKey, Errors> errors = new HashMap<>();
        for (var topic : response.data().responses()) {
            for (var partition : topic.partitions()) {
                errors.put(
                        new Fetcher.PartitionKey(topic.topicId(), partition.partitionIndex()),
                        Errors.forCode(partition.errorCode()));
            }
        }
        return errors;
    }
}
