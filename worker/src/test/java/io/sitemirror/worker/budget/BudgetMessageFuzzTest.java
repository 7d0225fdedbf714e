package io.sitemirror.worker.budget;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.proto.LeaseGrant;
import io.sitemirror.worker.proto.LeaseRequest;
import io.sitemirror.worker.testing.Allocations;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No lease message may end a worker, or let one worker send more than the budget. */
public class BudgetMessageFuzzTest {
    private static final Duration MESSAGE_INTERVAL = Duration.ofMillis(50);

    public static void fuzzerTestOneInput(
            @NotNull @WithSize(max = 8) List<@NotNull LeaseRequest> requests,
            @NotNull @WithSize(max = 8) List<@NotNull LeaseGrant> grants) {
        Allocations.assertAllocatesAtMost(Allocations.MAX_FUZZ_BYTES, () -> injectMessages(requests, grants));
    }

    @Test
    void targetReachesTheGrantorAndTheHolder() {
        long undisturbedBytes = injectMessages(List.of(), List.of());

        assertThat(injectMessages(List.of(LeaseRequest.getDefaultInstance()), List.of()))
                .isNotEqualTo(undisturbedBytes);
        assertThat(injectMessages(
                        List.of(), List.of(LeaseGrant.newBuilder().setRate(-1).build())))
                .isNotEqualTo(undisturbedBytes);
    }

    /** Returns the size of all grants to North. */
    private static long injectMessages(List<LeaseRequest> requests, List<LeaseGrant> grants) {
        SimulatedLink link = new SimulatedLink(1, 1, Duration.ofMillis(2));
        SimulatedLink.Worker sender = link.north.members.get(0);
        link.simulation.advanceTime(Duration.ofNanos(3 * LeaseTiming.LEASE_NANOS));
        sender.data.startBacklog();
        for (LeaseRequest request : requests) {
            LeaseRequest.Builder builder = request.toBuilder()
                    .setLink(link.config.get().links().keySet().iterator().next())
                    .setIncarnation(sender.getSelf().incarnation() + request.getIncarnation() % 2);
            link.network.injectRequest(
                    "harbor", "north", Service.BUDGET, builder.build().toByteArray());
            link.simulation.advanceTime(MESSAGE_INTERVAL);
        }
        for (LeaseGrant grant : grants) {
            link.network.injectResponse("north", "harbor", Service.BUDGET, grant.toByteArray());
            link.simulation.advanceTime(MESSAGE_INTERVAL);
        }
        link.simulation.advanceTime(MESSAGE_INTERVAL.multipliedBy(24L - requests.size() - grants.size()));
        assertThat(link.inboundWire.getPeakRate()).isLessThanOrEqualTo(SimulatedLink.BUDGET);
        return link.network.getSentBytes("harbor", "north");
    }
}
