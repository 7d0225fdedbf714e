package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;

/**
 * A group moves between the sites while its origin has elections, loses tails and is restored from backups, and while
 * copies stall. No site may commit an offset for it beyond a record that it has not read.
 */
class RestoredOriginSimulationTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);
    private static final int SEED_DIVISOR = 10;

    @Test
    void noTranslationPassesAnUnreadRecord() {
        Seeds.runAll(seed -> {
            if (seed % SEED_DIVISOR == 0) {
                new History(seed).runEpisodes();
            }
        });
    }

    private static final class History {
        private final Set<Integer> readIndexes = new HashSet<>();
        private final CopyingMesh mesh;
        private final CopyingSite north;
        private final NumberedLog origin;

        History(long seed) {
            mesh = new CopyingMesh(seed);
            north = mesh.getSite("north");
            north.addPartition(PARTITION.topic());
            north.producedTopics.clear();
            origin = north.findLog(PARTITION);
            mesh.sites.forEach(site -> site.feedValidatesEpoch = true);
        }

        void runEpisodes() {
            produceRecords();
            mesh.advanceSeconds(10);
            consumeRecords(north);
            for (int episode = 0; episode < 3; episode++) {
                mesh.sites.forEach(site -> site.feedStalled = mesh.random.nextInt(3) == 0);
                runOriginFault();
                produceRecords();
                consumeRecords(mesh.drawSite(null));
            }
            mesh.sites.forEach(site -> site.feedStalled = false);
            advanceSeconds(30);
        }

        private void runOriginFault() {
            int fault = mesh.random.nextInt(3);
            int endIndex = origin.getEndIndex();
            SimulatedLog stateLog = north.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);
            long stateEndOffset = stateLog.getEndOffset();
            long commitsEndOffset =
                    north.coordinator.getLog(GroupRecord.TOPIC, GROUP).getEndOffset();
            Runnable restoreHistories = north.backUpHistories();
            mesh.traceEvent("fault {} after record {}", fault, endIndex - 1);
            if (fault != 1) {
                origin.log.electLeader();
            }
            produceRecords();
            consumeRecords(mesh.drawSite(null));
            if (fault == 1) {
                origin.truncateTail(endIndex, false);
            } else if (fault == 2) {
                north.stopSite();
                north.coordinator.truncateLog(GROUP, commitsEndOffset);
                stateLog.truncate(stateEndOffset);
                origin.truncateTail(endIndex, true);
                restoreHistories.run();
                north.restoreWorkers();
            }
        }

        private void produceRecords() {
            origin.appendRecords(2 + mesh.random.nextInt(4));
            advanceSeconds(8);
        }

        /** Reads some records from the group's offset at {@code site}, as a consumer that starts there does. */
        private void consumeRecords(CopyingSite site) {
            NumberedLog log = site.findLog(PARTITION);
            GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(GROUP, log.partition);
            long startOffset = commit == null ? 0 : commit.offset();
            if (commit != null && commit.leaderEpoch() >= 0) {
                startOffset = Math.min(
                        startOffset, log.log.findEpochEnd(commit.leaderEpoch()).offset());
            }
            List<LogBatch> batches = log.log.getBatches(startOffset, Integer.MAX_VALUE);
            int remainingCount = 1 + mesh.random.nextInt(8);
            OffsetAndMetadata next = null;
            for (LogBatch batch : batches) {
                for (LogRecord record : batch.readRecords()) {
                    if (record.offset() >= startOffset && remainingCount-- > 0) {
                        readIndexes.add(NumberedLog.decodeIndex(record));
                        next = new OffsetAndMetadata(record.offset() + 1, Optional.of(batch.leaderEpoch()), "");
                    }
                }
            }
            if (next != null) {
                mesh.traceEvent("{}: commit {} after the records {}", site, next, readIndexes);
                site.coordinator.commitOffset(GROUP, log.partition, next);
            }
            advanceSeconds(12);
        }

        private void advanceSeconds(int seconds) {
            for (int count = 0; count < seconds; count++) {
                mesh.advanceSeconds(1);
                mesh.sites.forEach(this::assertNoSkip);
            }
        }

        /** The group's own commit in a lost tail is no translation, and its consumer finds the truncation by the epoch. */
        private void assertNoSkip(CopyingSite site) {
            NumberedLog log = site.findLog(PARTITION);
            GroupRecord.OffsetCommit commit = log == null ? null : site.coordinator.fetchOffset(GROUP, log.partition);
            if (commit != null && commit.leaderEpoch() < 0) {
                assertThat(log.log.getRecordHistory().stream()
                                .filter(record -> record.offset() < commit.offset())
                                .map(NumberedLog::decodeIndex))
                        .as("records before offset %d at %s", commit.offset(), site)
                        .isSubsetOf(readIndexes);
            }
        }
    }
}
