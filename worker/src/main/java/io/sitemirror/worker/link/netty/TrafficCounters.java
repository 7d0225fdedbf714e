package io.sitemirror.worker.link.netty;

import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.status.PeerTraffic;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Open connections and bytes on the wire, by peer site and service. Thread-safe. */
final class TrafficCounters {
    static final class Counter {
        final AtomicInteger connectionCount = new AtomicInteger();
        final AtomicLong sentBytes = new AtomicLong();
        final AtomicLong receivedBytes = new AtomicLong();
    }

    private record Key(String site, Service service) {}

    private final Map<Key, Counter> counters =
            new ConcurrentSkipListMap<>(Comparator.comparing(Key::site).thenComparing(Key::service));

    Counter getCounter(String site, Service service) {
        return counters.computeIfAbsent(new Key(site, service), key -> new Counter());
    }

    List<PeerTraffic> getTraffic() {
        return counters.entrySet().stream()
                .map(entry -> new PeerTraffic(
                        entry.getKey().site,
                        entry.getKey().service.name().toLowerCase(Locale.ROOT),
                        entry.getValue().connectionCount.get(),
                        entry.getValue().sentBytes.get(),
                        entry.getValue().receivedBytes.get()))
                .toList();
    }
}
