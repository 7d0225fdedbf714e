package io.sitemirror.testbed.shaper;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The running links of a {@link ShaperConfig}. Thread-safe. */
final class Shaper implements AutoCloseable {
    /** One minute less than the counters retain, so that no interval is overwritten while it is read. */
    private static final int MAX_SERIES_LENGTH = FlowCounter.MAX_INTERVAL_COUNT - 60_000 / FlowCounter.INTERVAL_MILLIS;

    /** Precise ticks take 2% of a core per link. */
    private static final long COARSE_TICK_NANOS = 20_000_000;

    private final long originNanos = System.nanoTime();
    private final Map<String, Link> linksByName = new HashMap<>();
    private final Map<Flow, Link> linksByFlow = new HashMap<>();
    private final Set<Cut> cuts = new HashSet<>();

    Shaper(ShaperConfig config) {
        config.links()
                .forEach((name, shape) -> linksByName.put(
                        name,
                        new Link(
                                name,
                                shape,
                                originNanos,
                                name.equals(config.budgetLink()) ? StallDetector.TICK_NANOS : COARSE_TICK_NANOS)));
        for (ShaperConfig.Route route : config.routes()) {
            Link link = getLink(route.link());
            Flow flow = new Flow(route.from(), route.to());
            linksByFlow.put(flow, link);
            linksByFlow.put(flow.reverse(), link);
            link.bindRoute(route);
        }
    }

    Link getLink(String name) {
        return requireLink(linksByName, name);
    }

    synchronized void addCuts(List<Cut> newCuts) {
        cuts.addAll(newCuts);
        publishCuts();
    }

    synchronized void removeCuts(String endpoint, String cause) {
        cuts.removeIf(cut -> cut.cause().equals(cause)
                && (cut.from().equals(endpoint) || cut.to().equals(endpoint)));
        publishCuts();
    }

    ByteCounts getByteCounts(Flow flow) {
        Link link = requireLink(linksByFlow, flow);
        return link.callInEventLoop(() -> link.getCounter(flow).getTotals());
    }

    /** Returns the sum of {@code flows} for each complete interval since {@code sinceEpochMillis}. */
    TrafficSeries getTrafficSeries(List<Flow> flows, long sinceEpochMillis) {
        long originEpochMillis = System.currentTimeMillis() - (System.nanoTime() - originNanos) / 1_000_000;
        long endIndex = flows.stream()
                .mapToLong(
                        flow -> requireLink(linksByFlow, flow).getAttributedUntilNanos() / FlowCounter.INTERVAL_NANOS)
                .min()
                .orElseThrow(() -> new IllegalArgumentException("a traffic series needs two different sites"));
        long requestedIndex = Math.max(0, sinceEpochMillis - originEpochMillis) / FlowCounter.INTERVAL_MILLIS;
        long startIndex = Math.min(endIndex, Math.max(requestedIndex, endIndex - MAX_SERIES_LENGTH));
        long[] wireBytes = new long[(int) (endIndex - startIndex)];
        for (Flow flow : flows) {
            Link link = requireLink(linksByFlow, flow);
            link.callInEventLoop(() -> {
                FlowCounter counter = link.getCounter(flow);
                for (int index = 0; index < wireBytes.length; index++) {
                    wireBytes[index] += counter.getIntervalBytes(startIndex + index);
                }
                return wireBytes;
            });
        }
        return new TrafficSeries(
                originEpochMillis + startIndex * FlowCounter.INTERVAL_MILLIS, FlowCounter.INTERVAL_MILLIS, wireBytes);
    }

    private void publishCuts() {
        linksByName.values().forEach(link -> link.setCuts(List.copyOf(cuts)));
    }

    private static <K> Link requireLink(Map<K, Link> links, K key) {
        Link link = links.get(key);
        if (link == null) {
            throw new IllegalArgumentException("the shaper has no link for " + key);
        }
        return link;
    }

    @Override
    public void close() {
        linksByName.values().forEach(Link::close);
    }
}
