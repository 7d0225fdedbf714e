package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Names the peers that hold, or may hold, records which a worker's copies lack, while the origin does not serve them. */
final class LongerCopyReporter {
    static final String LONGER_COPY_AT_PEER = "longer_copy_at_peer";

    private record Source(String origin, String peer) {
        String getSubject() {
            return origin + " at " + peer;
        }
    }

    /** {@code confirmed} is false if the peer has not answered yet. */
    private record Example(OriginPartition partition, boolean confirmed) {}

    private final ProblemRegistry problems;
    private final Predicate<String> isLost;
    private Set<Source> reportedSources = Set.of();

    LongerCopyReporter(ProblemRegistry problems, Predicate<String> isLost) {
        this.isLost = isLost;
        this.problems = problems;
    }

    void updateProblems(Collection<ShardWriter> shards) {
        Map<Source, Example> examples = new HashMap<>();
        for (ShardWriter shard : shards) {
            for (PartitionWriter writer : shard.getPartitions()) {
                OriginPartition partition = writer.getQueue().getOrigin();
                String holder = writer.getLongerCopySite();
                String peer = holder != null ? holder : writer.findAwaitedPeer();
                if (peer != null) {
                    examples.merge(
                            new Source(partition.site(), peer),
                            new Example(partition, holder != null),
                            (first, next) -> !first.confirmed() && next.confirmed() ? next : first);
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
                "Site %s %s the longer copy of %s-%d, and possibly of other partitions that site %s does not serve."
                        .formatted(
                                source.peer(),
                                example.confirmed() ? "has" : "has not answered yet whether it has",
                                OriginPartition.getRemoteTopicName(
                                        source.origin(), example.partition().topic()),
                                example.partition().partition(),
                                source.origin()),
                describeFix(source)));
    }

    /** A peer does not tell that it withholds a topic whose restriction this site has not applied. */
    private String describeFix(Source source) {
        return ("Wait until the records are copied from there, which needs the workers and brokers of site %1$s. "
                        + "If a topic's ACLs were restricted after this site last got them from %2$s, it waits for %2$s, or until you give its copy those ACLs and list it in replication.acl-exempt-topics. "
                        + "If site %3$s will never return, move it to lost-sites. To continue without the records, remove the flow from %2$s to %1$s.")
                .formatted(
                        source.peer(),
                        source.origin(),
                        isLost.test(source.origin()) ? source.peer() : source.origin() + " or " + source.peer());
    }
}
