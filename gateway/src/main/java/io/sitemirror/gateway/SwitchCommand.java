package io.sitemirror.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.gateway.route.RouteSwitch;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.route.RouteSecurity;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Problem;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "switch", description = "Move the clients of a route's gateways to another site.", sortOptions = false)
final class SwitchCommand implements Callable<Integer> {
    private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(5);

    private record Report(String route, int generation, String activeSite, List<String> warnings) {}

    @Spec
    private CommandSpec spec;

    @Mixin
    private RouteOptions route;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "SITE",
            description = "The site that serves the route from now on.")
    private String siteName;

    @Option(names = "--force", description = "Leave a reachable site without waiting until the target is ready.")
    private boolean force;

    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Deployment deployment = route.readDeployment();
        String site = MirrorConfig.findSite(
                siteName.strip(), deployment.getSharedConfig().sites().keySet());
        RouteConfig config = deployment.getSharedConfig().getRoute(route.getName());
        if (!config.sites().contains(site)) {
            throw new IllegalArgumentException(
                    "site " + site + " is not among the sites of route '" + route.getName() + "', " + config.sites());
        }
        requireAcceptedAcls(deployment, site);
        RouteSwitch.Result result = new RouteSwitch(deployment, force ? null : READINESS_TIMEOUT)
                .switchRoute(route.getName(), site, config.slots());
        Report report = new Report(route.getName(), result.route().generation(), site, result.warnings());
        PrintWriter output = spec.commandLine().getOut();
        if (json) {
            output.println(new String(Json.encode(report), UTF_8));
        } else {
            output.println(
                    "Generation " + report.generation() + " of route " + report.route() + " is at " + site + ".");
            report.warnings().forEach(output::println);
        }
        return 0;
    }

    /** Gateways would close their clients' connections, and then refuse the target. */
    private static void requireAcceptedAcls(Deployment deployment, String site) throws IOException {
        Admin admin = deployment.getClients(site).createAdmin("switch");
        try {
            Optional<Problem> refusal = RouteSecurity.checkAcls(admin, site)
                    .or(() -> RouteSecurity.checkClientCertificate(
                            deployment.getConfig(site).getSite(site).kafkaProperties(), site));
            if (refusal.isPresent()) {
                throw new IOException("Gateways refuse site " + site + ". "
                        + refusal.get().cause() + " " + refusal.get().fix());
            }
        } catch (KafkaException e) {
            throw new IOException(
                    "The route is unchanged, because a request to the brokers of " + site + " failed: " + e, e);
        } finally {
            admin.close(Duration.ZERO);
        }
    }
}
