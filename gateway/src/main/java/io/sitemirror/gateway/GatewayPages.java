package io.sitemirror.gateway;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sitemirror.worker.http.MetricsWriter;
import io.sitemirror.worker.http.Response;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A gateway's HTTP paths. */
record GatewayPages(Gateway gateway) {
    Response createResponse(URI uri) {
        return switch (uri.getPath()) {
            case "/live" -> Response.ofText(200, "ok");
            case "/ready" -> {
                String reason = gateway.getStatus().unreadyReason();
                yield reason == null
                        ? Response.ofText(200, "ready")
                        : Response.ofText(503, ProblemRegistry.escapeControlCharacters(reason));
            }
            case "/status" -> Response.ofJson(gateway.getStatus());
            case "/metrics" -> createMetrics();
            default -> Response.ofText(404, "Unknown path. Available: /live /ready /status /metrics");
        };
    }

    private Response createMetrics() {
        GatewayStatus status = gateway.getStatus();
        MetricsWriter writer = new MetricsWriter(Labels.of("route", status.route()));
        writer.addProcess("gateway");
        writer.createSeries(List.of(status), unused -> Labels.EMPTY)
                .addGauge(
                        "gateway_ready", "1 if `/ready` answers 200.", unused -> status.unreadyReason() == null ? 1 : 0)
                .addGauge(
                        "gateway_route_generation",
                        "The generation that the gateway follows; 0 if it knows none. Each switch raises it.",
                        GatewayStatus::generation);
        writer.createSeries(status.reachableSites().entrySet(), entry -> Labels.of("route_site", entry.getKey()))
                .addGauge(
                        "gateway_site_active",
                        "1 for the site that serves the gateway's clients.",
                        entry -> entry.getKey().equals(status.activeSite()) ? 1 : 0)
                .addGauge(
                        "gateway_site_reachable", "1 if the site's brokers answer.", entry -> entry.getValue() ? 1 : 0);
        writer.createSeries(
                        status.problems().stream()
                                .collect(Collectors.groupingBy(Problem::kind, Collectors.counting()))
                                .entrySet(),
                        entry -> Labels.of("kind", entry.getKey()))
                .addGauge(
                        "gateway_problems",
                        "Current problems. `/status` has the cause and fix of each.",
                        Map.Entry::getValue);
        gateway.writeMetrics(writer);
        return writer.createResponse();
    }
}
