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
 *
 * <p>The exception is a worker during its {@link WarmUp}, provided that another is further in its own. It takes over shards of
 * running workers only up to its capacity, but keeps what it has and gets its part of the shards without an owner.
 * A worker with a lower {@link ShardWeight} than another's keeps only its proportion of each pool.
 */
final class ShardAssignor {
    /**
     * A worker that takes part in a rebalance.
     *
     * @param origins the other sites in its configuration; it is eligible for their sink shards only
     * @param generation the generation in which it had {@code ownedShards}
     * @param ownedShards shard indexes by pool name
     * @param capacityPercent the percentage of an equal share that it can take over from running workers
     * @param connectivityPenalty the result of its {@link ConnectivityMonitor}. It gets no shards if at least half of the
     *     workers have a lower one; fewer could not carry the load.
     * @param weightPercent its {@link ShardWeight}
     * @param configDigests the {@link ConfigDigests} of its file, which a worker of release 023d4171 does not send
     */
    record Member(
            WorkerInfo worker,
            Set<String> origins,
            int generation,
            Map<String, List<Integer>> ownedShards,
            int capacityPercent,
            int connectivityPenalty,
            int weightPercent,
            Map<String, Long> configDigests) {
        /** Describes {@code worker} as the owner of what it has in {@code assignment}, at full capacity. */
        static Member of(WorkerInfo worker, Set<String> origins, @Nullable SiteAssignment assignment) {
            if (assignment == null) {
                return new Member(
                        worker,
                        origins,
                        0,
                        Map.of(),
                        WarmUp.FULL_CAPACITY_PERCENT,
                        0,
                        ShardWeight.FULL_PERCENT,
                        Map.of());
            }
            Map<String, List<Integer>> ownedShards = new TreeMap<>();
            ShardPools.getOwners(assignment)
                    .forEach((pool, owners) -> ownedShards.put(
                            pool,
                            IntStream.range(0, owners.size())
                                    .filter(shard -> owners.get(shard).equals(worker))
                                    .boxed()
                                    .toList()));
            return new Member(
                    worker,
                    origins,
                    assignment.generation(),
                    ownedShards,
                    WarmUp.FULL_CAPACITY_PERCENT,
                    0,
                    ShardWeight.FULL_PERCENT,
                    Map.of());
        }

        Member withCapacity(int percent, int penalty) {
            return new Member(worker, origins, generation, ownedShards, percent, penalty, weightPercent, configDigests);
        }

        Member withWeight(int percent) {
            return new Member(
                    worker,
                    origins,
                    generation,
                    ownedShards,
                    capacityPercent,
                    connectivityPenalty,
                    percent,
                    configDigests);
        }

        Member withConfigDigests(Map<String, Long> digests) {
            return new Member(
                    worker,
                    origins,
                    generation,
                    ownedShards,
                    capacityPercent,
                    connectivityPenalty,
                    weightPercent,
                    digests);
        }
    }

    private final Map<WorkerInfo, Integer> totalShardCounts = new HashMap<>();
    private final List<Pool> pools = new ArrayList<>();
    private final Set<WorkerInfo> standbyWorkers;

    private ShardAssignor(Set<WorkerInfo> standbyWorkers) {
        this.standbyWorkers = standbyWorkers;
    }

