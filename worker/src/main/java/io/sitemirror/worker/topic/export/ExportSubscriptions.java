package io.sitemirror.worker.topic.export;

import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** While this worker is the leader, subscribes to the exports of each other site's leader. */
public final class ExportSubscriptions {
    private record Subscription(WorkerInfo leader, ExportReceiver receiver, ReconnectingConnection connection) {}

    private final Map<String, Subscription> subscriptions = new ConcurrentHashMap<>();
    private final Map<String, SiteExports> exports = new ConcurrentHashMap<>();
    private final Transport transport;
    private final Service service;
    private final Scheduler scheduler;
    private final Runnable onChange;

    public ExportSubscriptions(Transport transport, Scheduler scheduler, Runnable onChange) {
        this(transport, Service.TOPICS, scheduler, onChange);
    }

    ExportSubscriptions(Transport transport, Service service, Scheduler scheduler, Runnable onChange) {
        this.service = service;
        this.transport = transport;
        this.scheduler = scheduler;
        this.onChange = onChange;
    }

    /** Returns the last received exports by site. Thread-safe. */
    public Map<String, SiteExports> getExports() {
        return Map.copyOf(exports);
    }

    /** Returns whether the leader of {@code site} still keeps its last exports up to date. Thread-safe. */
    public boolean hasCurrentExports(String site) {
        Subscription subscription = subscriptions.get(site);
        return subscription != null && subscription.receiver().isCurrent();
    }

    /** Returns the leaders that are connected and have sent a list, by site. */
    Map<String, WorkerInfo> getConnectedLeaders() {
        Map<String, WorkerInfo> leaders = new HashMap<>();
        subscriptions.forEach((site, subscription) -> {
            if (subscription.connection().isOpen() && exports.containsKey(site)) {
                leaders.put(site, subscription.leader());
            }
        });
        return leaders;
    }

    /** Subscribes to exactly the workers in {@code leaders}, which is keyed by site. */
    public void setLeaders(Map<String, WorkerInfo> leaders) {
        Map.copyOf(subscriptions).forEach((site, subscription) -> {
            if (!subscription.leader().equals(leaders.get(site))) {
                subscription.connection().close();
                subscriptions.remove(site);
            }
        });
        exports.keySet().retainAll(leaders.keySet());
        leaders.forEach(
                (site, leader) -> subscriptions.computeIfAbsent(site, unused -> openSubscription(site, leader)));
    }

    private Subscription openSubscription(String site, WorkerInfo leader) {
        ExportReceiver receiver = new ExportReceiver(site, siteExports -> {
            exports.put(site, siteExports);
            onChange.run();
        });
        return new Subscription(
                leader,
                receiver,
                new ReconnectingConnection(transport, scheduler, site, leader::address, service, receiver));
    }
}
