package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A group with {@code auto.offset.reset=earliest}, whose consumers detect truncations as the Java client does. It checks
 * every offset against the set of records that it has processed.
 */
final class ReadingGroup {
    private static final String NAME = "group-a";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(6);

    /** A translation that is in flight, or planned with the metadata of the last 5 s, cannot reflect a change of its log. */
    private static final long MAX_METADATA_AGE_NANOS = Duration.ofSeconds(7).toNanos();

    /** A consumer's position in one partition. */
    private static final class Cursor {
        long offset;
        int leaderEpoch = -1;
        boolean changed;
    }

    /** One consumer process. */
    private final class Consumer {
        final Map<NumberedLog, Cursor> cursors = new LinkedHashMap<>();
        final CopyingSite site;
        Cancellable timer = () -> {};
        boolean trial;
        boolean committed;
        int pollCount;

        Consumer(CopyingSite site) {
            this.site = site;
        }

        void pollRecords(int maxBatchCount) {
            for (NumberedLog log : site.getLogs().values()) {
                if (!cursors.containsKey(log) && isAvailable(site) && site.coordinator.isStable(NAME)) {
                    if (cursors.isEmpty() && subscribes) {
                        site.coordinator.setSubscribedTopics(NAME, List.of(log.partition.topic()));
                    }
                    cursors.put(log, fetchCursor(site, log));
                }
            }
            cursors.forEach((log, cursor) -> readRecords(log, cursor, maxBatchCount));
            if (++pollCount % pollsPerCommit == 0) {
                commitOffsets();
            }
        }

        void commitOffsets() {
            cursors.forEach((log, cursor) -> {
                if (isAvailable(site) && (cursor.changed || commitsIdlePartitions)) {
                    cursor.changed = false;
                    committed = true;
                    mesh.traceEvent(
                            "{}: commit {} offset {}, epoch {}",
                            site,
                            log.partition,
                            cursor.offset,
                            cursor.leaderEpoch);
                    site.coordinator.commitOffset(
                            NAME,
                            log.partition,
                            new OffsetAndMetadata(
                                    cursor.offset,
                                    Optional.of(cursor.leaderEpoch).filter(epoch -> epoch >= 0),
                                    ""));
                }
            });
        }

        private void readRecords(NumberedLog log, Cursor cursor, int maxBatchCount) {
            if (site.cluster.getBrokers().isReadStalled(log.partition)) {
                return;
            }
            validateCursor(log.log, cursor);
            for (LogBatch batch : log.log.getBatches(cursor.offset, maxBatchCount)) {
                for (LogRecord record : batch.readRecords()) {
                    if (record.offset() >= cursor.offset && !trial) {
                        markProcessed(NumberedLog.decodeIndex(record));
                    }
                }
                cursor.offset = batch.lastOffset() + 1;
                cursor.leaderEpoch = batch.leaderEpoch();
                cursor.changed = true;
            }
        }
    }

    private final BitSet processedRecords = new BitSet();

    /** The records that the group has processed since it was last reset by a deletion. */
    private final BitSet completedRecords = new BitSet();

    private final Map<CopyingSite, Consumer> consumers = new HashMap<>();
    private final Map<CopyingSite, Long> logChangeNanos = new HashMap<>();
    private final CopyingMesh mesh;
    private final OracleResults results;
    private final boolean subscribes;
    private final boolean commitsIdlePartitions;
    private final int pollsPerCommit;

    ReadingGroup(CopyingMesh mesh, OracleResults results) {
        this.mesh = mesh;
        this.results = results;
        subscribes = mesh.random.nextInt(3) > 0;
        commitsIdlePartitions = mesh.random.nextBoolean();
        pollsPerCommit = mesh.drawElement(List.of(2, 4));
        mesh.traceEvent("subscribes: {}, commits idle partitions: {}", subscribes, commitsIdlePartitions);
        for (CopyingSite site : mesh.sites) {
            site.coordinator.listener = (commit, logOffset, replacesOffset) -> checkTranslation(site, commit);
        }
        mesh.simulation.scheduleRepeatedly(
                POLL_INTERVAL, () -> mesh.sites.forEach(site -> site.coordinator.readLogs()));
    }

