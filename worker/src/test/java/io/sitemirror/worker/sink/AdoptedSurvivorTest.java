package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.sink.LongerCopyReporter.LONGER_COPY_AT_PEER;
import static io.sitemirror.worker.sink.status.PartitionProblems.RECORDS_ONLY_AT_PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import java.time.Duration;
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacementSiteReportsTheAdoptedRecordsThatItLacks(boolean hasLaterRecords) {
        Site south = replaceNorth(hasLaterRecords);
        for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 10) {
            sites.advanceMillis(10);
            assertThat(south.getProblemKinds())
                    .as("problems after %d ms", elapsedMs)
                    .containsAnyOf(LONGER_COPY_AT_PEER, RECORDS_ONLY_AT_PEER);
        }

        assertThat(partition.getCopiedNumbers(south)).hasSize(hasLaterRecords ? 3 : 0);
        assertThat(south.getProblemKinds()).contains(RECORDS_ONLY_AT_PEER).doesNotContain(LONGER_COPY_AT_PEER);
        assertThat(sites.harbor.getProblemKinds()).isSubsetOf("origin_worker_unreachable");
    }

    /** The copy is writable before its origin is declared lost. {@code PeerAdoptionIT} has the runbook's order. */
    @Test
    void replacementSiteGetsTheAdoptedRecords() {
        Site south = replaceNorth(true);
        sites.advanceMillis(20_000);

        expectFailure(
                "replaced-site-lacks-adopted-records",
                "Expected size: 13 but was: 3",
                () -> assertThat(south.getLog(0).getRecordHistory()).hasSize(13));
    }

    @Test
    void refilledCopyReportsAdoptedRecordsOnlyIfTheOriginHasDeletedThem() {
        sites.advanceMillis(30_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(10);
        assertThat(sites.harbor.getProblemKinds()).isEmpty();

        partition.deleteRecordsBefore(10);
        sites.harbor.recreateCopy();
        sites.advanceMillis(30_000);
        assertThat(sites.harbor.getProblemKinds()).contains(RECORDS_ONLY_AT_PEER);
    }

    @Test
    void reportsNoAdoptedRecordsThatThePeerHasDeleted() {
        sites.isolate(sites.harbor);
        sites.advanceMillis(5_000);
        sites.east.getLog(0).deleteRecordsBefore(10);
        partition.deleteRecordsBefore(10);
        sites.network.healAll();
        sites.advanceMillis(30_000);

        assertThat(sites.harbor.getProblemKinds()).doesNotContain(RECORDS_ONLY_AT_PEER, LONGER_COPY_AT_PEER);
    }

    @Test
    void shorterAdoptionWaitsVisiblyForItsDarkOrigin() {
        sites.harbor.adoptRecords(5);
        sites.isolate(sites.north);
        sites.advanceMillis(30_000);
        assertThat(sites.harbor.getProblemKinds()).contains(LONGER_COPY_AT_PEER);

        sites.network.healAll();
        sites.advanceMillis(30_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(5, 6, 7, 8, 9);
        assertThat(sites.harbor.getProblemKinds()).isEmpty();
    }

    @Test
    void emptyCopyReportsAdoptedRecordsWhileItsOriginIsDark() {
        sites.isolate(sites.north);
        sites.advanceMillis(30_000);

        assertThat(sites.harbor.getProblemKinds()).contains(LONGER_COPY_AT_PEER).doesNotContain(RECORDS_ONLY_AT_PEER);
    }

    /** Returns the new site once it has its first problem. */
    private Site replaceNorth(boolean hasLaterRecords) {
        sites.harbor.adoptRecords(10);
        sites.advanceMillis(5_000);
        if (hasLaterRecords) {
            partition.appendRecords(3);
            sites.advanceMillis(5_000);
        }
        Site south = sites.addSouth();
        sites.isolate(sites.north);
        List.of(sites.east, sites.harbor, south).forEach(Site::declareOriginLost);
        sites.simulation.advanceUntil(
                () -> south.getProblemKinds().contains(LONGER_COPY_AT_PEER), Duration.ofSeconds(1));
        return south;
    }

    private void appendWithoutHarbor() {
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        partition.appendRecords(3);
        sites.advanceMillis(5_000);
        assertThat(partition.getCopiedNumbers(sites.east)).containsExactly(10, 11, 12);
    }
}