    static SiteAssignment assignShards(
            String site, int generation, SiteIdentity identity, Collection<Member> unsortedMembers) {
        List<Member> members = breakConnectivityTie(unsortedMembers.stream()
                .sorted(Comparator.comparing(member -> member.worker().address().toString()))
                .toList());
        ShardAssignor assignor = new ShardAssignor(LocalConfigCheck.findStandbyWorkers(members));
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

    /** Returns whether a rebalance would move a shard to {@code worker} if it had {@code capacityPercent}. */
    static boolean canGainShard(SiteAssignment assignment, WorkerInfo worker, int capacityPercent) {
        return ShardPools.getOwners(assignment).values().stream().anyMatch(owners -> {
            int ownedCount = Collections.frequency(owners, worker);
            return ownedCount < getCapacity(owners.size(), assignment.workers().size(), capacityPercent)
                    && assignment.workers().stream()
                            .anyMatch(other -> Collections.frequency(owners, other) > ownedCount + 1);
        });
    }

    /** Converts {@code capacityPercent} to a number of shards. */
    private static int getCapacity(int shardCount, int workerCount, int capacityPercent) {
        return capacityPercent >= WarmUp.FULL_CAPACITY_PERCENT
                ? shardCount
                : (int) Math.ceil((double) shardCount * capacityPercent / (WarmUp.FULL_CAPACITY_PERCENT * workerCount));
    }

    /** Only the leader of two workers that cannot reach each other has a lease, so this raises the other's equal penalty. */
    private static List<Member> breakConnectivityTie(List<Member> members) {
        int penalty = members.get(0).connectivityPenalty();
        if (members.size() != 2
                || penalty != members.get(1).connectivityPenalty()
                || penalty == 0
                || penalty == ConnectivityMonitor.DISCONNECTED_PENALTY) {
            return members;
        }
        Member leader = members.stream()
                .filter(member -> member.ownedShards()
                        .getOrDefault(ShardPools.LEADER, List.of())
                        .contains(0))
                .max(Comparator.comparingInt(Member::generation))
                .orElse(members.get(0));
        return members.stream()
                .map(member ->
                        member.equals(leader) ? member : member.withCapacity(member.capacityPercent(), penalty + 1))
                .toList();
    }

    /** Returns the lower median. */
    private static int getMedianPenalty(List<Member> members) {
        return members.stream().mapToInt(Member::connectivityPenalty).sorted().toArray()[(members.size() - 1) / 2];
    }

    /** Standby workers get only a pool that no other worker can serve. */
    private void addPool(String name, int shardCount, List<Member> candidates) {
        List<Member> activeMembers = candidates.stream()
                .filter(member -> !standbyWorkers.contains(member.worker()))
                .toList();
        List<Member> eligibleMembers = activeMembers.isEmpty() ? candidates : activeMembers;
        int medianPenalty = getMedianPenalty(eligibleMembers);
        List<Member> connectedMembers = eligibleMembers.stream()
                .filter(member -> member.connectivityPenalty() <= medianPenalty)
                .toList();
        Pool pool = new Pool(name, shardCount, connectedMembers);
        pool.retainOwnedShards();
        pools.add(pool);
    }

    private final class Pool {
        private final Map<WorkerInfo, Integer> shardCounts = new HashMap<>();
        private final Map<WorkerInfo, Integer> shardLimits = new HashMap<>();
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
            Map<WorkerInfo, List<Integer>> claims = findValidClaims();
            limitColdWorkers(claims);
            limitSlowWorkers();
            int quota = shardCount / members.size();
            while (quota < shardCount && countShardsWithin(quota + 1) <= shardCount) {
                quota++;
            }
            Map<WorkerInfo, Integer> firstExcessShards = new LinkedHashMap<>();
            for (Map.Entry<WorkerInfo, List<Integer>> claim : claims.entrySet()) {
                for (int shard : claim.getValue()) {
                    if (getShardCount(claim.getKey()) < Math.min(quota, getShardLimit(claim.getKey()))) {
                        assignShard(shard, claim.getKey());
                    } else if (quota < getShardLimit(claim.getKey())) {
                        firstExcessShards.putIfAbsent(claim.getKey(), shard);
                    }
                }
            }
            firstExcessShards.entrySet().stream()
                    .sorted(Comparator.comparingInt(entry -> getTotalShardCount(entry.getKey())))
                    .limit(shardCount - countShardsWithin(quota))
                    .toList()
                    .forEach(entry -> assignShard(entry.getValue(), entry.getKey()));
        }

        List<WorkerInfo> assignFreeShards() {
            List<WorkerInfo> workers =
                    new ArrayList<>(members.stream().map(Member::worker).toList());
            Comparator<WorkerInfo> byLoad =
                    Comparator.comparingInt(this::getShardCount).thenComparingInt(this::getTotalShardCount);
            for (int shard = 0; shard < shardCount; shard++) {
                if (!owners.containsKey(shard)) {
                    workers.removeIf(worker -> getShardCount(worker) >= getShardLimit(worker));
                    assignShard(shard, Collections.min(workers, byLoad));
                }
            }
            return List.copyOf(owners.values());
        }

        private Map<WorkerInfo, List<Integer>> findValidClaims() {
            Map<WorkerInfo, List<Integer>> claims = new LinkedHashMap<>();
            Set<Integer> claimedShards = new HashSet<>();
            // A worker that missed a rebalance still claims its old shards, so the newest claim is valid.
            for (Member member : members.stream()
                    .sorted(Comparator.comparingInt(Member::generation).reversed())
                    .toList()) {
                for (int shard : member.ownedShards().getOrDefault(name, List.of())) {
                    if (shard >= 0 && shard < shardCount && claimedShards.add(shard)) {
                        claims.computeIfAbsent(member.worker(), unused -> new ArrayList<>())
                                .add(shard);
                    }
                }
            }
            return claims;
        }

        private void limitColdWorkers(Map<WorkerInfo, List<Integer>> claims) {
            int maxPercent =
                    members.stream().mapToInt(Member::capacityPercent).max().orElseThrow();
            int unownedCount =
                    shardCount - claims.values().stream().mapToInt(List::size).sum();
            for (Member member : members) {
                int ownedCount = claims.getOrDefault(member.worker(), List.of()).size();
                shardLimits.merge(
                        member.worker(),
                        Math.max(
                                ownedCount + unownedCount / members.size(),
                                member.capacityPercent() < maxPercent
                                        ? getCapacity(shardCount, members.size(), member.capacityPercent())
                                        : shardCount),
                        Math::max);
            }
        }

        /**
         * Rounds up, so that the leadership stays where it is. One of the workers that are furthest in their warm-up remains
         * without a limit.
         */
        private void limitSlowWorkers() {
            Member strongest = Collections.max(
                    members, Comparator.comparingInt(Member::capacityPercent).thenComparingInt(Member::weightPercent));
            double totalWeight = members.stream()
                    .mapToDouble(member -> member.capacityPercent() < strongest.capacityPercent()
                            ? (double) member.weightPercent() * member.capacityPercent() / strongest.capacityPercent()
                            : member.weightPercent())
                    .sum();
            for (Member member : members) {
                if (member.weightPercent() < strongest.weightPercent()
                        && !member.worker().equals(strongest.worker())) {
                    shardLimits.merge(
                            member.worker(),
                            (int) Math.ceil((double) shardCount * member.weightPercent() / totalWeight),
                            Math::min);
                }
            }
        }

        /** Returns how many shards the members hold if each has {@code quota}, or its limit if that is lower. */
        private int countShardsWithin(int quota) {
            return members.stream()
                    .mapToInt(member -> Math.min(quota, getShardLimit(member.worker())))
                    .sum();
        }

        private void assignShard(int shard, WorkerInfo worker) {
            owners.put(shard, worker);
            shardCounts.merge(worker, 1, Integer::sum);
            totalShardCounts.merge(worker, 1, Integer::sum);
        }

        private int getShardLimit(WorkerInfo worker) {
            return shardLimits.getOrDefault(worker, shardCount);
        }

        private int getShardCount(WorkerInfo worker) {
            return shardCounts.getOrDefault(worker, 0);
        }

        private int getTotalShardCount(WorkerInfo worker) {
            return totalShardCounts.getOrDefault(worker, 0);
        }
    }
}
