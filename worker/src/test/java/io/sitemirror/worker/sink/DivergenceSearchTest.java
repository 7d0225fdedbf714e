package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.Seeds;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copy must hold each record that was in the origin's log while the sink ran, once and in that order. */
class DivergenceSearchTest {
    private static final ProducerIdentity FOREIGN_PRODUCER = new ProducerIdentity("", 999_999, (short) 0);

    private final SinkFixture fixture = new SinkFixture(new Random(1), 1, 1);
    private final Set<ByteBuffer> expectedValues = new LinkedHashSet<>();
    private int valueCount;

    @ParameterizedTest
    @CsvSource({
        "50, 50, 20, false",
        "50, 50, 20, true",
        "0, 9, 3, false",
        "1, 2, 40, false",
        "7, 1, 40, true",
        "33, 0, 1, false"
    })
    void copiesTheRecordsThatASecondUncleanElectionRestores(
            int commonCount, int restoredCount, int lostCount, boolean restoredWereCopied) {
        appendRecords(commonCount + restoredCount);
        List<OriginRecord> firstHistory = List.copyOf(fixture.origin.getRecords(0));
        if (restoredWereCopied) {
            copyWithNewWorker();
        }
        fixture.origin.replaceLog(0, firstHistory.subList(0, commonCount), 4);
        appendRecords(lostCount);
        copyWithNewWorker();

        fixture.origin.replaceLog(0, firstHistory, 5);
        appendRecords(5);
        copyWithNewWorker();
    }

    @ParameterizedTest
    @CsvSource({"40, 30, 100", "40, 30, 10", "40, 30, 0", "0, 3, 9", "1, 1, 1", "90, 1, 3"})
    void comparesRecordsWhenARestoredOriginReusesLeaderEpochs(int commonCount, int lostCountPerEpoch, int newCount) {
        appendRecords(commonCount);
        List<OriginRecord> snapshot = List.copyOf(fixture.origin.getRecords(0));
        for (int leaderEpoch : List.of(4, 5)) {
            fixture.origin.replaceLog(0, fixture.origin.getRecords(0), leaderEpoch);
            appendRecords(lostCountPerEpoch);
        }
        List<OriginRecord> lostHistory = List.copyOf(fixture.origin.getRecords(0));
        copyWithNewWorker();

        fixture.origin.replaceLog(0, snapshot, 4);
        appendRecords(newCount);
        copyWithNewWorker();
        appendRecords(2);
        copyWithNewWorker();

        assertThat(fixture.problems.getProblems())
                .extracting(Problem::cause)
                .singleElement()
                .asString()
                .contains(" to " + lostHistory.get(lostHistory.size() - 1).offset() + ".");
    }

    @ParameterizedTest
    @CsvSource({"40, 100, 0", "40, 30, 0", "40, 10, 0", "0, 9, 0", "40, 10, 50", "40, 100, 5", "40, 0, 50"})
    void copiesTheNewRecordsOfARestoredOriginThatHasReachedItsFormerEpoch(
            int commonCount, int reusedEpochCount, int laterEpochCount) {
        appendRecords(commonCount);
        List<OriginRecord> snapshot = List.copyOf(fixture.origin.getRecords(0));
        fixture.origin.replaceLog(0, snapshot, 4);
        appendRecords(30);
        copyWithNewWorker();
        // This owner knows the last record only from the copy's log.
        copyWithNewWorker();

        fixture.origin.replaceLog(0, snapshot, 4);
        appendRecords(reusedEpochCount);
        fixture.origin.replaceLog(0, fixture.origin.getRecords(0), 5);
        appendRecords(laterEpochCount);

        copyWithNewWorker();
    }

    @Test
    void copiesEachRecordOnceAfterARestoreWithRandomEpochs() {
        Seeds.runAll(
                seed -> new DivergenceSearchTest().restoreWithRandomEpochs(new Random(new Random(seed).nextLong())));
    }

