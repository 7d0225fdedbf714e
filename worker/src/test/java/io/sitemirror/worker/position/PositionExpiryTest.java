package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Offsets that a group coordinator expires, at the source or at a target. */
class PositionExpiryTest extends PositionScenario {
    @Test
    void rewritesAnExpiredTranslationWhileTheSourceIsDark() {
        north.stopSite();
        removeAndWait(east);

        assertPositions(100, 100, 100);
    }

    @Test
    void positionWithoutAnOffsetWaitsUntilItsTopicIsConfirmed() {
        east.setCatalogCurrent(false);
        east.commitPosition("other", ORIGIN, 30);
        removeAndWait(east);
        assertPositions(100, -1, 100);
        assertThat(harbor.getStatus("east")).anyMatch(status -> status.ageMs() >= 1_900);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(-1);

        east.setCatalogCurrent(true);
        mesh.advanceSeconds(2);

        assertPositions(100, 100, 100);
        assertThat(harbor.fetchPosition("other", ORIGIN)).isEqualTo(30);
    }

    @Test
    void refreshesTranslationsWithinTheRetention() {
        List<Long> refreshedOffsets = new ArrayList<>();
        List<String> seeds = new ArrayList<>();
        east.coordinator.listener = (commit, recordOffset, replacesOffset) -> {
            if (commit.partition().equals(east.getPartition(ORIGIN))) {
                refreshedOffsets.add(commit.offset());
            } else {
                String origin = east.getOrigin(commit.partition());
                seeds.add(origin + "=" + (commit.offset() - east.getShift(origin)));
            }
        };
        east.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(1)));
        north.stopSite();
        mesh.advanceSeconds(60);

        assertThat(refreshedOffsets).hasSize(3).containsOnly(100 + east.getShift(ORIGIN));
        // The outage adds a seed in each idle origin, which is refreshed three times too.
        assertThat(seeds).hasSize(8).containsOnly("east=0", "harbor=0");
    }

    @Test
    void expiryAtTheSourceDeletesNothingButLetsTranslationsExpire() {
        removeAndWait(north);
        assertPositions(-1, 100, 100);
        removeAndWait(east);
        assertPositions(-1, -1, 100);
        commitAndWait(north, 1);
        assertPositions(1, 1, 1);
    }

    @Test
    void idlePositionOfAMovedGroupOutlivesItsExpiryAtTheFirstSite() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        removeAndWait(north);
        removeAndWait(harbor);
        assertPositions(-1, 100, -1);

        east.commitPosition(GROUP, "east", 7);
        mesh.advanceSeconds(5);
        assertPositions(100, 100, 100);
    }

    /** Kafka expires all offsets of an empty classic group by the time at which its last member left. */
    @Test
    void recentTranslationThatExpiresWithItsEmptyGroupIsRestored() {
        north.workers.forEach(worker -> worker.mirror.setOffsetRetention(Duration.ofMinutes(1)));
        north.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(north, 110);
        north.leaveGroup(GROUP);
        for (long offset = 120; offset <= 420; offset += 10) {
            commitAndWait(east, offset);
        }

        removeAndWait(north);

        assertPositions(420, 420, 420);
    }

    private void removeAndWait(SimulatedSite site) {
        site.coordinator.commitOffset(GROUP, site.getPartition(ORIGIN), null);
        mesh.advanceSeconds(2);
    }
}
