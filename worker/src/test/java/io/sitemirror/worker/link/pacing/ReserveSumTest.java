package io.sitemirror.worker.link.pacing;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.LinkConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import org.junit.jupiter.api.Test;

/** What the workers of a site with one seed address may send together, while a backlog uses all leases. */
class ReserveSumTest {
    private static final int MEMBER_COUNT = 2;

    private final MirrorConfig config =
            TestConfigs.createThreeSites("links: {uplink: {site: harbor, peers: [north, east], budget: 4Mbit}}");
    private final LinkConfig link = config.links().values().iterator().next();

    @Test
    void marginCoversFourStartingWorkers() {
        assertThat(computeTotalRate(4)).isLessThanOrEqualTo(link.budget().toBytesPerSecond());
    }

    @Test
    void budgetHoldsWithSixStartingWorkers() {
        expectFailure(
                "uncounted-reserves",
                "sum of leases and reserves",
                () -> assertThat(computeTotalRate(6))
                        .as("sum of leases and reserves")
                        .isLessThanOrEqualTo(link.budget().toBytesPerSecond()));
    }

    private long computeTotalRate(int startingWorkerCount) {
        LinkPacers member = createPacers();
        member.setWorkerCount(MEMBER_COUNT);
        return BudgetSplit.getLeasableRate(link)
                + MEMBER_COUNT * measureReserve(member)
                + startingWorkerCount * measureReserve(createPacers());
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
