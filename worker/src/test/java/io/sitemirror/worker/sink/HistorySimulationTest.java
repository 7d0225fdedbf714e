package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.HistoryFixture.listSerialNumbers;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Runs elections, truncations and restores, and compares the copy and all translations with explicit sets of records. */
class HistorySimulationTest {
    private static final int SEED_DIVISOR = 5;

    private record Commit(HistoryPosition position, List<Long> readRecords, boolean inCopy) {}

    @Test
    void copiesEachRecordOnceAndTranslatesToTheFirstUnreadOne() {
        Seeds.runAll(seed -> {
            if (seed % SEED_DIVISOR == 0) {
                try (HistoryFixture fixture = new HistoryFixture(seed)) {
                    runHistory(fixture, new SplittableRandom(seed));
                }
            }
        });
    }

    private static void runHistory(HistoryFixture fixture, SplittableRandom random) {
        List<Commit> commits = new ArrayList<>();
        List<HistoryFixture.Backup> backups = new ArrayList<>();
        fixture.appendIdentifiedRecords(3);
        for (int step = 0; step < 6; step++) {
            backups.add(fixture.createBackup());
            if (random.nextInt(3) == 0) {
                fixture.stopSink();
            } else {
                fixture.startSink();
            }
            applyFault(fixture, random, backups);
            if (random.nextInt(4) == 0) {
                fixture.appendRecords(1);
                fixture.crashSinkAfter(random.nextInt(400));
            }
            fixture.appendIdentifiedRecords(1 + random.nextInt(3));
            commits.add(new Commit(fixture.commitAtOriginEnd(), listSerialNumbers(fixture.origin), false));
            fixture.appendIdentifiedRecords(random.nextInt(3));
            commits.add(commitInCopy(fixture, random));
            commits.forEach(commit -> assertNoSkip(fixture, commit));
        }
        fixture.startSink();

        assertThat(listSerialNumbers(fixture.copy))
                .doesNotHaveDuplicates()
                .containsAll(listSerialNumbers(fixture.origin));
        for (Commit commit : commits) {
            assertNoSkip(fixture, commit);
            LocalPosition translation = fixture.translateInCopy(commit.position(), 0);
            if (translation.kind() != LocalPosition.Kind.UNVALIDATED && !commit.inCopy()) {
                assertThat(listRecordsBefore(fixture.copy, translation.offset()))
                        .as("records before %s for %s", translation, commit)
                        .isEqualTo(listSerialNumbers(fixture.copy).stream()
                                .takeWhile(commit.readRecords()::contains)
                                .toList());
            }
        }
        assertThat(fixture.translateInCopy(commits.get(commits.size() - 2).position(), 0)
                        .kind())
                .isNotEqualTo(LocalPosition.Kind.UNVALIDATED);
    }

    private static Commit commitInCopy(HistoryFixture fixture, SplittableRandom random) {
        List<LogRecord> records = fixture.copy.getRecordHistory();
        long offset = records.get(random.nextInt(records.size())).offset() + 1;
        HistoryPosition position = fixture.convertOffset(fixture.getCopyTranslator(), HistoryFixture.COPY, offset);
        assertThat(position.historyId()).as("history ID of %s", position).isNotEqualTo(HistoryEntry.NO_ID);
        return new Commit(position, listRecordsBefore(fixture.copy, offset), true);
    }

    private static void applyFault(
            HistoryFixture fixture, SplittableRandom random, List<HistoryFixture.Backup> backups) {
        switch (random.nextInt(3)) {
            case 0 -> fixture.origin.electLeader();
            case 1 -> {
                long endOffset = random.nextLong(1, fixture.origin.getEndOffset() + 1);
                fixture.origin.truncate(endOffset);
                backups.removeIf(backup -> backup.endOffset() > endOffset);
            }
            default -> {
                int index = random.nextInt(backups.size());
                fixture.restoreBackup(backups.get(index));
                backups.subList(index + 1, backups.size()).clear();
            }
        }
    }

    private static void assertNoSkip(HistoryFixture fixture, Commit commit) {
        assertThat(listRecordsBefore(
                        fixture.copy,
                        fixture.translateInCopy(commit.position(), 0).offset()))
                .as("passed records of the copy for %s", commit)
                .isSubsetOf(commit.readRecords());
        assertThat(listRecordsBefore(
                        fixture.origin,
                        fixture.translateAtOrigin(commit.position(), 0).offset()))
                .as("passed records of the origin for %s", commit)
                .isSubsetOf(commit.readRecords());
    }

    private static List<Long> listRecordsBefore(SimulatedLog log, long offset) {
        return log.getRecordHistory().stream()
                .filter(record -> record.offset() < offset)
                .map(LogRecord::timestamp)
                .toList();
    }
}
