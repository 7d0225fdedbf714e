package io.sitemirror.gateway.route;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.numbering.SiteSlots;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class RouteTest {
    private static final SiteSlots SLOTS = new SiteSlots(7, List.of("north", "east", "harbor"));

    @Test
    void readsItsStoredFormat() {
        Route route = new Route("default", 12, "east", SLOTS);
        assertThat(route.encodeKey()).asString().isEqualTo("v1/default/12/east");
        assertThat(route.encodeValue()).asString().isEqualTo("7 north east harbor");
        assertThat(Route.decodeRecord("default", route.encodeKey(), route.encodeValue()))
                .isEqualTo(route);
        assertThat(Route.decodeRecord("def", route.encodeKey(), route.encodeValue()))
                .isNull();
        assertThat(Route.decodeRecord("default", Utils.utf8("v2/default/13"), new byte[1]))
                .isNull();
    }

    @Test
    void decisionsOfBothSidesOfACutHaveOneOrder() {
        Route east = new Route("default", 2, "east", SLOTS);
        Route harbor = new Route("default", 2, "harbor", SLOTS);
        assertThat(east.supersedes(harbor)).isTrue();
        assertThat(harbor.supersedes(east)).isFalse();
        assertThat(east.supersedes(east)).isFalse();
        assertThat(new Route("default", 3, "harbor", SLOTS).supersedes(east)).isTrue();
    }
}
