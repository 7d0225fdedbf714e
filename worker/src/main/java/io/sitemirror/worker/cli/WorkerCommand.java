package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "worker", description = "Run a worker. On SIGTERM it hands its shards over and exits within 10 s.")
final class WorkerCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerCommand.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    @Mixin
    private SiteOptions options;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "Address for other workers. Default: all interfaces, at the port of the site's first seed.")
    private @Nullable HostPort listen;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description =
                    "Address at which all sites reach this worker. Default: the listen address, or this host's IP address.")
    private @Nullable HostPort advertise;

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            defaultValue = "127.0.0.1:7401",
            description = "Address of the status page, metrics and probes. Default: ${DEFAULT-VALUE}.")
    private HostPort http;

    private volatile boolean stopping;

    @Override
    public Integer call() throws InterruptedException {
        LocalSite site = options.loadSiteWhenComplete();
        Worker worker = new Worker();
        Thread.setDefaultUncaughtExceptionHandler(this::haltOnBug);
        CompletableFuture<String> fatalError;
        try {
            fatalError =
                    worker.start(site, WorkerAddresses.resolve(site.getSeeds().get(0), listen, advertise, http));
        } catch (IOException e) {
            throw new InvalidConfigException(String.valueOf(e.getMessage()));
        } catch (KafkaException e) {
            throw new InvalidConfigException("Cannot create a Kafka client for site " + site.name() + ": "
                    + ExceptionUtils.getRootCauseMessage(e));
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopWorker(worker), "shutdown"));
        throw new InvalidConfigException(fatalError.join());
    }

    private void stopWorker(Worker worker) {
        stopping = true;
        CompletableFuture.runAsync(worker::stop)
                .completeOnTimeout(null, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    /** A worker with a dead thread would keep shards that it no longer serves; after an exit, others take them over. */
    private void haltOnBug(Thread thread, Throwable failure) {
        LOG.error("Unexpected failure in thread {}; the worker exits", thread.getName(), failure);
        if (!stopping) {
            Runtime.getRuntime().halt(ExitCode.CHECK_FAILED);
        }
    }
}
