package io.sitemirror.worker.coordination;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a site's assignment as a pure function of its members' metadata.
 *
 * <p>Within a pool, the shard counts of eligible workers differ by at most one, and no more shards move than that
 * requires. Remainders that stickiness does not decide go to the workers with the fewest shards of all pools.
 */
final class ShardAssignor {
    /**
     * A worker that takes part in a rebalance.
     *
     * @param origins the other sites in its configuration; it is eligible for their sink shards only
     * @param generation the generation in which it had {@code ownedShards}
     * @param ownedShards shard indexes by pool name
     */
    record Member(WorkerInfo worker, Set<String> origins, int generation, Map<String, List<Integer>> ownedShards) {
        /** Describes {@code worker} as the owner of what it has in {@code assignment}. */
        static Member of(WorkerInfo worker, Set<String> origins, @Nullable SiteAssignment assignment) {
            if (assignment == null) {
                return new Member(worker, origins, 0, Map.of());
            }
            Map<String, List<Integer>> ownedShards = new TreeMap<>();
            ShardPools.getOwners(assignment)
                    .forEach((pool, owners) -> ownedShards.put(
                            pool,
                            IntStream.range(0, owners.size())
                                    .filter(shard -> owners.get(shard).equals(worker))
                                    .boxed()
                                    .toList()));
            return new Member(worker, origins, assignment.generation(), ownedShards);
        }
    }

    private final Map<WorkerInfo, Integer> totalShardCounts = new HashMap<>();
    private final List<Pool> pools = new ArrayList<>();

    private ShardAssignor() {}

    static SiteAssignment assignShards(
            String site, int generation, SiteIdentity identity, Collection<Member> unsortedMembers) {
        List<Member> members = unsortedMembers.stream()
                .sorted(Comparator.comparing(member -> member.worker().address().toString()))
                .toList();
        ShardAssignor assignor = new ShardAssignor();
        assignor.addPool(ShardPools.SOURCE, identity.shardCount(), members);
        members.stream()
                .flatMap(member -> member.origins().stream())
                .distinct()
                .sorted()
                .forEach(origin -> assignor.addPool(
                        ShardPools.getSinkPool(origin),
                        identity.shardCount(),
                        members.stream()
                                .filter(member -> member.origins().contains(origin))
                                .toList()));
        assignor.addPool(ShardPools.POSITION, identity.positionShardCount(), members);
        assignor.addPool(ShardPools.LEADER, 1, members);
        Map<String, List<WorkerInfo>> owners = new HashMap<>();
        assignor.pools.forEach(pool -> owners.put(pool.name, pool.assignFreeShards()));
        return ShardPools.toAssignment(
                site, generation, members.stream().map(Member::worker).toList(), owners);
    }

    private void addPool(String name, int shardCount, List<Member> eligibleMembers) {
        Pool pool = new Pool(name, shardCount, eligibleMembers);
        pool.retainOwnedShards();
        pools.add(pool);
    }

    private final class Pool {
        private final Map<WorkerInfo, Integer> shardCounts = new HashMap<>();
        private final Map<Integer, WorkerInfo> owners = new TreeMap<>();
        private final String name;
        private final int shardCount;
        private final List<Member> members;

        Pool(String name, int shardCount, List<Member> members) {
            this.name = name;
            this.shardCount = shardCount;
            this.members = members;
        }

        void retainOwnedShards() {
            int quota = shardCount / members.size();
            Map<WorkerInfo, Integer> firstExcessShards = new LinkedHashMap<>();
            Set<Integer> claimedShards = new HashSet<>();
            // A worker that missed a rebalance still claims its old shards, so the newest claim is valid.
            for (Member member : members.stream()
                    .sorted(Comparator.comparingInt(Member::generation).reversed())
                    .toList()) {
                for (int shard : member.ownedShards().getOrDefault(name, List.of())) {
                    if (shard < 0 || shard >= shardCount || !claimedShards.add(shard)) {
                        continue;
                    }
                    if (getShardCount(member.worker()) < quota) {
                        assignShard(shard, member.worker());
                    } else {
                        firstExcessShards.putIfAbsent(member.worker(), shard);
                    }
                }
            }
            firstExcessShards.entrySet().stream()
                    .sorted(Comparator.comparingInt(entry -> getTotalShardCount(entry.getKey())))
                    .limit(shardCount % members.size())
                    .toList()
                    .forEach(entry -> assignShard(entry.getValue(), entry.getKey()));
        }

        List<WorkerInfo> assignFreeShards() {
            List<WorkerInfo> workers = members.stream().map(Member::worker).toList();
            Comparator<WorkerInfo> byLoad =
                    Comparator.comparingInt(this::getShardCount).thenComparingInt(this::getTotalShardCount);
            for (int shard = 0; shard < shardCount; shard++) {
                if (!owners.containsKey(shard)) {
                    assignShard(shard, Collections.min(workers, byLoad));
                }
            }
            return List.copyOf(owners.values());
        }

        private void assignShard(int shard, WorkerInfo worker) {
            owners.put(shard, worker);
            shardCounts.merge(worker, 1, Integer::sum);
            totalShardCounts.merge(worker, 1, Integer::sum);
        }

        private int getShardCount(WorkerInfo worker) {
            return shardCounts.getOrDefault(worker, 0);
        }

        private int getTotalShardCount(WorkerInfo worker) {
            return totalShardCounts.getOrDefault(worker, 0);
        }
    }
}
