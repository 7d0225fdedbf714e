package io.sitemirror.worker.link.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the workers of a site may send together, while a backlog uses all leases. */
class ReserveSumTest {
    private static final int MEMBER_COUNT = 2;

    private final MirrorConfig config =
            TestConfigs.createThreeSites("links: {uplink: {site: harbor, peers: [north, east], budget: 4Mbit}}");
    private final LinkConfig link = config.links().values().iterator().next();

    @Test
    void marginCoversFourStartingWorkers() {
        assertThat(computeTotalRate(4, createPacers()))
                .isLessThanOrEqualTo(link.budget().toBytesPerSecond());
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 40})
    void budgetHoldsWithStartingSeeds(int seedCount) {
        LinkPacers starting = createPacers();
        starting.applyConfig(TestConfigs.parse("""
                sites:
                  north: {bootstrap.servers: "north:1", workers: ["north:11"]}
                  harbor: {bootstrap.servers: "harbor:1", workers: %s}
                tls: {enabled: false}
                links: {uplink: {site: harbor, peers: [north], budget: 4Mbit}}
                """.formatted(IntStream.range(0, seedCount)
                .mapToObj("'harbor-%d:11'"::formatted)
                .toList())));

        assertThat(computeTotalRate(seedCount, starting))
                .isLessThanOrEqualTo(link.budget().toBytesPerSecond());
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 40})
    void budgetHoldsWithEvictedWorkers(int evictedCount) {
        LinkPacers evicted = createPacers();
        evicted.setWorkerCount(MEMBER_COUNT + evictedCount);
        evicted.onEviction();

        assertThat(computeTotalRate(evictedCount, evicted))
                .isLessThanOrEqualTo(link.budget().toBytesPerSecond());
    }

    private long computeTotalRate(int nonMemberCount, LinkPacers nonMember) {
        LinkPacers member = createPacers();
        member.setWorkerCount(MEMBER_COUNT);
        return BudgetSplit.getLeasableRate(link)
                + MEMBER_COUNT * measureReserve(member)
                + nonMemberCount * measureReserve(nonMember);
    }

    private LinkPacers createPacers() {
        LinkPacers pacers = new LinkPacers("harbor", new ManualScheduler());
        pacers.applyConfig(config);
        return pacers;
    }

    private static long measureReserve(LinkPacers pacers) {
        Pacer pacer = pacers.getPacer("uplink");
        long byteCount = 0;
        for (; pacer.canProbe(); byteCount++) {
            pacer.addProbeBytes(1);
        }
        return byteCount;
    }
}
