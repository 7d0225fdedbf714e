package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The counters and gauges of one worker at {@code uptimeMs}.
 *
 * @param storedAges null until the worker has its assignment and the stored times, and from earlier releases
 */
public record WorkerSample(
        long uptimeMs,
        List<FlowStatus> flows,
        List<CheckpointStatus> checkpoints,
        List<PeerTraffic> traffic,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<UnsentStatus> unsent,
        @Nullable StoredAges storedAges) {
    public WorkerSample(
            long uptimeMs,
            List<FlowStatus> flows,
            List<CheckpointStatus> checkpoints,
            List<PeerTraffic> traffic,
            List<UnsentStatus> unsent) {
        this(uptimeMs, flows, checkpoints, traffic, unsent, null);
    }
}
