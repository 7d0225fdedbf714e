package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/** The counters and gauges of one worker at {@code uptimeMs}. */
public record WorkerSample(
        long uptimeMs,
        List<FlowStatus> flows,
        List<CheckpointStatus> checkpoints,
        List<PeerTraffic> traffic,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<UnsentStatus> unsent) {}
