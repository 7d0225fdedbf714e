package io.sitemirror.gateway;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.route.RouteSwitch;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.transport.Failures;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.route.SiteSlots;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that {@code bin/sitemirror} will get once the gateway is complete. */
@Command(
        name = "sitemirror-gateway",
        mixinStandardHelpOptions = true,
        subcommands = {GatewayMain.Serve.class, GatewayMain.Switch.class})
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) {

        System.exit(new CommandLine(new GatewayMain())
                .registerConverter(HostPort.class, HostPort::parse)
                .setExecutionExceptionHandler((exception, command, unused) -> {
                    Throwable cause = Failures.unwrap(exception);
                    command.getErr().println("error: " + cause.getMessage());
                    return cause instanceof InvalidConfigException || cause instanceof IllegalArgumentException ? 2 : 1;
                })
                .execute(arguments));
    }

    static final class RouteOptions {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "FILE",
                description = "The workers' configuration file.")
        private Path configFile;

        @Option(names = "--route", required = true, paramLabel = "NAME", description = "The route's name.")
        private String name;
    }

    @Command(name = "gateway", mixinStandardHelpOptions = true, description = "Run a gateway.")
    static final class Serve implements Callable<Integer> {
        @CommandLine.Mixin
        private RouteOptions route;

        @Option(
                names = "--consumers",
                required = true,
                paramLabel = "HOST:PORT",
                description = "The first port for consumers.")
        private HostPort consumerAddress;

        @Option(names = "--producers", paramLabel = "HOST:PORT", description = "The first port for producers.")
        private @Nullable HostPort producerAddress;

        @Option(
                names = "--advertised-host",
                paramLabel = "HOST",
                description = "The host that clients dial (default: the bound one).")
        private @Nullable String advertisedHost;

        @Option(
                names = "--nodes-per-site",
                defaultValue = "64",
                description = "Ports per site and listener (default: 64).")
        private int nodesPerSite;

        @Option(
                names = "--tls-properties",
                paramLabel = "FILE",
                description = "Kafka's ssl.* properties for the listeners.")
        private @Nullable Path tlsFile;

        @Option(names = "--threads", description = "Event loops (default: one per core).")
        private int threadCount = Runtime.getRuntime().availableProcessors();

        @Override
        public Integer call() throws IOException {
            List<ListenerOptions> listeners = new ArrayList<>();
            listeners.add(createListener(ListenerRole.CONSUMERS, consumerAddress));
            if (producerAddress != null) {
                listeners.add(createListener(ListenerRole.PRODUCERS, producerAddress));
            }
            try (Gateway gateway = new Gateway(new Deployment(route.configFile), route.name, listeners, threadCount)) {
                gateway.getTermination().join();
            }
            return 0;
        }

        private ListenerOptions createListener(ListenerRole role, HostPort address) throws IOException {
            Map<String, String> tlsProperties =
                    tlsFile == null ? Map.of() : Utils.propsToStringMap(Utils.loadProps(tlsFile.toString()));
            if (tlsFile != null
                    && tlsProperties.keySet().stream().noneMatch(name -> name.startsWith("ssl.keystore."))) {
                throw new IllegalArgumentException("--tls-properties " + tlsFile + " has no ssl.keystore.* property");
            }
            HostPort advertised =
                    new HostPort(Objects.requireNonNullElse(advertisedHost, address.host()), address.port());
            return new ListenerOptions(role, address, new VirtualNodes(advertised, nodesPerSite), tlsProperties);
        }
    }

    @Command(
            name = "switch",
            mixinStandardHelpOptions = true,
            description = "Move a route's clients, or create the route.")
    static final class Switch implements Callable<Integer> {
        private static final Duration READINESS_TIMEOUT = Duration.ofMinutes(5);

        @CommandLine.Mixin
        private RouteOptions route;

        @Option(
                names = "--to",
                required = true,
                paramLabel = "SITE",
                description = "The site that serves the route from now on.")
        private String site;

        @Option(
                names = "--slots",
                description = "For a new route, the most sites that it can ever have had (default: 7).")
        private int slotCount = SiteSlots.DEFAULT_SLOT_COUNT;

        @Option(names = "--force", description = "Leave a reachable site without waiting until the target is ready.")
        private boolean force;

        @Override
        public Integer call() throws IOException, InterruptedException {
            Route result = new RouteSwitch(new Deployment(route.configFile), force ? null : READINESS_TIMEOUT)
                    .switchRoute(route.name, site, slotCount);
            System.out.println("Generation " + result.generation() + " of route " + result.name() + " is at "
                    + result.activeSite() + ".");
            return 0;
        }
    }
}
