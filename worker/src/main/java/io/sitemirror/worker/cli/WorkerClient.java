package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.http.StatusService;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.overview.SiteClient;
import io.sitemirror.worker.position.query.GroupCommandClient;
import io.sitemirror.worker.position.query.PositionsClient;
import io.sitemirror.worker.status.SiteStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** A command's access to running workers, with the local site's certificate. */
final class WorkerClient implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final LocalSite site;
    private final NettyTransport transport;

    WorkerClient(LocalSite site) {
        this.site = site;
        try {
            transport = NettyTransport.startClient(site.name(), site.config());
        } catch (IOException e) {
            throw new InvalidConfigException(String.valueOf(e.getMessage()));
        }
    }

    /** Returns a client for each of {@code sites} whose certificate this host has, and at least one. The caller closes them. */
    static List<WorkerClient> openClients(Path configFile, List<String> sites) {
        List<WorkerClient> clients = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        for (String site : sites) {
            try {
                clients.add(new WorkerClient(LocalSite.load(configFile, site)));
            } catch (InvalidConfigException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
        }
        if (clients.isEmpty()) {
            throw new InvalidConfigException(
                    "Run the command at " + String.join(" or ", sites) + ". " + String.join("; ", failures));
        }
        return clients;
    }

    LocalSite getSite() {
        return site;
    }

    Transport getTransport() {
        return transport;
    }

    /** Tries all seeds of {@code siteName} at once, so that a dead one costs no time, and returns the first to answer. */
    HostPort findWorker(String siteName) throws IOException {
        CompletableFuture<HostPort> firstWorker = new CompletableFuture<>();
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        CompletableFuture<?>[] attempts = site.config().getSite(siteName).workers().stream()
                .map(seed -> StatusService.pingWorker(transport, siteName, seed, TIMEOUT)
                        .handle((response, failure) -> failure == null
                                ? firstWorker.complete(seed)
                                : failures.add(seed + ": " + ExceptionUtils.getRootCauseMessage(failure))))
                .toArray(CompletableFuture[]::new);
        CompletableFuture.anyOf(firstWorker, CompletableFuture.allOf(attempts)).join();
        if (!firstWorker.isDone()) {
            throw new IOException("No worker of site " + siteName + " answers (" + String.join("; ", failures) + ").");
        }
        return firstWorker.join();
    }

    SiteStatus fetchStatus() throws IOException {
        return createSiteClient().fetchStatus();
    }

    PositionsClient createPositionsClient() throws IOException {
        return createSiteClient().positions();
    }

    SiteClient createSiteClient() throws IOException {
        HostPort worker = findWorker(site.name());
        List<HostPort> workers = Stream.concat(Stream.of(worker), site.getSeeds().stream())
                .distinct()
                .toList();
        return new SiteClient(transport, site.name(), worker, new PositionsClient(transport, site.name(), workers));
    }

    GroupCommandClient createCommandClient(int timeoutSeconds) throws IOException {
        return new GroupCommandClient(createPositionsClient(), Duration.ofSeconds(timeoutSeconds));
    }

    @Override
    public void close() {
        transport.close();
    }
}
