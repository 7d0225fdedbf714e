package io.sitemirror.worker.coordination;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Presents a {@link SiteAssignment} as named pools of shards. The leadership is a pool with one shard. */
final class ShardPools {
    static final String LEADER = "leader";
    static final String SOURCE = "source";
    static final String POSITION = "position";
    private static final String SINK_PREFIX = "sink/";

    private ShardPools() {}

    static String getSinkPool(String origin) {
        return SINK_PREFIX + origin;
    }

    /** Returns the owner of each shard by pool name. */
    static Map<String, List<WorkerInfo>> getOwners(SiteAssignment assignment) {
        Map<String, List<WorkerInfo>> owners = new TreeMap<>();
        owners.put(LEADER, List.of(assignment.leader()));
        owners.put(SOURCE, assignment.sourceOwners());
        owners.put(POSITION, assignment.positionOwners());
        assignment.sinkOwners().forEach((origin, sinkOwners) -> owners.put(getSinkPool(origin), sinkOwners));
        return owners;
    }

    /** The inverse of {@link #getOwners}. Unknown pools are ignored. */
    static SiteAssignment toAssignment(
            String site, int generation, List<WorkerInfo> workers, Map<String, List<WorkerInfo>> owners) {
        Map<String, List<WorkerInfo>> sinkOwners = new TreeMap<>();
        for (String pool : owners.keySet()) {
            if (pool.startsWith(SINK_PREFIX)) {
                sinkOwners.put(pool.substring(SINK_PREFIX.length()), requireShards(owners, pool));
            }
        }
        return new SiteAssignment(
                site,
                generation,
                List.copyOf(workers),
                requireShards(owners, LEADER).get(0),
                requireShards(owners, SOURCE),
                Collections.unmodifiableMap(sinkOwners),
                requireShards(owners, POSITION));
    }

    private static List<WorkerInfo> requireShards(Map<String, List<WorkerInfo>> owners, String pool) {
        List<WorkerInfo> poolOwners = owners.getOrDefault(pool, List.of());
        if (poolOwners.isEmpty()) {
            throw new IllegalArgumentException("pool '" + pool + "' has no shard");
        }
        return List.copyOf(poolOwners);
    }
}
