package io.sitemirror.testbed.load;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;

/** The shared clients of one site. Only {@code eventLoop} may use {@code groupOffsets}. */
record SiteClients(Admin admin, KafkaEventLoop eventLoop, GroupOffsetClient groupOffsets) {
    static SiteClients connect(LoadContext context, int site) {
        Admin admin = Admin.create(context.createClientProperties(site, "admin"));
        KafkaEventLoop eventLoop =
                new KafkaClients(context.createClientProperties(site, "groups")).startEventLoop("load-groups-" + site);
        return new SiteClients(admin, eventLoop, new GroupOffsetClient(eventLoop.getBrokerClient(), site));
    }

    void close() {
        eventLoop.close();
        admin.close(Duration.ZERO);
    }
}
