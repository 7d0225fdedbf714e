package io.sitemirror.worker.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.testing.TestConfigs;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
    private static final MirrorConfig CONFIG = TestConfigs.createThreeSites("routes: {shop: {sites: [north, east]}}");
    private static final List<String> SITES = List.of("north", "east", "harbor");
    private static final Route INITIAL = Route.createInitial("shop", CONFIG);
    private static final Route SECOND = INITIAL.createSuccessor("east", SITES, 1_000);

    @Test
    void firstSiteCreatesARouteOnceItsOtherSitesAnswerThatTheyLackIt() {
        RouteTable empty = createTable();

        assertThat(empty.findMissingRoutes("north", CONFIG, Map.of("east", empty)))
                .containsExactly(INITIAL);
        assertThat(empty.findMissingRoutes("north", CONFIG, Map.of("harbor", empty)))
                .isEmpty();
        assertThat(empty.findMissingRoutes("east", CONFIG, Map.of("north", empty, "harbor", empty)))
                .isEmpty();
    }

    @Test
    void rebuiltFirstSiteTakesThePeersRouteInsteadOfCreatingOne() {
        assertThat(createTable().findMissingRoutes("north", CONFIG, Map.of("east", createTable(INITIAL, SECOND))))
                .containsExactly(SECOND);
    }

    @Test
    void storesOnlyLaterGenerations() {
        Map<String, RouteTable> peers = Map.of("east", createTable(SECOND), "harbor", createTable(INITIAL));

        assertThat(createTable(INITIAL).findMissingRoutes("north", CONFIG, peers))
                .containsExactly(SECOND);
        assertThat(createTable(SECOND).findMissingRoutes("north", CONFIG, peers))
                .isEmpty();
    }

    @Test
    void ignoresAGenerationThatRenumbersAndAMalformedRecord() {
        Route renumbered = new Route("shop", 2, "east", new SiteSlots(5, SITES), 1_000);
        Map<String, RouteTable> peers =
                Map.of("east", createTable(renumbered), "harbor", new RouteTable(Map.of("v1/shop", "x")));

        assertThat(createTable(INITIAL).findMissingRoutes("north", CONFIG, peers))
                .isEmpty();
    }

    private static RouteTable createTable(Route... routes) {
        return RouteTable.fromRecords(
                Stream.of(routes).collect(Collectors.toMap(Route::encodeKey, Route::encodeValue)));
    }
}
