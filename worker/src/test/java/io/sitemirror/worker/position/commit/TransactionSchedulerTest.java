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
        List<ShardId> waitingShards = shards.stream()
                .filter(shard -> !scheduler.tryAcquirePermit(shard))
                .toList();
        assertThat(waitingShards).hasSize(SHARD_COUNT - 3);

        clock.advanceTime(Duration.ofMillis(200));
        assertThat(waitingShards).noneMatch(scheduler::tryAcquirePermit);

        clock.advanceTime(Duration.ofMillis(100));
        assertThat(waitingShards).allMatch(scheduler::tryAcquirePermit);
    }
}
