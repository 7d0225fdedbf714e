package io.sitemirror.worker.link.pacing;

import it.unimi.dsi.fastutil.objects.Object2DoubleMap;
import it.unimi.dsi.fastutil.objects.Object2DoubleOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The flows that wait to transmit, by priority and then round robin. Data flows get bytes in proportion to their backlogs, so
 * that these end together: the last connection alone, which often has the slowest target, might not fill the lease.
 *
 * <p>If more handshakes shared the rate than it can serve within their timeout, none would complete. Only a few first flights
 * per priority therefore take part in the round robin. The others are admitted newest first, because the oldest are about to time out.
 */
final class FlowQueue {
    /** The least that a data flow gets, relative to the one with the largest backlog. */
    private static final double MIN_WEIGHT = 0.25;

    /** For each data flow, the {@link #virtualTime} of its next turn, as in start-time fair queueing. */
    private final Object2DoubleMap<PacedFlow> startTimes = new Object2DoubleOpenHashMap<>();

    private final Set<PacedFlow> admittedFlows = new LinkedHashSet<>();
    private final List<PacedFlow> deferredFlows = new ArrayList<>();
    private double virtualTime;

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
        startTimes.removeDouble(flow);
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
            if (selected == null || isEarlier(flow, selected)) {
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

    /** Accounts for {@code byteCount} that a data flow is about to send. A backlog up to {@code maxLiveBytes} has the highest weight. */
    void chargeDataTurn(PacedFlow flow, long byteCount, long maxLiveBytes) {
        long backlogBytes = flow.getBacklogBytes();
        double weight = 1;
        if (backlogBytes > maxLiveBytes) {
            for (PacedFlow other : admittedFlows) {
                weight = Math.min(weight, (double) backlogBytes / Math.max(1, other.getBacklogBytes()));
            }
        }
        virtualTime = getStartTime(flow);
        startTimes.put(flow, virtualTime + byteCount / Math.max(MIN_WEIGHT, weight));
    }

    private boolean isEarlier(PacedFlow flow, PacedFlow other) {
        int order = flow.getPriority().compareTo(other.getPriority());
        return order < 0
                || (order == 0 && flow.getPriority() == Priority.DATA && getStartTime(flow) < getStartTime(other));
    }

    private double getStartTime(PacedFlow flow) {
        return Math.max(virtualTime, startTimes.getDouble(flow));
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
