package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.SinkFixture.Worker;
import io.sitemirror.worker.sink.fence.MarkerWriter;
import io.sitemirror.worker.sink.fence.SinkShardId;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedLog.Health;
import io.sitemirror.worker.testing.SimulatedTransactionCoordinator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.header.Header;

/** One seeded run. Each copy must be a prefix of its origin throughout, and equal to it once the faults have ended. */
final class SinkSimulation {
    private static final int PARTITION_COUNT = 4;
    private static final int SHARD_COUNT = 2;

    private final List<Worker> workers = new ArrayList<>();
    private final Random random;
    private final SinkFixture fixture;
    private final boolean reachesReservedEpochs;
    private Runnable additionalFault = () -> {};
    private int maxViewDelayMs = 2_000;
    private int stepCount = 120;
    private int maxPauseMs = 5_000;
    private int maxMarkerDelayMs;
    private double oldTimestampProbability;
    private boolean deletesTails;

    SinkSimulation(long seed, Consumer<SinkFixture> customizer) {
        random = new Random(new SplittableRandom(seed).nextLong());
        fixture = new SinkFixture(random, PARTITION_COUNT, SHARD_COUNT);
        oldTimestampProbability = chooseFrom(List.of(0.0, 0.1, 1.0));
        fixture.cluster.setFaultProbability(chooseFrom(List.of(0.0, 0.02, 0.1)));
        fixture.cluster.setProducerExpiration(chooseFrom(List.of(Duration.ofSeconds(40), Duration.ofDays(1))));
        fixture.cluster.getCoordinator().setMarkerLossProbability(chooseFrom(List.of(0.0, 0.2)));
        reachesReservedEpochs = random.nextInt(5) == 0;
        if (reachesReservedEpochs) {
            fixture.cluster
                    .getCoordinator()
                    .setNextEpoch(
                            new SinkShardId(InMemoryOrigin.SITE, 0).getTransactionalId(),
                            MarkerWriter.FIRST_RESERVED_EPOCH - random.nextInt(4));
        }
        // A generator of its own leaves the faults of each seed as they are.
        Random tailRandom = new Random(new SplittableRandom(~seed).nextLong());
        double storedTailProbability = List.of(0.0, 0.2, 0.9).get(tailRandom.nextInt(3));
        fixture.syncs.storesTail = () -> tailRandom.nextDouble() < storedTailProbability;
        customizer.accept(fixture);
        workers.addAll(List.of(fixture.startOwner(), fixture.startWorker(), fixture.startWorker()));
    }

    void runFaults() {
        fixture.simulation.scheduleRepeatedly(Duration.ofMillis(200), fixture.cluster::expireProducers);
        for (int step = 0; step < stepCount; step++) {
            appendRecords();
            fixture.simulation.advanceTime(Duration.ofNanos(random.nextInt(8_000_000)));
            injectFault();
            additionalFault.run();
            fixture.advanceMillis(random.nextInt(random.nextBoolean() ? 20 : 800));
            IntStream.range(0, PARTITION_COUNT).forEach(this::assertCopyIsPrefix);
        }
    }

    void runFaultsAndRecovery() {
        runFaults();
        endFaults();
        assertCopiesComplete();
        assertNoProblemRemains();
    }

    /** Adds dropped markers, and origin compaction, which gives two owners different batches for one position. Only old timestamps and reserved epochs may need the coordinator's restart. */
    void runWithDroppedMarkers() {
        SimulatedTransactionCoordinator coordinator = fixture.cluster.getCoordinator();
        oldTimestampProbability = chooseFrom(List.of(0.0, 0.0, 0.0, 0.02, 0.3));
        double dropProbability = chooseFrom(List.of(0.03, 0.15));
        double restartProbability = chooseFrom(List.of(0.0, 0.01, 0.03));
        coordinator.setMarkerDropFilter((transactionalId, partition) -> random.nextDouble() < dropProbability);
        fixture.origin.setCompactionAfterDelivery(random::nextBoolean);
        // A former owner must outlast the timeout that precedes a claim.
        maxViewDelayMs = 20_000;
        maxPauseMs = 10_000;
        stepCount = 60;
        additionalFault = () -> {
            List<OriginRecord> records = fixture.origin.getRecords(random.nextInt(PARTITION_COUNT));
            if (records.size() > 1) {
                fixture.origin.compactRecord(records.get(Math.max(0, records.size() - 2 - random.nextInt(4))));
            }
            for (int burst = 0; burst < 3; burst++) {
                appendRecords();
                fixture.advanceMillis(random.nextInt(300));
            }
            if (random.nextDouble() < restartProbability) {
                coordinator.resendDroppedMarkers();
            }
        };
        runFaults();
        coordinator.setMarkerDropFilter((transactionalId, partition) -> false);
        boolean timestampsAge = fixture.cluster.getProducerExpiration().toHours() == 0;
        boolean mayNeedCompletion = oldTimestampProbability > 0 || timestampsAge || reachesReservedEpochs;
        if (mayNeedCompletion) {
            coordinator.resendDroppedMarkers();
        }
        endFaults();
        if (mayNeedCompletion && coordinator.hasDroppedMarkers()) {
            return;
        }
        assertNoRecordIsMissing();
        assertNoProblemRemains();
    }