    private void restoreWithRandomEpochs(Random random) {
        appendRecords(random.nextInt(9));
        List<OriginRecord> snapshot = List.copyOf(fixture.origin.getRecords(0));
        appendRecords(random.nextInt(3));
        for (int historyIndex = 0; historyIndex < 2; historyIndex++) {
            fixture.origin.replaceLog(0, historyIndex == 0 ? fixture.origin.getRecords(0) : snapshot, 3);
            for (int leaderEpoch = 4, lastEpoch = 4 + random.nextInt(4); leaderEpoch <= lastEpoch; leaderEpoch++) {
                fixture.origin.replaceLog(0, fixture.origin.getRecords(0), leaderEpoch);
                appendRecords(random.nextInt(3) * random.nextInt(6));
            }
            copyWithNewWorker();
        }
    }

    @ParameterizedTest
    @CsvSource({"-1", "-5"})
    void copiesRecordsWithNegativeTimestampsOnceAcrossTakeovers(long timestamp) {
        for (int index = 0; index < 3; index++) {
            fixture.origin.appendRecord(
                    0, timestamp, null, ByteBuffer.allocate(Integer.BYTES).putInt(0, valueCount++));
        }
        copyWithNewWorker();
        copyWithNewWorker();
    }

    @ParameterizedTest
    @CsvSource({"3, 1, 4", "3, 1, 5", "3, 3, 5", "3, 8, 4", "3, 8, 5", "20, 2, 5"})
    void copiesEachRecordOnceIfARestoredOriginLosesItsTail(int keptCount, int lostCount, int lostEpoch) {
        appendRecords(10);
        List<OriginRecord> snapshot = List.copyOf(fixture.origin.getRecords(0));
        fixture.origin.replaceLog(0, snapshot, 4);
        appendRecords(30);
        copyWithNewWorker();
        fixture.origin.replaceLog(0, snapshot, 4);
        appendRecords(keptCount);
        List<OriginRecord> keptRecords = List.copyOf(fixture.origin.getRecords(0));
        fixture.origin.replaceLog(0, keptRecords, lostEpoch);
        appendRecords(lostCount);
        copyWithNewWorker();
        fixture.origin.replaceLog(0, keptRecords, 6);
        appendRecords(2);
        copyWithNewWorker();
    }

    /** A forwarded header of a common record would end the search too late, and that of a lost record too early. */
    @ParameterizedTest
    @CsvSource({"3, 0, 4", "3, 0, 5", "4, 35, 4", "4, 35, 5"})
    void ignoresForeignRecordsWithForwardedHeaders(int forwardedEpoch, long forwardedOffset, int newEpoch) {
        OriginHeader forwarded = new OriginHeader(fixture.origin.getTopicId(), forwardedEpoch, forwardedOffset);
        Header[] headers = {new RecordHeader(OriginHeader.KEY, forwarded.encode())};
        fixture.startOwner();
        for (int index = 0; index < 12; index++) {
            if (index == 6) {
                fixture.origin.replaceLog(0, fixture.origin.getRecords(0), 4);
            }
            appendRecords(3);
            fixture.advanceMillis(3_000);
            fixture.getLog(0).appendRecords(FOREIGN_PRODUCER, List.of(new LogRecord(0, 1, null, null, headers)));
        }
        copyWithNewWorker();

        fixture.origin.replaceLog(0, List.copyOf(fixture.origin.getRecords(0).subList(0, 18)), newEpoch);
        appendRecords(30);
        copyWithNewWorker();
    }

    private void appendRecords(int count) {
        for (int index = 0; index < count; index++) {
            fixture.origin.appendRecord(
                    0,
                    fixture.simulation.getCurrentTimeMillis(),
                    null,
                    ByteBuffer.allocate(Integer.BYTES).putInt(0, valueCount++));
        }
    }

    private void copyWithNewWorker() {
        fixture.origin.getRecords(0).forEach(record -> expectedValues.add(record.value()));
        fixture.startOwner();
        fixture.advanceMillis(20_000);
        assertThat(fixture.getLog(0).getRecordHistory())
                .filteredOn(record -> record.headers().length > 0 && record.value() != null)
                .extracting(record -> record.value().getInt(record.value().position()))
                .containsExactlyElementsOf(
                        expectedValues.stream().map(value -> value.getInt(0)).toList());
    }
}
