package io.sitemirror.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.testing.FreePorts;
import io.sitemirror.testing.Documents;
import io.sitemirror.testing.ExternalPrograms;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.http.Response;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway whose sites do not answer. */
class GatewayPagesTest {
    @Test
    void isAliveButNotReadyAndExportsWhatAlertsAndReferenceUse(@TempDir Path directory) throws Exception {
        int port = FreePorts.findRange(3);
        Path file = Files.writeString(directory.resolve("sitemirror.yaml"), """
                sites:
                  north: {bootstrap.servers: "127.0.0.1:%1$d", workers: ["127.0.0.1:%1$d"]}
                  east: {bootstrap.servers: "127.0.0.1:%1$d", workers: ["127.0.0.1:%1$d"]}
                tls: {enabled: false}
                routes: {shop: {sites: [north, east]}}
                """.formatted(port + 2));
        HostPort address = new HostPort("127.0.0.1", port);
        ListenerOptions listener =
                new ListenerOptions(ListenerRole.CONSUMERS, address, new VirtualNodes(address, 1), null);
        try (Gateway gateway = new Gateway(Deployment.readForRoute(file, "shop"), "shop", List.of(listener), 1)) {
            GatewayPages pages = new GatewayPages(gateway);
            gateway.getProblems().report("read_delayed", "orders-0", "A cause.", "A fix.");
            await().until(() -> gateway.getStatus().reachableSites().size() == 2);

            assertThat(pages.createResponse(URI.create("/live")).statusCode()).isEqualTo(200);
            Response readiness = pages.createResponse(URI.create("/ready"));
            assertThat(readiness.statusCode()).isEqualTo(503);
            assertThat(readiness.body()).asString(UTF_8).contains("No reachable site has stored the route 'shop'");
            String metrics =
                    new String(pages.createResponse(URI.create("/metrics")).body(), UTF_8);
            assertThat(metrics)
                    .contains("sitemirror_gateway_ready{route=\"shop\"} 0.0")
                    .doesNotContain("orders");
            assertThat(Documents.findAll(
                            Documents.read(Path.of("monitoring/gateway-alerts.yaml")), "(sitemirror_\\w+)"))
                    .isNotEmpty()
                    .isSubsetOf(Documents.findAll(metrics, "# HELP (\\w+)"));
            Documents.assertGeneratedSection(Path.of("docs/gateway-metrics.md"), Documents.formatMetricsTable(metrics));
        }
    }

    @Test
    void alertRulesPassTheirScenarios() throws Exception {
        Path scenarios = Documents.ROOT.resolve("monitoring/gateway-alerts-test.yaml");
        assertThat(ExternalPrograms.run(List.of("promtool", "test", "rules", scenarios.toString())))
                .contains("SUCCESS");
    }

    @Test
    void eventStaysAProblemWhileItRecurs() {
        AtomicLong timeNanos = new AtomicLong();
        Monitor monitor = new Monitor(timeNanos::get);
        for (int count = 0; count < 3; count++) {
            monitor.reportLookupFailure("orders-0", new IOException("attempt " + count));
            timeNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
            monitor.expireEvents();
        }
        assertThat(monitor.getProblems().getProblems())
                .singleElement()
                .asString()
                .contains("read_delayed", "orders-0");

        timeNanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
        monitor.expireEvents();
        assertThat(monitor.getProblems().getProblems()).isEmpty();
    }
}
