package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.LongerCopyReporter.LONGER_COPY_AT_PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that continue after adopted records ask each other like any others. East has adopted 10 records. */
class AdoptedSurvivorTest {
    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);

    @BeforeEach
    void adoptAtEast() {
        IntStream.range(0, 10).forEach(index -> partition.appendRecords(1));
        sites.east.adoptRecords(10);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void copyWithoutALaterRecordContinuesFromItsPeer(boolean restarts, boolean originLost) {
        sites.harbor.adoptRecords(10);
        sites.advanceMillis(5_000);
        appendWithoutHarbor();
        sites.isolate(sites.north);
        if (restarts) {
            sites.harbor.restartWorkers();
        }
        if (originLost) {
            List.of(sites.east, sites.harbor).forEach(Site::declareOriginLost);
        }
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(30_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(10, 11, 12);
        assertThat(sites.harbor.getProblemKinds()).isSubsetOf("origin_worker_unreachable");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyWithoutALaterRecordAsksItsPeerAtAGap(boolean recreates) {
        sites.harbor.adoptRecords(10);
        sites.advanceMillis(5_000);
        appendWithoutHarbor();
        if (recreates) {
            sites.createOriginTopic();
            partition.startNewTopic();
            List.of(sites.east, sites.harbor).forEach(Site::receiveTopicList);
        } else {
            partition.loseTail(10, false);
        }
        partition.appendRecords(1);
        sites.network.healAll();
        sites.advanceMillis(30_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(10, 11, 12, 13);
    }

    /** MirrorMaker 2's progress may belong to a former topic, so the peer's records may not be the next ones. */
    @Test
    void unconfirmedAdoptionWaitsVisiblyUntilItsOriginIsLost() {
        sites.harbor.adoptRecords(10);
        appendWithoutHarbor();
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(30_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).isEmpty();
        assertThat(sites.harbor.getProblemKinds()).contains(LONGER_COPY_AT_PEER);

        List.of(sites.east, sites.harbor).forEach(Site::declareOriginLost);
        sites.advanceMillis(30_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(10, 11, 12);
        assertThat(sites.harbor.getProblemKinds()).isSubsetOf("origin_worker_unreachable");
    }

    private void appendWithoutHarbor() {
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        partition.appendRecords(3);
        sites.advanceMillis(5_000);
        assertThat(partition.getCopiedNumbers(sites.east)).containsExactly(10, 11, 12);
    }
}
