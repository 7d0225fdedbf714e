package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Names the peers that hold records which a worker's copies lack, while the origin does not serve them. */
final class LongerCopyReporter {
    static final String LONGER_COPY_AT_PEER = "longer_copy_at_peer";

    private record Source(String origin, String peer) {
        String getSubject() {
            return origin + " at " + peer;
        }
    }

    private final ProblemRegistry problems;
    private Set<Source> reportedSources = Set.of();

    LongerCopyReporter(ProblemRegistry problems) {
        this.problems = problems;
    }

    void updateProblems(Collection<ShardWriter> shards, Collection<String> lostSites) {
        Map<Source, OriginPartition> examples = new HashMap<>();
        for (ShardWriter shard : shards) {
            for (PartitionWriter writer : shard.getPartitions()) {
                OriginPartition partition = writer.getQueue().getOrigin();
                String peer = writer.getLongerCopySite(lostSites.contains(partition.site()));
                if (peer != null) {
                    examples.putIfAbsent(new Source(partition.site(), peer), partition);
                }
            }
        }
        reportedSources.stream()
                .filter(source -> !examples.containsKey(source))
                .forEach(source -> problems.clear(LONGER_COPY_AT_PEER, source.getSubject()));
        reportedSources = examples.keySet();
        examples.forEach((source, example) -> problems.report(
                LONGER_COPY_AT_PEER,
                source.getSubject(),
                "Site %s has the longer copy of %s-%d, and possibly of other partitions that site %s does not serve."
                        .formatted(
                                source.peer(),
                                OriginPartition.getRemoteTopicName(example.site(), example.topic()),
                                example.partition(),
                                source.origin()),
                "Wait until the records are copied from there, which needs the workers and brokers of site %s. If site %s will never return, move it to lost-sites. To continue without the records, remove the flow from %s to %s."
                        .formatted(source.peer(), source.origin(), source.origin(), source.peer())));
    }
}
