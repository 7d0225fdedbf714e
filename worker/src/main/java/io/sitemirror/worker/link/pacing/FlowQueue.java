package io.sitemirror.worker.link.pacing;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The flows that wait to transmit, by priority and then round robin.
 *
 * <p>If more handshakes shared the rate than it can serve within their timeout, none would complete. Only a few first flights
 * per priority therefore take part in the round robin. The others are admitted newest first, because the oldest are about to time out.
 */
final class FlowQueue {
    private final Set<PacedFlow> admittedFlows = new LinkedHashSet<>();
    private final List<PacedFlow> deferredFlows = new ArrayList<>();

    /** Queues {@code flow} until it has no sendable bytes. */
    void addFlow(PacedFlow flow) {
        if (!flow.isInFirstFlight()) {
            admittedFlows.add(flow);
        } else if (!admittedFlows.contains(flow) && !deferredFlows.contains(flow)) {
            deferredFlows.add(flow);
        }
    }

    void removeFlow(PacedFlow flow) {
        admittedFlows.remove(flow);
        deferredFlows.remove(flow);
    }

    /** Returns the flow whose turn it is, after admitting first flights until each priority has {@code firstFlightBytes} of them. */
    @Nullable
    PacedFlow selectFlow(long firstFlightBytes) {
        admittedFlows.removeIf(flow -> flow.getSendableBytes() == 0);
        if (!deferredFlows.isEmpty()) {
            admitFirstFlights(firstFlightBytes);
        }
        PacedFlow selected = null;
        for (PacedFlow flow : admittedFlows) {
            if (selected == null || flow.getPriority().compareTo(selected.getPriority()) < 0) {
                selected = flow;
            }
        }
        return selected;
    }

    /** Moves the selected {@code flow} behind the others. */
    void endTurn(PacedFlow flow) {
        admittedFlows.remove(flow);
        admittedFlows.add(flow);
    }

    private void admitFirstFlights(long maxBytes) {
        Map<Priority, Long> admittedBytes = new EnumMap<>(Priority.class);
        for (PacedFlow flow : admittedFlows) {
            // Leases and assignments have no lasting backlog, so handshakes can wait for them without starving.
            if (flow.isInFirstFlight() || flow.getPriority().compareTo(Priority.CONTROL) < 0) {
                admittedBytes.merge(flow.getPriority(), flow.getSendableBytes(), Long::sum);
            }
        }
        for (int index = deferredFlows.size() - 1; index >= 0; index--) {
            PacedFlow flow = deferredFlows.get(index);
            if (admittedBytes.getOrDefault(flow.getPriority(), 0L) <= maxBytes && flow.getSendableBytes() > 0) {
                admittedFlows.add(deferredFlows.remove(index));
                admittedBytes.merge(flow.getPriority(), flow.getSendableBytes(), Long::sum);
            }
        }
    }
}
