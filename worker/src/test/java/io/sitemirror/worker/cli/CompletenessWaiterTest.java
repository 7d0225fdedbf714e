package io.sitemirror.worker.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.SiteStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompletenessWaiterTest {
    @Test
    void copyMustBeCompleteUntilTheTime() throws Exception {
        Instant time = Instant.now().minusSeconds(600);

        assertThat(findIncompleteOrigins(300_000L, time, Duration.ZERO)).isEmpty();
        assertThat(findIncompleteOrigins(900_000L, time, Duration.ZERO)).containsExactly("north");
        assertThat(findIncompleteOrigins(SiteStatus.Flow.UNKNOWN_LAG_MS, time, Duration.ZERO))
                .containsExactly("north");
    }

    @Test
    void futureTimeNeedsACopyThatIsCompleteUntilTheStartOfTheCommand() throws Exception {
        Instant time = Instant.now().plusSeconds(600);

        assertThat(findIncompleteOrigins(0L, time, Duration.ofMinutes(1))).isEmpty();
        assertThat(findIncompleteOrigins(300_000L, time, Duration.ZERO)).containsExactly("north");
    }

    @ParameterizedTest
    @CsvSource({
        "origin_recreated, true",
        "longer_copy_at_peer, false",
        "copy_awaits_acls, false",
        "adoption_deferred, false"
    })
    void copiesOfALostSiteAreIncompleteWhileASurvivorHasMore(String problemKind, boolean expected) throws Exception {
        SiteStatus status = new SiteStatus(
                "west",
                List.of(new SiteStatus.Worker("a:1", true, true)),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Map.of(problemKind, 1),
                List.of(),
                Map.of());

        assertThat(new CompletenessWaiter(() -> status, Duration.ZERO).waitForSurvivorRecords())
                .isEqualTo(expected);
    }

    private static Set<String> findIncompleteOrigins(long lagMs, Instant time, Duration timeout) throws Exception {
        SiteStatus.Flow flow =
                new SiteStatus.Flow("north", 1, 1, 0, 0, 0, null, 0, lagMs, null, new CatchUpStatus(0, 0, 0), 0);
        SiteStatus status = new SiteStatus(
                "east", List.of(), List.of(flow), List.of(), List.of(), List.of(), Map.of(), List.of(), Map.of());
        return new CompletenessWaiter(() -> status, timeout).findIncompleteOrigins(Set.of("north"), time);
    }
}
