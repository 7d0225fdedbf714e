package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open transaction at North holds back the records that follow it, although they are committed. */
class HeldRecordsTest {
    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final SimulatedLog origin = sites.north.getLog(0);

    @BeforeEach
    void copyFirstRecord() {
        origin.appendRecords(List.of(createRecord()));
        sites.advanceMillis(30_000);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @Test
    void copyIsCompleteOnlyUntilTheTransactionBeganAlsoWhenItsOriginIsDark() {
        ProducerIdentity producer = beginTransaction(1);
        sites.advanceMillis(20_000);
        assertThat(getCompleteAgeMs(sites.east)).isBetween(19_500L, 22_000L);

        sites.isolate(sites.north);
        sites.advanceMillis(20_000);
        assertThat(getCompleteAgeMs(sites.east)).isBetween(39_500L, 42_000L);

        sites.network.healAll();
        origin.appendMarker(producer, false);
        sites.advanceMillis(15_000);
        assertThat(getCompleteAgeMs(sites.east)).isLessThan(1_000);
    }

    @Test
    void siteThatCopiesFromAPeerInheritsItsHold() {
        sites.cut(sites.north, sites.harbor);
        sites.advanceMillis(15_000);
        origin.appendRecords(List.of(createRecord()));
        sites.advanceMillis(30_000);
        assertThat(getCompleteAgeMs(sites.harbor)).isLessThan(3_000);

        beginTransaction(1);
        sites.advanceMillis(20_000);

        assertThat(getCompleteAgeMs(sites.harbor)).isBetween(19_500L, 23_000L);
    }

    @Test
    void overlappingTransactionsHoldBackOnlyRecentRecords() {
        ProducerIdentity former = beginTransaction(1);
        for (int index = 2; index < 60; index++) {
            sites.advanceMillis(1_000);
            ProducerIdentity next = beginTransaction(index);
            origin.appendMarker(former, true);
            former = next;
        }

        assertThat(getCompleteAgeMs(sites.east)).isBetween(1_000L, 7_000L);
    }

    private ProducerIdentity beginTransaction(long producerId) {
        ProducerIdentity producer = new ProducerIdentity("job-" + producerId, producerId, (short) 0);
        origin.appendTransactionalRecords(producer, List.of(createRecord()));
        origin.appendRecords(List.of(createRecord()));
        return producer;
    }

    private LogRecord createRecord() {
        return new LogRecord(0, sites.simulation.getCurrentTimeMillis(), null, null, new Header[0]);
    }

    private static long getCompleteAgeMs(ThreeSiteFixture.Site site) {
        return Arrays.stream(site.workers)
                .<FlowStatus>mapMulti(
                        (worker, flows) -> worker.sink().getStatus().forEach(flows))
                .mapToLong(flow -> flow.lagMs() + flow.heldMs())
                .max()
                .orElseThrow();
    }
}
