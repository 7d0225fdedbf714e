package io.sitemirror.worker.position.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionSchedulerTest {
    private static final int SHARD_COUNT = 50;

    private final ManualScheduler clock = new ManualScheduler();
    private final TransactionScheduler scheduler = new TransactionScheduler(clock);

    @Test
    void slowMarkersDelayEachShardForABoundedTime() {
        long endStartNanos = clock.getNanoTime();
        clock.advanceTime(Duration.ofSeconds(1));
        for (int count = 0; count < SHARD_COUNT; count++) {
            scheduler.recordMarker(endStartNanos, Duration.ofMillis(10).toNanos());
        }
        List<ShardId> shards = IntStream.range(0, SHARD_COUNT)
                .mapToObj(index -> new ShardId(index, SHARD_COUNT))
                .toList();
        List<ShardId> waitingShards =
                shards.stream().filter(shard -> !tryAcquirePermit(shard)).toList();
        assertThat(waitingShards).hasSize(SHARD_COUNT - 3);

        clock.advanceTime(Duration.ofMillis(200));
        assertThat(waitingShards).noneMatch(this::tryAcquirePermit);

        clock.advanceTime(Duration.ofMillis(100));
        assertThat(waitingShards).allMatch(this::tryAcquirePermit);
    }

    @Test
    void unsentCommitsDelayOnlyTheShardsOfTheirBrokerInTheOrderOfArrival() {
        List<ShardId> shards = IntStream.range(0, 4)
                .mapToObj(index -> new ShardId(index, SHARD_COUNT))
                .toList();
        assertThat(scheduler.tryAcquirePermit(shards.get(0), 1, 0)).isTrue();
        scheduler.setRequestCount(shards.get(0), 2_000);

        assertThat(scheduler.tryAcquirePermit(shards.get(1), 1, 2_000)).isFalse();
        assertThat(scheduler.tryAcquirePermit(shards.get(2), 1, 2_000)).isFalse();
        assertThat(scheduler.tryAcquirePermit(shards.get(3), 2, 2_000)).isTrue();
        clock.advanceTime(Duration.ofMillis(500));
        assertThat(scheduler.tryAcquirePermit(shards.get(1), 1, 2_000)).isFalse();

        scheduler.setRequestCount(shards.get(0), 0);
        assertThat(scheduler.tryAcquirePermit(shards.get(2), 1, 2_000)).isFalse();
        assertThat(scheduler.tryAcquirePermit(shards.get(1), 1, 2_000)).isTrue();
    }

    @Test
    void shardsWithoutAPreviousTransactionAreNotPassedByLaterOnes() {
        List<ShardId> shards = IntStream.range(0, 6)
                .mapToObj(index -> new ShardId(index, SHARD_COUNT))
                .toList();
        assertThat(tryAcquirePermit(shards.get(0))).isTrue();
        scheduler.setRequestCount(shards.get(0), 2_000);
        assertThat(shards.subList(1, 6)).noneMatch(this::tryAcquirePermit);
        clock.advanceTime(Duration.ofMillis(500));

        scheduler.releasePermit(shards.get(0));

        assertThat(scheduler.tryAcquirePermit(shards.get(0), 1, 2_000)).isFalse();
        assertThat(tryAcquirePermit(shards.get(1))).isTrue();
    }

    @Test
    void stalledCommitsDelayTheOtherShardsForOneSecond() {
        ShardId stalled = new ShardId(0, SHARD_COUNT);
        assertThat(tryAcquirePermit(stalled)).isTrue();
        scheduler.setRequestCount(stalled, 2_000);

        clock.advanceTime(Duration.ofSeconds(1));

        assertThat(tryAcquirePermit(new ShardId(1, SHARD_COUNT))).isTrue();
    }

    private boolean tryAcquirePermit(ShardId shard) {
        return scheduler.tryAcquirePermit(shard, 1, 0);
    }
}
