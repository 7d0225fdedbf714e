package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compiler compile the loading and import of positions while a worker waits for its brokers. After a site's
 * return, all of a worker's positions take those paths at once, which costs 2.5 times as much in code that is not compiled.
 * The groups are synthetic, and nothing is read, sent or stored.
 */
public final class EngineWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(EngineWarmUp.class);

    /** A worker whose brokers run has joined its site by then. */
    private static final Duration START_DELAY = Duration.ofSeconds(3);

    /** Lets the scheduler poll its connections between two rounds. */
    private static final Duration ROUND_DELAY = Duration.ofMillis(1);

    /** Idle cores have compiled the code by then. Busy ones may be starting the brokers that the worker waits for. */
    private static final long MAX_DURATION_NANOS = Duration.ofSeconds(8).toNanos();

    private static final int GROUP_COUNT = 30;
    private static final int POSITION_COUNT_PER_GROUP = 10;

    /** No group is still active at its former site. */
    private static final long COMMIT_AGE_MS = Duration.ofMinutes(10).toMillis();

    /** No address is contacted. */
    private static final String CONFIG = """
            sites:
              a: {bootstrap.servers: "a.invalid:1", workers: ["a.invalid:2"]}
              b: {bootstrap.servers: "b.invalid:1", workers: ["b.invalid:2"]}
              c: {bootstrap.servers: "c.invalid:1", workers: ["c.invalid:2"]}
            tls: {enabled: false}
            """;

    private final MirrorConfig config = ConfigReader.parse(CONFIG, Path.of("warm-up.yaml"), "a");
    private final Scheduler scheduler;

    EngineWarmUp(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs rounds on {@code scheduler} for as long as {@code isIdle} holds. */
    public static void start(Scheduler scheduler, BooleanSupplier isIdle) {
        scheduler.schedule(START_DELAY, () -> {
            if (isIdle.getAsBoolean() && hasOptimizingCompiler()) {
                new EngineWarmUp(scheduler).runRounds(scheduler.getNanoTime(), isIdle);
            }
        });
    }

    /** Lets all groups commit, reloads the shards while a third of the groups move, and returns the number of translations. */
    int runRound() throws IOException {
        List<SyntheticShard> shards = config.sites().keySet().stream()
                .map(site -> new SyntheticShard(site, config, scheduler))
                .toList();
        int translationCount = 0;
        for (int step = 1; step <= 4; step++) {
            boolean reloaded = step == 1 || step == 3;
            if (reloaded) {
                for (SyntheticShard shard : shards) {
                    shard.loadState();
                }
            }
            commitOffsets(shards, step, reloaded && step > 1);
            if (reloaded) {
                shards.forEach(SyntheticShard::finishReplay);
            }
            shards.forEach(SyntheticShard::storeState);
            for (SyntheticShard shard : shards) {
                for (SyntheticShard source : shards) {
                    if (!source.equals(shard)) {
                        shard.importCheckpoints(source);
                    }
                }
                shard.storeState();
                translationCount += shard.commitTranslations();
                shard.storeState();
            }
        }
        return translationCount;
    }

    private void runRounds(long startNanos, BooleanSupplier isIdle) {
        try {
            runRound();
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up has failed, so the first import of positions will be slower", e);
            return;
        }
        scheduler.schedule(ROUND_DELAY, () -> {
            long elapsedNanos = scheduler.getNanoTime() - startNanos;
            if (elapsedNanos < MAX_DURATION_NANOS && isIdle.getAsBoolean()) {
                runRounds(startNanos, isIdle);
            } else {
                LOG.info("Warmed up for {} ms while waiting for the brokers", elapsedNanos / 1_000_000);
            }
        });
    }

    private void commitOffsets(List<SyntheticShard> shards, int step, boolean replayed) {
        long timeMs = scheduler.getCurrentTimeMillis() - COMMIT_AGE_MS;
        for (int group = 0; group < GROUP_COUNT; group++) {
            int home = group % shards.size();
            SyntheticShard shard = shards.get(home == 0 && step >= 3 ? 1 : home);
            String origin = shards.get(group / shards.size() % shards.size()).getSite();
            for (int index = 0; index < POSITION_COUNT_PER_GROUP; index++) {
                int partition = (group + index) % SyntheticShard.PARTITION_COUNT;
                shard.commitOffset("group-" + group, origin, partition, 1_000L * step, timeMs, replayed);
            }
        }
    }

    private static boolean hasOptimizingCompiler() {
        return !ManagementFactory.getRuntimeMXBean().getInputArguments().contains("-XX:TieredStopAtLevel=1");
    }
}
