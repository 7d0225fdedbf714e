package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.testing.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An empty copy gets every record that another site holds, however it begins and whichever site answers first. */
class CopyStartTest {
    private static final int PARTITION_COUNT = 2;
    private static final int SEED_COUNT = 4;

    private enum Beginning {
        /** Harbor is cut off while the topic is written. */
        NEW,
        /** Harbor's complete copy is deleted. */
        REFILLED,
        /** A fourth site, which has two peers, is added. */
        ADDED_SITE
    }

    private enum OriginChange {
        NONE,
        LOST_TAIL,
        RECREATED
    }

    private enum OriginReach {
        FASTER_THAN_PEER,
        SLOWER_THAN_PEER,
        DARK,
        DECLARED_LOST
    }

    static Stream<Arguments> listCombinations() {
        List<Arguments> combinations = new ArrayList<>();
        for (Beginning beginning : Beginning.values()) {
            for (OriginChange change : OriginChange.values()) {
                for (OriginReach reach : OriginReach.values()) {
                    combinations.add(Arguments.of(beginning, change, reach));
                }
            }
        }
        return combinations.stream();
    }

    /** Odd seeds have a compacted topic. */
    @ParameterizedTest
    @MethodSource("listCombinations")
    void getsAllRecordsOfItsPeer(Beginning beginning, OriginChange change, OriginReach reach) {
        Seeds.runAll(SEED_COUNT, seed -> {
            try (ThreeSiteFixture sites = createSites(seed, seed % 2 == 0 ? "delete" : "compact")) {
                List<OriginHistoryModel> partitions = createModels(sites);
                if (beginning == Beginning.NEW) {
                    sites.isolate(sites.harbor);
                }
                writeRecords(sites, partitions, change);
                Site target = startCopy(sites, beginning, reach);
                sites.advanceMillis(30_000);

                for (OriginHistoryModel partition : partitions) {
                    partition.checkCopy(target, false);
                    assertThat(partition.getCopiedNumbers(target))
                            .as("partition %d, with the problems %s", partition.getIndex(), target.getProblemKinds())
                            .isEqualTo(IntStream.range(0, partition.getRecordCount())
                                    .boxed()
                                    .toList());
                }
                assertThat(target.getProblemKinds()).doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
            }
        });
    }

    /** Both targets have received the first record when the other one asks whether it may start. */
    @Test
    void twoEmptyCopiesDoNotWaitForEachOther() {
        Seeds.runAll(SEED_COUNT, seed -> {
            try (ThreeSiteFixture sites = createSites(seed, "delete")) {
                sites.network.setDelay("north", "east", Duration.ofMillis(45));
                sites.network.setDelay("east", "harbor", Duration.ofMillis(200));
                List<OriginHistoryModel> partitions = createModels(sites);
                partitions.forEach(partition -> partition.appendRecords(1));
                sites.advanceMillis(5_000);

                for (OriginHistoryModel partition : partitions) {
                    assertThat(partition.getCopiedNumbers(sites.east)).containsExactly(0);
                    assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(0);
                }
            }
        });
    }

    private static ThreeSiteFixture createSites(long seed, String cleanupPolicy) {
        return new ThreeSiteFixture(new Random(seed), PARTITION_COUNT, cleanupPolicy, true);
    }

    private static List<OriginHistoryModel> createModels(ThreeSiteFixture sites) {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> new OriginHistoryModel(sites, index))
                .toList();
    }

    private static void writeRecords(ThreeSiteFixture sites, List<OriginHistoryModel> partitions, OriginChange change) {
        sites.advanceMillis(5_000);
        for (OriginHistoryModel partition : partitions) {
            partition.appendRecords(3);
            partition.appendTransaction(2, true);
        }
        sites.advanceMillis(5_000);
        if (change == OriginChange.LOST_TAIL) {
            partitions.forEach(partition -> partition.loseTail(3, false));
        } else if (change == OriginChange.RECREATED) {
            sites.createOriginTopic();
            partitions.forEach(OriginHistoryModel::startNewTopic);
            sites.east.receiveTopicList();
            sites.harbor.receiveTopicList();
        }
        partitions.forEach(partition -> partition.appendRecords(4));
        sites.advanceMillis(10_000);
    }

    private static Site startCopy(ThreeSiteFixture sites, Beginning beginning, OriginReach reach) {
        sites.network.healAll();
        Site target = beginning == Beginning.ADDED_SITE ? sites.addSouth() : sites.harbor;
        sites.network.setDelay(
                "north", target.name, Duration.ofMillis(reach == OriginReach.SLOWER_THAN_PEER ? 400 : 5));
        if (reach == OriginReach.DARK || reach == OriginReach.DECLARED_LOST) {
            sites.isolate(sites.north);
        }
        if (reach == OriginReach.DECLARED_LOST) {
            sites.getSites().stream().filter(site -> !site.equals(sites.north)).forEach(Site::declareOriginLost);
        }
        if (beginning == Beginning.REFILLED) {
            target.recreateCopy();
        }
        return target;
    }
}
