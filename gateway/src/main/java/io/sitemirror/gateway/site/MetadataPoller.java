package io.sitemirror.gateway.site;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests a site's metadata periodically and on demand, one request at a time. Thread-safe. */
final class MetadataPoller {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataPoller.class);
    private static final Duration MIN_INTERVAL = Duration.ofMillis(100);
    /** Without a demand, only one of this many intervals has a request. */
    private static final int IDLE_INTERVAL_COUNT = 20;

    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private final AtomicReference<@Nullable CompletableFuture<Void>> demand = new AtomicReference<>();
    private final BrokerAccess brokers;
    private final String site;
    private int idleIntervalCount = IDLE_INTERVAL_COUNT;
    private boolean failing;

    MetadataPoller(BrokerAccess brokers, String site) {
        this.brokers = brokers;
        this.site = site;
    }

    /** Polls until {@code brokers} is closed, and returns a future that completes after the first response. */
    CompletableFuture<Void> start(PartitionDirectory directory) {
        brokers.getScheduler().execute(() -> pollIfDue(directory));
        return loaded;
    }

    /** See {@link Partitions#refreshMetadata}. */
    CompletableFuture<Void> requestRefresh() {
        CompletableFuture<Void> pending = demand.get();
        if (pending != null) {
            return pending;
        }
        // The timeout covers a poller that has stopped.
        CompletableFuture<Void> created = new CompletableFuture<Void>().completeOnTimeout(null, 10, TimeUnit.SECONDS);
        return Objects.requireNonNullElse(demand.compareAndExchange(null, created), created);
    }

    private void pollIfDue(PartitionDirectory directory) {
        CompletableFuture<Void> waiters = demand.getAndSet(null);
        if (waiters == null && !failing && idleIntervalCount++ < IDLE_INTERVAL_COUNT) {
            brokers.getScheduler().schedule(MIN_INTERVAL, () -> pollIfDue(directory));
            return;
        }
        idleIntervalCount = 0;
        brokers.fetchMetadata()
                .thenAccept(directory::applyMetadata)
                .whenCompleteAsync(
                        (unused, failure) -> {
                            if (failure == null) {
                                loaded.complete(null);
                            } else if (!failing && loaded.isDone()) {
                                LOG.warn("Cannot read the metadata of {}: {}", site, failure.toString());
                                directory.getBrokers().keySet().forEach(directory::invalidateBroker);
                            }
                            failing = failure != null;
                            if (waiters != null) {
                                waiters.complete(null);
                            }
                            brokers.getScheduler().schedule(MIN_INTERVAL, () -> pollIfDue(directory));
                        },
                        brokers.getScheduler());
    }
}
