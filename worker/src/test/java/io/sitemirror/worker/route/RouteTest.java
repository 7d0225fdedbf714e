package io.sitemirror.worker.route;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteTest {
    private static final List<String> SITES = List.of("north", "east", "harbor");
    private static final Route INITIAL =
            Route.createInitial("default", TestConfigs.createThreeSites("routes: {default: {sites: [east, north]}}"));

    @Test
    void newRouteStartsAtItsFirstSiteAndNumbersAllSites() {
        assertThat(INITIAL).isEqualTo(new Route("default", 1, "east", new SiteSlots(7, SITES), 0));
    }

    @Test
    void recordHasTheDocumentedFormat() {
        Route route = INITIAL.createSuccessor("harbor", SITES, 1_234);

        assertThat(route.encodeKey()).isEqualTo("v1/default/2/harbor/1234");
        assertThat(route.encodeValue()).asString(UTF_8).isEqualTo("2 7 north east harbor");
        assertThat(Route.decodeRecord(route.encodeKey().getBytes(UTF_8), route.encodeValue()))
                .isEqualTo(route);
        assertThat(Route.decodeRecord("v2/default".getBytes(UTF_8), route.encodeValue()))
                .isNull();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Route.decodeRecord("v1/default/2".getBytes(UTF_8), route.encodeValue()));
    }

    @Test
    void switchToTheActiveSiteKeepsTheArrivalGeneration() {
        Route confirmed = INITIAL.createSuccessor("north", SITES, 1).createSuccessor("north", SITES, 2);
        assertThat(Route.decodeRecord(confirmed.encodeKey().getBytes(UTF_8), confirmed.encodeValue()))
                .returns(3, Route::generation)
                .returns(2, Route::arrivalGeneration);
        assertThat(confirmed.createSuccessor("east", SITES, 3).arrivalGeneration())
                .isEqualTo(4);
    }

    @Test
    void laterDecisionReplacesGenerationsThatItDidNotSee() {
        Route unseen = INITIAL.createSuccessor("north", SITES, 1_000).createSuccessor("east", SITES, 2_000);
        Route later = INITIAL.createSuccessor("harbor", SITES, 3_000);

        assertThat(later.supersedes(unseen)).isTrue();
        assertThat(unseen.supersedes(later)).isFalse();
    }

    @Test
    void successorReplacesItsPredecessorDespiteASlowClock() {
        Route route = INITIAL.createSuccessor("north", SITES, 5_000);

        assertThat(route.createSuccessor("east", SITES, 1_000).supersedes(route))
                .isTrue();
    }

    @Test
    void lowerSlotWinsAmongSimultaneousDecisions() {
        Route north = INITIAL.createSuccessor("north", SITES, 1_000);
        Route harbor = INITIAL.createSuccessor("harbor", SITES, 1_000);

        assertThat(north.supersedes(harbor)).isTrue();
        assertThat(harbor.supersedes(north)).isFalse();
        assertThat(north.supersedes(north)).isFalse();
    }
}