    /** Adds markers that arrive seconds late and in any order, also after the claims that they caused, and origin compaction. */
    void runWithSlowMarkers() {
        SimulatedTransactionCoordinator coordinator = fixture.cluster.getCoordinator();
        oldTimestampProbability = chooseFrom(List.of(0.0, 0.0, 0.02));
        double delayProbability = chooseFrom(List.of(0.2, 0.6));
        maxMarkerDelayMs = 10_000;
        coordinator.setMarkerDelay((transactionalId, partition) ->
                Duration.ofMillis(random.nextDouble() < delayProbability ? random.nextInt(maxMarkerDelayMs) : 0));
        fixture.origin.setCompactionAfterDelivery(random::nextBoolean);
        maxViewDelayMs = 20_000;
        maxPauseMs = 10_000;
        stepCount = 30;
        additionalFault = () -> {
            for (int burst = random.nextInt(8); burst > 0; burst--) {
                appendRecords();
                fixture.advanceMillis(random.nextInt(1_000));
            }
        };
        runFaults();
        coordinator.setMarkerDelay((transactionalId, partition) -> Duration.ZERO);
        endFaults();
        assertNoRecordIsMissing();
        assertNoProblemRemains();
    }

    private void assertCopiesComplete() {
        assertNoRecordIsMissing();
        fixture.assertCopiesComplete();
    }

