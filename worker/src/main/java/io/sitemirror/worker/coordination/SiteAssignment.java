package io.sitemirror.worker.coordination;

import java.util.List;
import java.util.Map;

/**
 * The workers of one site and the owner of each shard. Owner lists are indexed by shard.
 *
 * @param generation the generation of the site's worker group
 * @param leader the worker that reconciles topics and leases the budgets of the site's links
 * @param sourceOwners the preferred server of each shard of the site's own topics. Any worker can serve any partition;
 *     one server per shard lets all targets share one fetch
 * @param sinkOwners by origin site, the writer of each shard of that origin's copies
 * @param positionOwners by partition of {@code __consumer_offsets}, the exporter and translator of its groups
 */
public record SiteAssignment(
        String site,
        int generation,
        List<WorkerInfo> workers,
        WorkerInfo leader,
        List<WorkerInfo> sourceOwners,
        Map<String, List<WorkerInfo>> sinkOwners,
        List<WorkerInfo> positionOwners) {

    /** Returns the shard of an origin partition. Fencing depends on it, so the function is a stored format. */
    public static int getShard(String originTopic, int partition, int shardCount) {
        return Math.floorMod(((originTopic.hashCode() * 0x9E3779B9) >>> 8) + partition, shardCount);
    }
}
