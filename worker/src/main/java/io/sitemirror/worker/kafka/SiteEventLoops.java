package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.ObservableValue;
import java.util.Map;
import java.util.function.Supplier;

/** The event loops of one site. Their {@link ClusterMetadataService} runs while any of them does. Thread-safe. */
final class SiteEventLoops {
    private final ObservableValue<ClusterView> view = new ObservableValue<>(ClusterView.UNKNOWN);
    private final KafkaEventLoop serviceLoop;
    private final ClusterMetadataService service;
    private int userCount = 1;

    /** Starts the service, with the caller as its first user. */
    SiteEventLoops(Supplier<Map<String, Object>> clientProperties) {
        serviceLoop = new KafkaEventLoop("metadata", clientProperties, view, () -> {});
        service = ClusterMetadataService.create(serviceLoop, view);
        serviceLoop.start();
    }

    ClusterMetadataService getService() {
        return service;
    }

    int getBrokerCount() {
        return view.get().brokerIds().size();
    }

    /** Adds a user, unless the service has stopped. */
    synchronized boolean tryRetain() {
        if (userCount > 0) {
            userCount++;
        }
        return userCount > 0;
    }

    synchronized void release() {
        if (--userCount == 0) {
            serviceLoop.close();
        }
    }

    /** Starts an event loop that takes over the caller's use of the service. */
    KafkaEventLoop startEventLoop(String name, Supplier<Map<String, Object>> clientProperties) {
        KafkaEventLoop eventLoop = new KafkaEventLoop(name, clientProperties, view, this::release);
        eventLoop.start();
        return eventLoop;
    }
}
