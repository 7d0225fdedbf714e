package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.EpochEndQuery;
import io.sitemirror.worker.kafka.PartitionMaps;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;

/** OffsetsForLeaderEpoch. */
final class EpochLookup extends BatchedLookup<LogPosition> {
    EpochLookup(FetchContext context, int connectionIndex) {
        super(context, connectionIndex);
    }

    @Override
    AbstractRequest.Builder<?> createRequest(List<PartitionQuery> queries) {
        EpochEndQuery request = new EpochEndQuery();
        queries.forEach(
                query -> request.addPartition(query.partition(), query.currentLeaderEpoch(), (int) query.argument()));
        return request.toRequest();
    }

    @Override
    Map<TopicPartition, PartitionResult<LogPosition>> parseResponse(AbstractResponse response) {
        Map<TopicPartition, PartitionResult<LogPosition>> results = PartitionMaps.createSparseMap();
        EpochEndQuery.parseResponse((OffsetsForLeaderEpochResponse) response)
                .forEach((partition, end) -> results.put(
                        partition,
                        new PartitionResult<>(end.errorCode(), new LogPosition(end.leaderEpoch(), end.endOffset()))));
        return results;
    }
}