    void startConsumer(CopyingSite site) {
        if (!consumers.containsKey(site)) {
            mesh.traceEvent("{}: start the consumer", site);
            Consumer consumer = new Consumer(site);
            consumer.timer = mesh.simulation.scheduleRepeatedly(
                    POLL_INTERVAL, () -> consumer.pollRecords(mesh.random.nextInt(3)));
            consumers.put(site, consumer);
        }
    }

    /** Starts a consumer at a site whose offsets were deleted in order to process the records of its logs again. */
    void restartConsumer(CopyingSite site) {
        site.getLogs()
                .values()
                .forEach(log -> log.log.getRecordHistory().stream()
                        .filter(record -> record.offset() >= log.log.getStartOffset())
                        .forEach(record -> completedRecords.clear(NumberedLog.decodeIndex(record))));
        startConsumer(site);
    }

    boolean hasCommitted(CopyingSite site) {
        return consumers.get(site).committed;
    }

    void stopConsumer(CopyingSite site, boolean crash) {
        Consumer consumer = consumers.remove(site);
        if (consumer != null) {
            mesh.traceEvent("{}: {} the consumer", site, crash ? "kill" : "stop");
            consumer.timer.cancel();
            if (crash || !isAvailable(site)) {
                expireMembers(site);
            } else {
                consumer.commitOffsets();
                leaveGroup(site);
            }
        }
    }

    /** Ends the session of a member that has not left, unless another consumer has started by then. */
    void expireMembers(CopyingSite site) {
        mesh.simulation.schedule(SESSION_TIMEOUT, () -> {
            if (!isAvailable(site)) {
                expireMembers(site);
            } else if (!consumers.containsKey(site)) {
                leaveGroup(site);
            }
        });
    }

    void readToLogEnd(CopyingSite site) {
        runToLogEnd(site, false);
    }

    void runTrial(CopyingSite site) {
        runToLogEnd(site, true);
    }

    /** Returns false if the coordinator is unavailable. */
    boolean deleteOffsets(CopyingSite site) {
        if (isAvailable(site)) {
            mesh.traceEvent("{}: delete the group", site);
            leaveGroup(site);
            site.getLogs().values().stream()
                    .filter(log -> site.coordinator.fetchOffset(NAME, log.partition) != null)
                    .forEach(log -> site.coordinator.commitOffset(NAME, log.partition, null));
        }
        return isAvailable(site);
    }

    /** Records that the logs of {@code site} are about to lose records. */
    void recordLogChange(CopyingSite site) {
        site.coordinator.readLogs();
        logChangeNanos.put(site, mesh.simulation.getNanoTime());
    }

    /** Checks the offsets of a stopped group after all faults have ended. */
    void checkOffsets(CopyingSite site) {
        boolean conflict = mesh.sites.stream()
                .anyMatch(each -> each.getProblemKinds(NAME).contains(GroupChecker.CONFLICT_PROBLEM));
        site.getLogs().values().forEach(log -> {
            long offset = findStartOffset(site, log);
            checkRecords(Oracle.NO_SKIP, site, log, offset, processedRecords);
            if (!conflict) {
                checkRecords(Oracle.REWIND_KEPT, site, log, offset, completedRecords);
            }
        });
    }

    void checkFailover(CopyingSite target, Duration timeout) {
        boolean succeeded = new SimulatedCommands(mesh).runFailover(target, NAME, timeout);
        mesh.traceEvent("{}: failover exits with {}", target, succeeded ? 0 : 1);
        if (succeeded) {
            target.getLogs()
                    .values()
                    .forEach(log -> checkRecords(
                            Oracle.FAILOVER_SUCCESS, target, log, findStartOffset(target, log), completedRecords));
        }
    }

    void checkLogEnd(CopyingSite site) {
        site.getLogs().values().forEach(log -> {
            long offset = findStartOffset(site, log);
            results.checkCondition(
                    Oracle.BOUNDED_REPEATS,
                    log.log.getRecordHistory().stream().allMatch(record -> record.offset() < offset),
                    () -> "%s has offset %d in %s, expected its log end %d"
                            .formatted(site, offset, log.partition, log.log.getEndOffset()));
        });
    }

