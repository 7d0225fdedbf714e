package io.sitemirror.testbed.topics;

import io.sitemirror.testbed.launcher.Testbed;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** Gives each test a client of every site. East runs the oldest supported Kafka. */
abstract class ThreeSiteTestBase {
    final SiteClient north;
    final SiteClient east;
    final SiteClient harbor;

    ThreeSiteTestBase(Testbed testbed) {
        north = new SiteClient(testbed, Testbed.NORTH);
        east = new SiteClient(testbed, Testbed.EAST);
        harbor = new SiteClient(testbed, Testbed.HARBOR);
    }

    @AfterEach
    void closeClients() {
        List.of(north, east, harbor).forEach(SiteClient::close);
    }

    /** Creates a topic of one partition at North, and waits until Harbor has its {@code values}. */
    void mirrorTopic(String name, String... values) throws Exception {
        north.createTopic(name, 1, Map.of());
        north.sendValues(name, 0, values);
        harbor.assertValues("north." + name, 0, values);
    }
}
