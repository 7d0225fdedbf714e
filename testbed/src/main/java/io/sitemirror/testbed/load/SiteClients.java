package io.sitemirror.testbed.load;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import org.apache.kafka.clients.admin.Admin;

/** The shared clients of one site. Only {@code eventLoop} may use {@code groupOffsets}. Observations have a thread of their own, because their delay counts as checkpoint age. */
record SiteClients(
        Admin admin,
        KafkaClients clients,
        KafkaEventLoop eventLoop,
        GroupOffsetClient groupOffsets,
        KafkaEventLoop observerLoop) {
    static SiteClients connect(LoadContext context, int site) {
        Admin admin = Admin.create(context.createClientProperties(site, "admin"));
        KafkaClients clients = new KafkaClients(context.createClientProperties(site, "groups"));
        KafkaEventLoop eventLoop = clients.startEventLoop("load-groups-" + site);
        return new SiteClients(
                admin,
                clients,
                eventLoop,
                new GroupOffsetClient(eventLoop.getBrokerClient(), site),
                clients.startEventLoop("load-observer-" + site));
    }

    void close() {
        eventLoop.close();
        observerLoop.close();
        admin.close(Duration.ZERO);
    }
}
