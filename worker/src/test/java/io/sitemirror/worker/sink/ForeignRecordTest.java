package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another application writes to a copy. */
class ForeignRecordTest extends SinkScenario {
    private static final List<LogRecord> RECORDS = List.of(new LogRecord(0, 1, null, null, new Header[0]));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsTheRecordAndContinues(boolean transactional) {
        SinkFixture.Worker worker = fixture.startOwner();
        copyRecords(2);
        long offset = fixture.getLog(0).getEndOffset();

        appendForeignRecord(transactional);
        copyRecords(1);
        copyRecords(1);

        assertOnlyProblem("foreign_records", "offset " + offset);
        assertThat(worker.task().getStatus().get(0).blockedPartitionCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void claimsAPartitionThatTheApplicationWritesContinuously(boolean transactional) {
        fixture.startOwner();
        copyRecords(1);
        fixture.simulation.scheduleRepeatedly(Duration.ofMillis(5), () -> appendForeignRecord(transactional));
        fixture.cluster.getCoordinator().setMarkerDropFilter((id, partition) -> !id.contains("claim"));

        fixture.startOwner();
        fixture.advanceMillis(4_000);

        copyRecords(1);
        copyRecords(1);
    }

    @Test
    void appendsNothingBehindAnIncidentUntilItIsStored() {
        IncidentLedger incidents = fixture.problems.getIncidents();
        incidents.attachStore();
        fixture.startOwner();
        copyRecords(1);
        appendForeignRecord(false);
        fixture.advanceMillis(15_000);
        long endOffset = fixture.getLog(0).getEndOffset();

        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(3_000);
        assertThat(fixture.getLog(0).getEndOffset()).isEqualTo(endOffset);

        incidents.listUnstored(1).forEach(incidents::applyStored);
        copyRecords(1);
    }

    /** Each worker has a ledger of its own, which a crash loses. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorsReportARecordWhoseIncidentWasLostInACrash(boolean forwardsHeader) {
        fixture.productionSyncs = new ArrayList<>();
        SinkFixture.Worker owner = startOwnerWithLedger(new ProblemRegistry());
        copyRecords(2);
        // Within 1 s of an acknowledgement, the sink appends without a lookup of the log end.
        fixture.appendToAllPartitions(1);
        fixture.advanceMillis(400);
        fixture.assertCopiesComplete();
        long offset = fixture.getLog(0).getEndOffset();
        if (forwardsHeader) {
            fixture.getLog(0)
                    .appendRecords(
                            new ProducerIdentity("application", 7, (short) 0),
                            List.of(fixture.getLog(0).getRecordHistory().get(0)));
        } else {
            appendForeignRecord(false);
        }
        fixture.appendToAllPartitions(1);

        for (int crashCount = 0; crashCount < 2; crashCount++) {
            fixture.advanceMillis(15_000);
            owner.process().kill();
            ProblemRegistry problems = new ProblemRegistry();
            owner = startOwnerWithLedger(problems);
            fixture.advanceMillis(5_000);

            assertThat(problems.getIncidents().listOpenIncidents())
                    .extracting(Incident::lastOffset)
                    .containsExactly(offset);
        }
    }

    @Test
    void successorExtendsAnOpenIncidentToWhatItsPredecessorHasPassed() {
        SinkFixture.Worker owner = fixture.startOwner();
        copyRecords(1);
        appendForeignRecord(false);
        copyRecords(1);
        Incident storedIncident =
                fixture.problems.getIncidents().listOpenIncidents().get(0);
        long laterOffset = fixture.getLog(0).getEndOffset();
        appendForeignRecord(false);
        copyRecords(1);
        copyRecords(1);
        owner.process().kill();

        ProblemRegistry problems = new ProblemRegistry();
        startOwnerWithLedger(problems);
        fixture.advanceMillis(5_000);
        problems.getIncidents().applyStored(storedIncident);
        problems.getIncidents().markLoaded();
        fixture.advanceMillis(2_000);

        assertThat(problems.getIncidents().listOpenIncidents().get(0).lastOffset())
                .isGreaterThanOrEqualTo(laterOffset);
    }

    private SinkFixture.Worker startOwnerWithLedger(ProblemRegistry problems) {
        problems.getIncidents().attachStore();
        fixture.contextDecorator = context -> new SinkContext(
                context.scheduler(),
                context.producer(),
                context.transactions(),
                context.reader(),
                context.feed(),
                context.peers(),
                context.copies(),
                context.syncs(),
                context.requirements(),
                context.prefixAuditor(),
                context.membership(),
                problems);
        return fixture.startOwner();
    }

    private void appendForeignRecord(boolean transactional) {
        if (transactional) {
            ProducerIdentity producer = new ProducerIdentity("application", 7, (short) 0);
            fixture.getLog(0).appendTransactionalRecords(producer, RECORDS);
            fixture.getLog(0).appendMarker(producer, true);
        } else {
            fixture.getLog(0).appendRecords(RECORDS);
        }
    }
}
