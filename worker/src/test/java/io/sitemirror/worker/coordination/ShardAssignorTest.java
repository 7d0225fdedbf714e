package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.ShardAssignor.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ShardAssignorTest {
    private static final Set<String> ORIGINS = Set.of("east", "harbor");
    private static final SiteIdentity IDENTITY = new SiteIdentity("cluster", 32, 50);

    @Property(tries = 200)
    void balancesEachPoolAndTheTotal(
            @ForAll @IntRange(min = 1, max = 64) int workerCount,
            @ForAll @IntRange(min = 1, max = 256) int shardCount) {
        List<WorkerInfo> workers = createWorkers(workerCount);
        Collection<List<WorkerInfo>> pools = ShardPools.getOwners(
                        assignShards(new SiteIdentity("cluster", shardCount, 50), workers, null))
                .values();

        pools.forEach(owners -> assertBalanced(workers, owners));
        assertBalanced(workers, pools.stream().flatMap(List::stream).toList());
    }

    @Property(tries = 200)
    void movesOnlyTheShardsOfWorkersThatLeaveOrJoin(
            @ForAll @IntRange(min = 2, max = 64) int workerCount, @ForAll Random random) {
        List<WorkerInfo> workers = new ArrayList<>(createWorkers(workerCount));
        Collections.shuffle(workers, random);
        List<WorkerInfo> remainingWorkers = workers.subList(0, random.nextInt(workerCount - 1) + 1);
        SiteAssignment initial = assignShards(IDENTITY, workers, null);
        SiteAssignment shrunk = assignShards(IDENTITY, remainingWorkers, initial);
        SiteAssignment grown = assignShards(IDENTITY, workers, shrunk);

        assertThat(findPreviousOwnersOfMovedShards(initial, shrunk)).doesNotContainAnyElementsOf(remainingWorkers);
        assertThat(findPreviousOwnersOfMovedShards(grown, shrunk)).doesNotContainAnyElementsOf(remainingWorkers);
        ShardPools.getOwners(shrunk).values().forEach(owners -> assertBalanced(remainingWorkers, owners));
        ShardPools.getOwners(grown).values().forEach(owners -> assertBalanced(workers, owners));
    }

    @Property(tries = 200)
    void weightsLimitSharesAndKeepTheAssignmentStable(
            @ForAll @IntRange(min = 2, max = 20) int workerCount, @ForAll Random random) {
        List<WorkerInfo> workers = createWorkers(workerCount);
        List<Integer> weights = random.ints(workerCount, 25, 200)
                .mapToObj(weight -> Math.min(weight, ShardWeight.FULL_PERCENT))
                .toList();
        List<Integer> capacities = random.ints(workerCount, 0, 300)
                .mapToObj(capacity -> Math.min(capacity, WarmUp.FULL_CAPACITY_PERCENT))
                .toList();
        BiFunction<SiteAssignment, Boolean, SiteAssignment> rebalance = (previous, warm) -> ShardAssignor.assignShards(
                "north",
                2,
                IDENTITY,
                IntStream.range(0, workerCount)
                        .mapToObj(index -> Member.of(workers.get(index), ORIGINS, previous)
                                .withCapacity(warm ? WarmUp.FULL_CAPACITY_PERCENT : capacities.get(index), 0)
                                .withWeight(weights.get(index)))
                        .toList());

        SiteAssignment warmingUp = rebalance.apply(assignShards(IDENTITY, workers.subList(0, 1), null), false);
        SiteAssignment weighted = rebalance.apply(warmingUp, true);

        assertThat(warmingUp.positionOwners()).hasSize(50);
        assertThat(rebalance.apply(weighted, true)).isEqualTo(weighted);
        int totalWeight = weights.stream().mapToInt(Integer::intValue).sum();
        for (int index = 0; index < workerCount; index++) {
            assertThat(Collections.frequency(weighted.positionOwners(), workers.get(index)))
                    .isLessThanOrEqualTo(50 * weights.get(index) / totalWeight + 1);
        }
    }

    @Test
    void formerLeaderDoesNotRegainTheLeadershipWithItsOldClaim() {
        List<WorkerInfo> workers = createWorkers(2);
        SiteAssignment first = assignShards(IDENTITY, workers.subList(0, 1), null);
        SiteAssignment second = assignShards(IDENTITY, workers.subList(1, 2), first);
        List<Member> members =
                List.of(Member.of(workers.get(0), ORIGINS, first), Member.of(workers.get(1), ORIGINS, second));

        assertThat(ShardAssignor.assignShards("north", 3, IDENTITY, members).leader())
                .isEqualTo(workers.get(1));
    }

    @Test
    void assignsSinkShardsOnlyToWorkersThatKnowTheOrigin() {
        List<WorkerInfo> workers = createWorkers(2);
        List<Member> members =
                List.of(Member.of(workers.get(0), Set.of("east"), null), Member.of(workers.get(1), ORIGINS, null));

        assertThat(ShardAssignor.assignShards("north", 1, IDENTITY, members)
                        .sinkOwners()
                        .get("harbor"))
                .containsOnly(workers.get(1));
    }

    @Test
    void disconnectedMajorityKeepsItsShare() {
        List<WorkerInfo> workers = createWorkers(3);
        List<Member> members = workers.stream()
                .map(worker -> Member.of(worker, ORIGINS, null)
                        .withCapacity(
                                WarmUp.FULL_CAPACITY_PERCENT,
                                worker.equals(workers.get(0)) ? 0 : ConnectivityMonitor.DISCONNECTED_PENALTY))
                .toList();

        assertBalanced(
                workers,
                ShardAssignor.assignShards("north", 1, IDENTITY, members).positionOwners());
    }

    /** Compares the pools that {@code after} has. */
    static Set<WorkerInfo> findPreviousOwnersOfMovedShards(SiteAssignment before, SiteAssignment after) {
        Set<WorkerInfo> workers = new HashSet<>();
        ShardPools.getOwners(after).forEach((pool, owners) -> {
            List<WorkerInfo> previousOwners =
                    Objects.requireNonNull(ShardPools.getOwners(before).get(pool));
            IntStream.range(0, owners.size())
                    .filter(shard -> !owners.get(shard).equals(previousOwners.get(shard)))
                    .forEach(shard -> workers.add(previousOwners.get(shard)));
        });
        return workers;
    }

    static SiteAssignment createAssignment(int workerCount) {
        return assignShards(IDENTITY, createWorkers(workerCount), null);
    }

    private static SiteAssignment assignShards(
            SiteIdentity identity, List<WorkerInfo> workers, @Nullable SiteAssignment previous) {
        return ShardAssignor.assignShards(
                "north",
                previous == null ? 1 : previous.generation() + 1,
                identity,
                workers.stream()
                        .map(worker -> Member.of(worker, ORIGINS, previous))
                        .toList());
    }

    private static List<WorkerInfo> createWorkers(int workerCount) {
        return IntStream.range(0, workerCount)
                .mapToObj(index -> new WorkerInfo(new HostPort("127.0.0.1", 7400 + index), index))
                .toList();
    }

    private static void assertBalanced(List<WorkerInfo> workers, List<WorkerInfo> owners) {
        List<Integer> shardCounts = workers.stream()
                .map(worker -> Collections.frequency(owners, worker))
                .toList();
        assertThat(Collections.max(shardCounts) - Collections.min(shardCounts)).isLessThanOrEqualTo(1);
    }
}
