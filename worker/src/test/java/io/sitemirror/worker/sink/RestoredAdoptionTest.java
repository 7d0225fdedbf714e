package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.sink.status.PartitionProblems;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both targets have adopted 100 records, and North is restored from a backup that has only the first 80. */
class RestoredAdoptionTest {
    private static final int ADOPTED_COUNT = 100;
    private static final int BACKUP_COUNT = 80;

    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);
    private final List<Site> targets = List.of(sites.east, sites.harbor);

    @BeforeEach
    void adoptRecords() {
        appendRecords(BACKUP_COUNT);
        partition.getOriginLog().electLeader();
        appendRecords(ADOPTED_COUNT - BACKUP_COUNT);
        targets.forEach(site -> site.adoptRecords(ADOPTED_COUNT));
        sites.advanceMillis(5_000);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    static Stream<Arguments> listRestores() {
        return Stream.of(0, 20)
                .flatMap(laterCount -> Stream.of(10, 20, 60)
                        .flatMap(newCount -> Stream.of(false, true)
                                .map(restartsTargets -> Arguments.of(laterCount, newCount, restartsTargets))));
    }

    @ParameterizedTest
    @MethodSource("listRestores")
    void copyGetsAllRecordsThatReplaceAdoptedOnes(int laterCount, int newCount, boolean restartsTargets) {
        restoreOrigin(laterCount, newCount, restartsTargets);

        for (Site site : targets) {
            assertThat(partition.getCopiedNumbers(site))
                    .as(site.name)
                    .isEqualTo(IntStream.range(ADOPTED_COUNT, partition.getRecordCount())
                            .boxed()
                            .toList());
            assertThat(site.getProblemKinds()).containsExactly(PartitionProblems.ORIGIN_DIVERGED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void copyGetsThemFromItsPeer(int laterCount) {
        appendRecords(laterCount);
        sites.advanceMillis(5_000);
        sites.isolate(sites.harbor);
        sites.north.restartWorker(0, () -> partition.loseTail(BACKUP_COUNT, true));
        appendRecords(60);
        sites.north.assignShards(0);
        sites.advanceMillis(30_000);
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(30_000);
        sites.network.healAll();
        sites.advanceMillis(30_000);

        assertThat(partition.getCopiedNumbers(sites.harbor))
                .hasSize(laterCount + 60)
                .isEqualTo(partition.getCopiedNumbers(sites.east));
    }

    @Test
    void takeoverAtTheAdoptedEndReportsNothingWhileThePeerIsDark() {
        sites.isolate(sites.harbor);
        sites.east.restartWorkers();
        sites.advanceMillis(30_000);
        assertThat(sites.east.getProblemKinds()).isSubsetOf("origin_worker_unreachable");
        appendRecords(1);
        sites.advanceMillis(10_000);

        assertThat(partition.getCopiedNumbers(sites.east)).containsExactly(ADOPTED_COUNT);
    }

    private void restoreOrigin(int laterCount, int newCount, boolean restartsTargets) {
        appendRecords(laterCount);
        sites.advanceMillis(5_000);
        sites.isolate(sites.north);
        sites.north.restartWorker(0, () -> partition.loseTail(BACKUP_COUNT, true));
        sites.advanceMillis(5_000);
        appendRecords(newCount);
        sites.north.assignShards(0);
        if (restartsTargets) {
            targets.forEach(Site::restartWorkers);
        }
        sites.network.healAll();
        sites.advanceMillis(40_000);
    }

    private void appendRecords(int count) {
        IntStream.range(0, count).forEach(index -> partition.appendRecords(1));
    }
}
