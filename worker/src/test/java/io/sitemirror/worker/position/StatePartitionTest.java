package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** State records of former owners, including those of the first release, which writes them in transactions. */
class StatePartitionTest extends CommitScenario {
    private static final ProducerIdentity LEGACY_OWNER = new ProducerIdentity("legacy", 7, (short) 0);

    private final SimulatedLog stateLog = harbor.coordinator.getLog(ShardId.STATE_TOPIC, GROUP);

    @ParameterizedTest
    @CsvSource({"COMMIT_MARKER, 500", "ABORT_MARKER, 600", "TRANSACTIONAL, 600"})
    void loadsTheStateOfALaterLegacyOwnerOnlyIfItsMarkerCommitsIt(LogBatch.Kind lastEntry, long expectedPosition) {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        List<LogRecord> legacyRecords = readRecords(2).stream()
                .map(record ->
                        new LogRecord(0, 0, record.key().slice().position(1).slice(), record.value(), new Header[0]))
                .toList();
        commitAndWait(north, 600);
        mesh.isolateSite(harbor);
        harbor.killWorkers();
        stateLog.appendTransactionalRecords(LEGACY_OWNER, legacyRecords);
        if (lastEntry != LogBatch.Kind.TRANSACTIONAL) {
            stateLog.appendMarker(LEGACY_OWNER, lastEntry == LogBatch.Kind.COMMIT_MARKER);
        }

        restartWorkers(harbor);
        restartWorkers(harbor);
        harbor.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(2);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(expectedPosition);
        assertThat(readRecords(1).stream().anyMatch(record -> record.value() == null))
                .as("legacy records are deleted")
                .isEqualTo(lastEntry == LogBatch.Kind.COMMIT_MARKER);
    }

    @Test
    void rewritesARecordThatWasAppendedAtAnUnexpectedOffset() {
        harbor.setEndOffset(ORIGIN, 200);
        commitAndWait(north, 500);
        List<LogRecord> staleRecords = readRecords(2);
        commitAndWait(north, 600);
        mesh.isolateSite(harbor);

        long staleOffset = stateLog.appendRecords(staleRecords);
        mesh.advanceSeconds(1);
        stateLog.compact(
                record -> record.offset() < staleOffset && record.key().slice().get() == 2);
        restartWorkers(harbor);
        harbor.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(2);

        assertThat(harbor.fetchPosition(GROUP, ORIGIN)).isEqualTo(600);
    }

    private List<LogRecord> readRecords(int firstKeyByte) {
        return stateLog.getRecordHistory().stream()
                .filter(record -> record.key().slice().get() == firstKeyByte)
                .toList();
    }
}
