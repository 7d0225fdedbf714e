package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteConfigTest {
    @Test
    void readsARouteAsUsersTypeIt() {
        RouteConfig route = TestConfigs.createThreeSites("routes: {shop: {Sites: [East, ' north '], switch: Manual}}")
                .getRoute("shop");

        assertThat(route)
                .isEqualTo(new RouteConfig(
                        List.of("east", "north"), "manual", Duration.ofSeconds(10), 7, List.of(new NamePattern(".*"))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            shop: {sites: [north], failure-timeout: 2s}     | at least 5s, found 2000ms
            shop: {sites: [north, east], switch: never}     | 'switch' must be 'manual' or 'automatic', found 'never'
            shop: {sites: []}                               | at least one site
            shop: {sites: [north, North]}                   | each once
            shop: {sites: [north, west]}                    | unknown site 'west'
            shop: {sites: [north, east], slots: 2}          | between the number of sites, 3, and 37, found 2
            a/b: {sites: [north, east]}                     | route name 'a/b'
            """)
    void namesWhatIsInvalid(String route, String expectedMessage) {
        assertThatThrownBy(() -> TestConfigs.createThreeSites("routes: {" + route + "}"))
                .isInstanceOf(InvalidConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void unknownRouteGetsASuggestion() {
        MirrorConfig config = TestConfigs.createThreeSites("routes: {shop: {sites: [north, east]}}");

        assertThatThrownBy(() -> config.getRoute("shops")).hasMessageContainingAll("unknown route 'shops'", "'shop'");
    }
}