    private void assertNoRecordIsMissing() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            assertThat(assertCopyIsPrefix(partition))
                    .as("missing records after %s, with %s", describeLog(partition), fixture.problems.getProblems())
                    .isZero();
        }
    }

    /** Adds the expiry of transactional IDs, records of another application, and takeovers of all shards at once. */
    void runWithExpiringIds() {
        maxViewDelayMs = 20_000;
        maxPauseMs = 30_000;
        stepCount = 60;
        additionalFault = () -> {
            switch (random.nextInt(12)) {
                case 0 -> fixture.cluster.getCoordinator().expireTransactionalIds(Duration.ZERO);
                case 1 ->
                    fixture.getLog(random.nextInt(PARTITION_COUNT))
                            .appendRecords(List.of(new LogRecord(0, 1, null, null, new Header[0])));
                case 2 -> fixture.advanceMillis(random.nextInt(15_000));
                case 3 -> assignAllShards();
                default -> {}
            }
        };
        runFaults();
        fixture.advanceMillis(maxPauseMs);
        endFaults();
        assertCopiesComplete();
        assertNoProblemRemains("foreign_records");
    }

    /** Adds crashes that lose the last progress, after which the copies are emptied. Records may then repeat, but none is skipped. */
    void runWithDeletedTails() {
        stepCount = 40;
        deletesTails = true;
        additionalFault = () -> {
            if (random.nextInt(3) > 0) {
                return;
            }
            Runnable discardProgress = fixture.syncs.createRollback();
            for (int burst = random.nextInt(8); burst > 0; burst--) {
                appendRecords();
                fixture.advanceMillis(random.nextInt(60));
            }
            killWorker(chooseFrom(workers));
            discardProgress.run();
            IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(fixture::getLog)
                    .forEach(log -> log.deleteRecordsBefore(log.getEndOffset()));
        };
        runFaults();
        endFaults();
        assertNoRecordIsMissing();
        assertThat(fixture.origin.getOutstandingCredit()).isZero();
    }

    private void killWorker(Worker worker) {
        worker.process().kill();
        // This only removes the process from the origin and the problem registry, which all workers share here.
        worker.task().close();
        workers.set(workers.indexOf(worker), fixture.startWorker());
        reassignShardsOf(worker);
    }

    private void endFaults() {
        fixture.cluster.setFaultProbability(0);
        fixture.cluster.getCoordinator().setMarkerLossProbability(0);
        fixture.advanceMillis(45_000);
        IntStream.range(0, PARTITION_COUNT).forEach(this::assertCopyIsPrefix);
    }

    private void assertNoProblemRemains(String... expectedKinds) {
        assertThat(fixture.origin.getOutstandingCredit()).isZero();
        assertThat(fixture.problems.getProblems())
                .filteredOn(problem -> !problem.kind().equals(PartitionProblems.COPY_TRUNCATED))
                .filteredOn(problem -> !List.of(expectedKinds).contains(problem.kind()))
                .isEmpty();
    }

    private void appendRecords() {
        int partition = random.nextInt(PARTITION_COUNT);
        long timestamp = random.nextDouble() < oldTimestampProbability
                ? chooseFrom(List.of(-1L, 1_000L))
                : fixture.simulation.getCurrentTimeMillis();
        for (int count = random.nextInt(10) == 0 ? 12 : 1; count > 0; count--) {
            fixture.origin.appendRecord(partition, timestamp, random.nextInt(100));
        }
    }

    private void injectFault() {
        Worker worker = chooseFrom(workers);
        SimulatedLog log = fixture.getLog(random.nextInt(PARTITION_COUNT));
        int fault = random.nextInt(40);
        if (deletesTails && fault >= 8) {
            // A deletion can hide a truncation.
            return;
        }
        switch (fault) {
            case 0, 1, 2 -> assignShard(random.nextInt(SHARD_COUNT));
            case 3 -> killWorker(worker);
            case 4 -> {
                worker.process().pause();
                scheduleWithin(maxPauseMs, worker.process()::resume);
                reassignShardsOf(worker);
            }
            case 5 -> {
                log.setHealth(chooseFrom(List.of(Health.LEADERLESS, Health.BELOW_MIN_ISR)));
                scheduleWithin(3_000, () -> log.setHealth(Health.WRITABLE));
            }
            case 6 -> {
                log.setAppendError(
                        chooseFrom(List.of(new KafkaStorageException(), new TopicAuthorizationException("Denied."))));
                scheduleWithin(3_000, () -> log.setAppendError(null));
            }
            case 7 -> log.electLeader();
            case 8 -> log.truncate(log.getEndOffset() - random.nextInt(10));
            case 9 -> {
                if (random.nextInt(3) == 0) {
                    losePower();
                }
            }
            default -> {}
        }
    }

    /** Every log loses an independent tail, including the coordinator's, and all workers restart. */
    private void losePower() {
        for (Worker worker : workers) {
            worker.process().kill();
            worker.task().close();
        }
        // Delayed requests and markers arrive within this time; a real outage would discard them.
        fixture.advanceMillis(6_000 + maxMarkerDelayMs);
        IntStream.range(0, PARTITION_COUNT)
                .mapToObj(fixture::getLog)
                .forEach(log -> log.truncate(log.getEndOffset() - random.nextInt(10)));
        fixture.cluster.getCoordinator().loseEpochs(random.nextInt(4));
        workers.replaceAll(unused -> fixture.startWorker());
        IntStream.range(0, SHARD_COUNT).forEach(this::assignShard);
    }

    private void reassignShardsOf(Worker worker) {
        IntStream.range(0, SHARD_COUNT)
                .filter(shard ->
                        fixture.owners.get(shard).equals(worker.membership().getSelf()))
                .forEach(this::assignShard);
    }

    /** A worker that gets several shards at once claims their partitions. */
    private void assignAllShards() {
        Collections.fill(fixture.owners, chooseFrom(workers).membership().getSelf());
        scheduleViewUpdates();
    }

    private void assignShard(int shard) {
        fixture.owners.set(shard, chooseFrom(workers).membership().getSelf());
        scheduleViewUpdates();
    }

    private void scheduleViewUpdates() {
        workers.forEach(
                worker -> scheduleWithin(random.nextBoolean() ? 10 : maxViewDelayMs, worker.membership()::refreshView));
    }

    /** Returns the number of records that the copy still lacks. It may lack compacted ones anywhere. */
    private int assertCopyIsPrefix(int partition) {
        List<Long> copied = fixture.getCopiedHeaders(partition).stream()
                .map(OriginHeader::offset)
                .toList();
        Set<Long> copiedSet = new LinkedHashSet<>(copied);
        if (deletesTails) {
            copied = List.copyOf(copiedSet);
        }
        List<Long> expected = fixture.origin.getRecords(partition).stream()
                .filter(record -> !fixture.origin.isCompacted(record) || copiedSet.contains(record.offset()))
                .map(OriginRecord::offset)
                .toList();
        for (int index = 0; index < copied.size(); index++) {
            if (index >= expected.size() || !copied.get(index).equals(expected.get(index))) {
                throw new AssertionError("Partition %d is not a prefix of its origin at index %d: %s"
                        .formatted(partition, index, describeLog(partition)));
            }
        }
        return expected.size() - copied.size();
    }

    /** Lists each batch as producer ID, epoch and origin offsets; a marker has no offsets. */
    private String describeLog(int partition) {
        return fixture.getLog(partition).getBatches(0, Integer.MAX_VALUE).stream()
                .map(batch -> (batch.kind() == LogBatch.Kind.ABORT_MARKER ? "abort:" : "") + batch.producerId() + "/"
                        + batch.producerEpoch()
                        + batch.readRecords().stream()
                                .map(record -> record.headers().length == 0
                                        ? -1
                                        : SinkFixture.decodeHeader(record).offset())
                                .toList())
                .collect(Collectors.joining(" "));
    }

    private void scheduleWithin(int maxDelayMs, Runnable task) {
        fixture.simulation.schedule(Duration.ofMillis(random.nextInt(maxDelayMs)), task);
    }

    private <T> T chooseFrom(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
