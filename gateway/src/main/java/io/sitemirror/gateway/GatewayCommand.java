package io.sitemirror.gateway;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.gateway.transport.Limits;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.http.HttpEndpoints;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.route.RouteSecurity;
import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "gateway",
        description = "Run a gateway, through which Kafka clients use the active site of a route.",
        sortOptions = false)
final class GatewayCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayCommand.class);
    private static final int MAX_PORT = 65_535;

    @Mixin
    private RouteOptions route;

    @Option(
            names = "--consumers",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:17000",
            description =
                    "The consumers' bootstrap address, which the ports of the nodes follow. Default: ${DEFAULT-VALUE}.")
    private HostPort consumerAddress;

    @Option(
            names = "--producers",
            paramLabel = "HOST:PORT",
            description = "The same for producers. Default: 1000 ports above that of --consumers.")
    private @Nullable HostPort producerAddress;

    @Option(
            names = "--advertised-host",
            paramLabel = "HOST",
            description = "The host that clients dial. Default: the bound one.")
    private @Nullable String advertisedHost;

    @Option(
            names = "--nodes-per-site",
            paramLabel = "N",
            defaultValue = "64",
            description =
                    "Ports per site and listener. A site's broker IDs must differ modulo N. Default: ${DEFAULT-VALUE}.")
    private int nodesPerSite;

    @Option(
            names = "--tls-properties",
            paramLabel = "FILE",
            description = "Kafka's ssl.* properties of both listeners.")
    private @Nullable Path tlsFile;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:7402",
            description = "Address of the metrics and probes. Default: ${DEFAULT-VALUE}.")
    private HostPort httpAddress;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops. Default: one per core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Override
    public Integer call() throws InterruptedException {
        if (threadCount < 1) {
            throw new IllegalArgumentException("--threads must be positive, but is " + threadCount);
        }
        Deployment deployment = route.readDeploymentWhenComplete();
        ListenerTls tls = tlsFile == null ? null : new ListenerTls(tlsFile);
        List<ListenerOptions> listeners = createListeners(deployment, tls);
        for (String site : deployment.listSites()) {
            validateSite(deployment, site, listeners, tls);
        }
        try (HttpEndpoints http = HttpEndpoints.bind(httpAddress);
                Gateway gateway = new Gateway(deployment, route.getName(), listeners, threadCount)) {
            Thread.setDefaultUncaughtExceptionHandler(GatewayCommand::haltOnBug);
            http.serve(new GatewayPages(gateway)::createResponse);
            if (tls != null) {
                DaemonThreads.createScheduledExecutor("gateway-tls")
                        .scheduleWithFixedDelay(() -> tls.reloadFiles(gateway.getProblems()), 1, 1, TimeUnit.SECONDS);
            }
            LOG.info(
                    "Gateway of route {} started: consumers {}, producers {}, HTTP {}; it accepts {} connections",
                    route.getName(),
                    listeners.get(0).nodes().advertisedAddress(),
                    listeners.get(1).nodes().advertisedAddress(),
                    httpAddress,
                    Limits.DEFAULT.maxConnectionCount());
            gateway.getTermination().join();
        } catch (IOException e) {
            throw new InvalidConfigException(String.valueOf(e.getMessage()));
        }
        return ExitCode.OK;
    }

    private List<ListenerOptions> createListeners(Deployment deployment, @Nullable ListenerTls tls) {
        HostPort producers = Objects.requireNonNullElse(
                producerAddress, new HostPort(consumerAddress.host(), consumerAddress.port() + 1_000));
        List<ListenerOptions> listeners = List.of(
                createListener(ListenerRole.CONSUMERS, consumerAddress, tls),
                createListener(ListenerRole.PRODUCERS, producers, tls));
        long portCount =
                2 + (long) nodesPerSite * deployment.getSharedConfig().sites().size();
        if (Math.min(consumerAddress.port(), producers.port()) < 1
                || Math.max(consumerAddress.port(), producers.port()) + portCount - 1 > MAX_PORT
                || Math.abs(consumerAddress.port() - producers.port()) < portCount) {
            throw new IllegalArgumentException(
                    "--consumers %s and --producers %s each need %d ports of their own between 1 and %d; change them, or lower --nodes-per-site"
                            .formatted(consumerAddress, producers, portCount, MAX_PORT));
        }
        return listeners;
    }

    private ListenerOptions createListener(ListenerRole role, HostPort address, @Nullable ListenerTls tls) {
        if (advertisedHost == null && resolveHost(address).isAnyLocalAddress()) {
            throw new IllegalArgumentException(
                    "clients cannot dial " + address.host() + "; name the gateway's host with --advertised-host");
        }
        HostPort advertised = advertisedHost == null
                ? address
                : new HostPort(advertisedHost.strip().replaceAll("[\\[\\]]", ""), address.port());
        if (!advertised.host().matches("[\\w.-]+|[0-9a-fA-F.]*(:[0-9a-fA-F.]*){2,}")) {
            throw new IllegalArgumentException(
                    "--advertised-host must be a host name or an IP address without a port, but is '" + advertisedHost
                            + "'");
        }
        return new ListenerOptions(
                role, address, new VirtualNodes(advertised, nodesPerSite), tls == null ? null : tls.getContext());
    }

    /** Fails now, instead of at a switch to {@code site}. */
    private void validateSite(
            Deployment deployment, String site, List<ListenerOptions> listeners, @Nullable ListenerTls tls) {
        MirrorConfig config = deployment.getConfig(site);
        SecurityProtocol protocol =
                RouteSecurity.getProtocol(config.getSite(site).kafkaProperties());
        if (tls == null
                && RouteSecurity.usesTls(protocol)
                && listeners.stream()
                        .anyMatch(
                                listener -> !resolveHost(listener.bindAddress()).isLoopbackAddress())) {
            throw new IllegalArgumentException(
                    "site " + site
                            + " requires TLS, but clients would send passwords and records to the gateway unencrypted; add --tls-properties, or listen on a loopback address");
        }
        if (tls != null && tls.requestsClientCertificates() && !RouteSecurity.usesSasl(protocol)) {
            throw new IllegalArgumentException(
                    tlsFile + " has ssl.client.auth, but a gateway cannot pass a client's certificate on, so site "
                            + site + " would see every client as User:ANONYMOUS; use SASL");
        }
        try {
            NettyTransport.startClient(site, config).close();
        } catch (IOException e) {
            throw new InvalidConfigException(
                    "A gateway needs the certificate and key of each site of its route, with ${site} in their paths. For "
                            + site + ": " + e.getMessage());
        }
    }

    private static InetAddress resolveHost(HostPort address) {
        try {
            return InetAddress.getByName(address.host());
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("cannot resolve the host of " + address, e);
        }
    }

    /** A gateway with a dead thread could miss a switch. After an exit, its clients use another one. */
    private static void haltOnBug(Thread thread, Throwable failure) {
        LOG.error("Unexpected failure in thread {}; the gateway exits", thread.getName(), failure);
        Runtime.getRuntime().halt(ExitCode.SOFTWARE);
    }
}