    private void runToLogEnd(CopyingSite site, boolean trial) {
        mesh.traceEvent("{}: {} reads to the log end", site, trial ? "a trial" : "the group");
        Consumer consumer = new Consumer(site);
        consumer.trial = trial;
        consumers.put(site, consumer);
        while (consumer.cursors.size() < site.getLogs().size()) {
            mesh.simulation.advanceTime(POLL_INTERVAL);
            consumer.pollRecords(Integer.MAX_VALUE);
        }
        stopConsumer(site, false);
    }

    private void checkTranslation(CopyingSite site, GroupRecord.OffsetCommit commit) {
        mesh.traceEvent("{}: {} gets offset {}", site, commit.partition(), commit.offset());
        long ageNanos = mesh.simulation.getNanoTime() - logChangeNanos.getOrDefault(site, -MAX_METADATA_AGE_NANOS);
        for (NumberedLog log : site.getLogs().values()) {
            if (log.partition.equals(commit.partition()) && ageNanos >= MAX_METADATA_AGE_NANOS) {
                checkRecords(Oracle.NO_SKIP, site, log, commit.offset(), processedRecords);
                results.checkCondition(
                        Oracle.WITHIN_LOG,
                        commit.offset() <= log.log.getEndOffset(),
                        () -> "%s has offset %d in %s, past the log end"
                                .formatted(site, commit.offset(), log.partition));
            }
        }
    }

    private void checkRecords(Oracle oracle, CopyingSite site, NumberedLog log, long offset, BitSet expected) {
        List<Long> skippedOffsets = new ArrayList<>();
        for (LogRecord record : log.log.getRecordHistory()) {
            if (record.offset() >= log.log.getStartOffset()
                    && record.offset() < offset
                    && !expected.get(NumberedLog.decodeIndex(record))) {
                skippedOffsets.add(record.offset());
            }
        }
        results.checkCondition(
                oracle,
                skippedOffsets.isEmpty(),
                () -> "%s has offset %d in %s, which passes the offsets %s"
                        .formatted(site, offset, log.partition, skippedOffsets));
    }

    /** A log can change under a committed offset. A consumer that starts before a worker has corrected that skips records. */
    private Cursor fetchCursor(CopyingSite site, NumberedLog log) {
        Cursor cursor = readCursor(site, log);
        mesh.traceEvent("{}: start {} at offset {}", site, log.partition, cursor.offset);
        log.log.getRecordHistory().stream()
                .filter(record -> record.offset() >= log.log.getStartOffset()
                        && record.offset() < cursor.offset
                        && logChangeNanos.containsKey(site))
                .forEach(record -> markProcessed(NumberedLog.decodeIndex(record)));
        return cursor;
    }

    private void markProcessed(int index) {
        processedRecords.set(index);
        completedRecords.set(index);
    }

    private static long findStartOffset(CopyingSite site, NumberedLog log) {
        return readCursor(site, log).offset;
    }

    private static Cursor readCursor(CopyingSite site, NumberedLog log) {
        Cursor cursor = new Cursor();
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(NAME, log.partition);
        if (commit != null && commit.offset() >= 0) {
            cursor.offset = commit.offset();
            cursor.leaderEpoch = commit.leaderEpoch();
        }
        validateCursor(log.log, cursor);
        return cursor;
    }

    /** Moves {@code cursor} to the end of its leader epoch after a truncation, or to the log start if it is out of range. */
    private static void validateCursor(SimulatedLog log, Cursor cursor) {
        if (cursor.leaderEpoch >= 0 && cursor.leaderEpoch < log.getLeaderEpoch()) {
            LogPosition end = log.findEpochEnd(cursor.leaderEpoch);
            if (end.offset() < cursor.offset) {
                cursor.offset = end.offset();
                cursor.leaderEpoch = end.leaderEpoch();
            }
        }
        if (cursor.offset > log.getEndOffset() || cursor.offset < log.getStartOffset()) {
            cursor.offset = log.getStartOffset();
            cursor.leaderEpoch = -1;
        }
    }

    private void leaveGroup(CopyingSite site) {
        if (subscribes) {
            site.coordinator.setSubscribedTopics(NAME, List.of());
        }
    }

    private static boolean isAvailable(CopyingSite site) {
        return !site.dark
                && !site.cluster.getBrokers().isWriteStalled(site.coordinator.getPartition(GroupRecord.TOPIC, NAME));
    }
}
