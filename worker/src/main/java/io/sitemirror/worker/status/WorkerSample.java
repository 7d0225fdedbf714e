package io.sitemirror.worker.status;

import java.util.List;

/** The counters and gauges of one worker at {@code uptimeMs}. */
public record WorkerSample(
        long uptimeMs, List<FlowStatus> flows, List<CheckpointStatus> checkpoints, List<PeerTraffic> traffic) {}
