package io.sitemirror.worker.kafka;

import io.sitemirror.worker.kafka.ClusterMetadataService.BrokerLister;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;

/** Finds the brokers that this worker reaches, also while it has no shards. It is confined to its scheduler. */
public final class BrokerProber {
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);
    private static final long SILENCE_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    private final Map<Integer, Long> responseNanos = new HashMap<>();
    private final Set<Node> pendingBrokers = new HashSet<>();
    private final Scheduler scheduler;
    private final BrokerLister lister;

    BrokerProber(Scheduler scheduler, BrokerLister lister) {
        this.scheduler = scheduler;
        this.lister = lister;
        scheduler.execute(() -> scheduler.scheduleRepeatedly(PROBE_INTERVAL, this::probeBrokers));
    }

    /** Probes until {@code eventLoop} is closed. */
    public static BrokerProber start(KafkaEventLoop eventLoop) {
        return new BrokerProber(eventLoop, ClusterMetadataService.createLister(eventLoop));
    }

    /** Returns the IDs of the brokers that have answered within {@link #SILENCE_TIMEOUT_NANOS}. */
    public Set<Integer> getReachableIds() {
        long nowNanos = scheduler.getNanoTime();
        responseNanos.values().removeIf(nanos -> nowNanos - nanos > SILENCE_TIMEOUT_NANOS);
        return Set.copyOf(responseNanos.keySet());
    }

    private void probeBrokers() {
        for (Node broker : lister.getKnownNodes()) {
            if (broker.id() >= 0 && pendingBrokers.add(broker)) {
                lister.listBrokers(
                        broker,
                        unused -> {
                            pendingBrokers.remove(broker);
                            responseNanos.put(broker.id(), scheduler.getNanoTime());
                        },
                        () -> pendingBrokers.remove(broker));
            }
        }
    }
}
