package io.sitemirror.worker.retention;

import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.verify.DigestService;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** One partition of a local copy. */
record CopyPartition(RemoteTopic copy, int index) {
    static List<CopyPartition> listPartitions(RemoteTopic copy) {
        return IntStream.range(0, copy.partitionCount())
                .mapToObj(index -> new CopyPartition(copy, index))
                .toList();
    }

    /** Returns a request that names {@code partitions}, which have one origin site, and reads none of their records. */
    static DigestRequest.Builder createRequest(List<CopyPartition> partitions) {
        DigestRequest.Builder request = DigestRequest.newBuilder()
                .setVersion(DigestService.VERSION)
                .setOriginSite(partitions.get(0).copy().origin().site());
        partitions.forEach(partition -> request.addRangesBuilder()
                .setTopic(partition.copy().origin().name())
                .setPartition(partition.index()));
        return request;
    }

    CopyId getId() {
        return new CopyId(copy.topicId(), index);
    }

    TopicPartition getTopicPartition() {
        return new TopicPartition(copy.name(), index);
    }
}
