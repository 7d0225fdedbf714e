package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.BrokerCredentialsReloader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ListenerProbe;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.status.ProblemRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A worker's Kafka clients, whose credentials follow the configuration and its files. */
final class BrokerAccess implements AutoCloseable {
    private final ScheduledExecutorService executor = DaemonThreads.createScheduledExecutor("broker-access");
    private final LocalSite site;
    private final KafkaClients clients;

    BrokerAccess(LocalSite site, Supplier<MirrorConfig> config, ProblemRegistry problems) {
        this.site = site;
        BrokerCredentialsReloader reloader =
                new BrokerCredentialsReloader(site.name(), config, problems, System::nanoTime);
        clients = site.createKafkaClients().withResponsiveBootstrapServers();
        executor.scheduleWithFixedDelay(
                () -> reloader.pollCredentials(clients::renewCredentials), 1, 1, TimeUnit.SECONDS);
    }

    KafkaClients getClients() {
        return clients;
    }

    /** Completes with a message if brokers that start after this worker use another {@code security.protocol}. */
    CompletableFuture<String> watchProtocol(BooleanSupplier connected) {
        CompletableFuture<String> mismatch = new CompletableFuture<>();
        scheduleProbe(connected, mismatch);
        return mismatch;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void scheduleProbe(BooleanSupplier connected, CompletableFuture<String> mismatch) {
        executor.schedule(
                () -> {
                    ListenerProbe.Result result =
                            connected.getAsBoolean() ? new ListenerProbe.Result.Match() : site.probeListeners();
                    if (result instanceof ListenerProbe.Result.Mismatch found) {
                        mismatch.complete(site.describeMismatch(found));
                    } else if (result instanceof ListenerProbe.Result.Unreachable && !executor.isShutdown()) {
                        scheduleProbe(connected, mismatch);
                    }
                },
                500,
                TimeUnit.MILLISECONDS);
    }
}
