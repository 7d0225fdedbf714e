package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.FlowConfig;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.route.RouteSecurity;
import io.sitemirror.worker.status.Problem;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/** Finds what would keep gateways from serving the configured routes. */
public final class RouteCheck {
    private static final String CHECK = "routes";

    private RouteCheck() {}

    /** Needs only the file. */
    public static void checkConfig(MirrorConfig config, Findings findings) {
        config.routes().forEach((name, route) -> {
            Map<String, Map<String, String>> propertiesBySite = new LinkedHashMap<>();
            route.sites()
                    .forEach(site ->
                            propertiesBySite.put(site, config.getSite(site).kafkaProperties()));
            List<Problem> refusals = RouteSecurity.checkProperties(propertiesBySite);
            refusals.forEach(
                    refusal -> findings.addFailure(CHECK, "Route " + name + ": " + refusal.cause(), refusal.fix()));
            if (refusals.isEmpty()) {
                findings.addSuccess(
                        CHECK, "Route " + name + " can move between " + String.join(", ", route.sites()) + ".");
            }
            checkFlows(name, route, config.flows(), findings);
        });
    }

    static void checkAcls(MirrorConfig config, String site, Admin admin, Findings findings) {
        if (config.routes().values().stream().anyMatch(route -> route.sites().contains(site))) {
            RouteSecurity.checkAcls(admin, site)
                    .or(() -> RouteSecurity.checkClientCertificate(
                            config.getSite(site).kafkaProperties(), site))
                    .ifPresent(refusal ->
                            findings.addFailure(CHECK, "Gateways refuse this site. " + refusal.cause(), refusal.fix()));
        }
    }

    private static void checkFlows(
            String name, RouteConfig route, @Nullable List<FlowConfig> flows, Findings findings) {
        for (String origin : route.sites()) {
            for (String target : route.sites()) {
                if (flows != null
                        && !origin.equals(target)
                        && flows.stream()
                                .noneMatch(flow ->
                                        flow.from().equals(origin) && flow.to().equals(target))) {
                    findings.addWarning(
                            CHECK,
                            "While route " + name + " is at " + target
                                    + ", its consumers do not receive what was written at " + origin + ".",
                            "Add a flow from " + origin + " to " + target + ".");
                }
            }
        }
    }
}
