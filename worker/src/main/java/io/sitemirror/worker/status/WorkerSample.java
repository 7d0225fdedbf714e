package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counters and gauges of one worker at {@code uptimeMs}.
 *
 * @param storedAges null until the worker has its assignment and the stored times, and from earlier releases
 * @param sizeMarginsMs by disconnected site, the time until {@code retention.bytes} deletes local records that it lacks
 * @param timeMarginsMs the same for {@code retention.ms}
 */
public record WorkerSample(
        long uptimeMs,
        List<FlowStatus> flows,
        List<CheckpointStatus> checkpoints,
        List<PeerTraffic> traffic,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<UnsentStatus> unsent,
        @Nullable StoredAges storedAges,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> sizeMarginsMs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> timeMarginsMs) {
    public WorkerSample(
            long uptimeMs,
            List<FlowStatus> flows,
            List<CheckpointStatus> checkpoints,
            List<PeerTraffic> traffic,
            List<UnsentStatus> unsent,
            @Nullable StoredAges storedAges) {
        this(uptimeMs, flows, checkpoints, traffic, unsent, storedAges, Map.of(), Map.of());
    }

    public WorkerSample(
            long uptimeMs,
            List<FlowStatus> flows,
            List<CheckpointStatus> checkpoints,
            List<PeerTraffic> traffic,
            List<UnsentStatus> unsent) {
        this(uptimeMs, flows, checkpoints, traffic, unsent, null);
    }

    public WorkerSample withCheckpoints(List<CheckpointStatus> newCheckpoints) {
        return new WorkerSample(
                uptimeMs, flows, newCheckpoints, traffic, unsent, storedAges, sizeMarginsMs, timeMarginsMs);
    }

    public WorkerSample withSizeMargins(Map<String, Long> marginsMs) {
        return new WorkerSample(uptimeMs, flows, checkpoints, traffic, unsent, storedAges, marginsMs, timeMarginsMs);
    }

    public WorkerSample withTimeMargins(Map<String, Long> marginsMs) {
        return new WorkerSample(uptimeMs, flows, checkpoints, traffic, unsent, storedAges, sizeMarginsMs, marginsMs);
    }

    public boolean isConnectedTo(String site) {
        return traffic.stream().anyMatch(entry -> entry.site().equals(site) && entry.connectionCount() > 0);
    }
}
