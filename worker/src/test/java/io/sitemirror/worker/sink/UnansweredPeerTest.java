package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.LongerCopyReporter.LONGER_COPY_AT_PEER;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.SimulatedLog;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While the origin is disconnected, only a peer's answer shows that its copy is not the longer one. */
class UnansweredPeerTest {
    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);

    @BeforeEach
    void copyFirstRecords() {
        partition.appendRecords(5);
        sites.advanceMillis(5_000);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsFromTheOriginsDisconnectionUntilAllRecordsAreCopied(boolean hasTwoSegments) {
        sites.network.setRate("north", "harbor", 10);
        partition.appendRecords(20);
        sites.advanceMillis(200);
        if (hasTwoSegments) {
            partition.loseTail(5, false);
            partition.appendRecords(3);
            sites.advanceMillis(1_000);
        }
        sites.isolate(sites.north);
        while (isHarborConnectedTo("north")) {
            sites.advanceMillis(1);
        }

        assertReportedUntilComplete();
    }

    @Test
    void asksAgainAfterThePeerHasReconnected() {
        sites.cut(sites.north, sites.harbor);
        sites.advanceMillis(15_000);
        sites.cut(sites.east, sites.harbor);
        sites.advanceMillis(15_000);
        partition.appendRecords(20);
        sites.advanceMillis(1_000);
        sites.isolate(sites.north);
        sites.heal(sites.east, sites.harbor);
        while (!isHarborConnectedTo("east")) {
            sites.advanceMillis(1);
        }

        assertReportedUntilComplete();
    }

    @Test
    void asksAFollowedPeerAgainOnceTheOriginIsDeclaredLost() {
        sites.isolate(sites.north);
        sites.advanceMillis(15_000);
        sites.east.declareOriginLost();
        sites.harbor.declareOriginLost();
        sites.advanceMillis(3_000);

        assertThat(sites.east.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
    }

    @Test
    void reportsWhileThePeerCannotReadItsCopy() {
        sites.east.getLog(0).setHealth(SimulatedLog.Health.LEADERLESS);
        sites.isolate(sites.north);
        sites.advanceMillis(40_000);
        assertThat(sites.harbor.getProblemKinds()).contains(LONGER_COPY_AT_PEER);

        sites.east.getLog(0).setHealth(SimulatedLog.Health.WRITABLE);
        sites.advanceMillis(10_000);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
        assertThat(sites.east.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
    }

    @Test
    void stopsReportingAPeerWhoseCopyKeepsGrowing() {
        sites.cut(sites.north, sites.harbor);
        IntStream.range(0, 1_000).forEach(index -> {
            partition.appendRecords(1);
            sites.advanceMillis(10);
        });

        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
    }

    @Test
    void followsThePeerThatTheOriginServes() {
        ThreeSiteFixture.Site south = sites.addSouth();
        sites.advanceMillis(10_000);
        sites.cut(sites.north, sites.harbor);
        sites.cut(sites.north, south);
        sites.advanceMillis(10_000);

        for (int index = 0; index < 20; index++) {
            partition.appendRecords(1);
            sites.advanceMillis(2_000);

            assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(partition.getRecordCount());
            assertThat(partition.getCopiedNumbers(south)).hasSize(partition.getRecordCount());
        }
    }

    private boolean isHarborConnectedTo(String site) {
        return IntStream.range(0, sites.harbor.workers.length)
                .mapToObj(index -> sites.harbor.workers[index].feed().createPeerFeed(sites.harbor.config::get))
                .anyMatch(peers -> peers.isConnected(site));
    }

    private void assertReportedUntilComplete() {
        for (int elapsedMs = 0; elapsedMs < 15_000; elapsedMs += 10) {
            sites.advanceMillis(10);
            if (partition.getCopiedNumbers(sites.harbor).size() < partition.getRecordCount()) {
                assertThat(sites.harbor.getProblemKinds())
                        .as("problems after %d ms", elapsedMs)
                        .contains(LONGER_COPY_AT_PEER);
            }
        }
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(partition.getRecordCount());
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER);
    }
}
