package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.session.ShardPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A seed that counted as an offset which the group has reached would hold its position before every earlier lost tail. */
class SeedTakeoverTest extends CommitScenario {
    @Test
    void successorDoesNotTakeATranslatedSeedForAReachedOffset() {
        runConsumer(north, ORIGIN, 150);
        mesh.advanceSeconds(15);
        assertThat(harbor.fetchPosition(GROUP, "east")).isZero();
        harbor.killWorkers();
        north.commitPosition(GROUP, "east", 200);
        mesh.advanceSeconds(3);
        harbor.lookupDelay = Duration.ofSeconds(20);

        harbor.restoreWorkers();
        mesh.advanceSeconds(10);
        assertThat(listReachedOffsets()).containsExactly(ShardPosition.NO_OFFSET);

        mesh.advanceSeconds(40);
        assertThat(listReachedOffsets()).containsExactly(200 + harbor.getShift("east"));
    }

    private List<Long> listReachedOffsets() {
        return harbor.listHeldPositions(GROUP, harbor.getPartition("east")).stream()
                .map(HeldPosition::reachedOffset)
                .toList();
    }
}
