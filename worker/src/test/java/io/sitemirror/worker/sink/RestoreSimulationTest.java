package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/** Both sites compact and delete records at random times. Timestamps number the committed records. */
class RestoreSimulationTest {
    @Test
    void skipsNothingSilentlyAfterARestoreAndRepeatsNothingWithoutOne() {
        Seeds.runAll(seed -> {
            Run run = new Run(new Random(new Random(seed).nextLong()));
            try {
                run.runRounds();
            } finally {
                run.closeLane();
            }
        });
    }

    private static final class Run extends LinkedSinkScenario {
        private static final Pattern RANGE = Pattern.compile("offsets (\\d+) to (\\d+)");

        private final Map<Long, Long> timestampsByCopyOffset = new HashMap<>();
        private final Set<Long> unverifiedOffsets = new HashSet<>();
        private final Random random;
        private final String cleanupPolicy;
        private long recordCount;
        private boolean recordsRemoved;

        Run(Random random) {
            this.random = random;
            cleanupPolicy = List.of("delete", "compact", "compact,delete").get(random.nextInt(3));
        }

        void runRounds() {
            createTopic(cleanupPolicy);
            int restoreRound = random.nextInt(1, 6);
            appendRecord(false);
            runSink();
            for (int round = 0; round < 4; round++) {
                if (round == restoreRound) {
                    origin.restoreSnapshot(random.nextLong(origin.getStartOffset(), origin.getEndOffset() + 1));
                    // The snapshot can end inside a transaction, which would block all later records.
                    if (origin.getLastStableOffset() < origin.getEndOffset()) {
                        appendAbortedTransaction();
                    }
                }
                appendEntries();
                cleanLog(origin);
                runSink();
                assertNothingIsSkippedSilently();
                if (!recordsRemoved) {
                    assertThat(timestampsByCopyOffset.values()).doesNotHaveDuplicates();
                    assertThat(round >= restoreRound || unverifiedOffsets.isEmpty())
                            .as("origin_unverified only after a restore")
                            .isTrue();
                }
                if (round < restoreRound) {
                    assertThat(timestampsByCopyOffset.values()).doesNotHaveDuplicates();
                    assertThat(target.problems.getProblems())
                            .extracting(Problem::kind)
                            .doesNotContain(PartitionProblems.ORIGIN_DIVERGED);
                }
                cleanLog(copy);
            }
        }

        private void appendEntries() {
            for (int count = random.nextInt(12); count > 0; count--) {
                switch (random.nextInt(12)) {
                    case 0 -> origin.electLeader();
                    case 1, 2 -> appendAbortedTransaction();
                    default -> appendRecord(random.nextInt(5) == 0);
                }
            }
        }

        private void appendRecord(boolean tombstone) {
            ByteBuffer key = ByteBuffer.wrap(new byte[] {(byte) random.nextInt(5)});
            origin.appendRecords(List.of(new LogRecord(0, recordCount++, key, tombstone ? null : key, new Header[0])));
        }

        private void cleanLog(SimulatedLog log) {
            if (cleanupPolicy.contains("compact") && random.nextBoolean()) {
                recordsRemoved = true;
                Map<ByteBuffer, Long> lastOffsets = new HashMap<>();
                log.getRecordHistory().forEach(record -> lastOffsets.put(record.key(), record.offset()));
                long tombstoneStartOffset = random.nextLong(log.getEndOffset() + 1);
                log.compact(record -> record.offset() < lastOffsets.get(record.key())
                        || (record.value() == null && record.offset() < tombstoneStartOffset));
            }
            if (cleanupPolicy.contains("delete") && random.nextInt(3) == 0) {
                recordsRemoved = true;
                log.deleteRecordsBefore(random.nextLong(log.getEndOffset() + 1));
            }
        }

        private void assertNothingIsSkippedSilently() {
            copy.getRecordHistory().forEach(record -> timestampsByCopyOffset.put(record.offset(), record.timestamp()));
            target.problems.getProblems().stream()
                    .filter(problem -> problem.kind().equals(PartitionProblems.ORIGIN_UNVERIFIED))
                    .flatMap(problem -> RANGE.matcher(problem.cause()).results())
                    .flatMapToLong(range ->
                            LongStream.rangeClosed(Long.parseLong(range.group(1)), Long.parseLong(range.group(2))))
                    .forEach(unverifiedOffsets::add);
            assertThat(origin.getRecordHistory())
                    .filteredOn(record -> record.timestamp() != ABORTED_TIMESTAMP
                            && record.offset() >= origin.getStartOffset()
                            && !(recordsRemoved && unverifiedOffsets.contains(record.offset())))
                    .extracting(LogRecord::timestamp)
                    .isSubsetOf(timestampsByCopyOffset.values());
        }
    }
}
