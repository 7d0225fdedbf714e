package io.sitemirror.worker.sink;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.IgnoredCopyRequirements;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.concurrent.CompletableFuture;

/** Starts the production sink in simulations of other packages. */
public final class SimulatedSink {
    private SimulatedSink() {}

    /** Starts a sink that writes to {@code cluster} and ends with {@code process}. */
    public static void start(
            String site,
            SimulatedCluster cluster,
            Scheduler process,
            OriginFeed feed,
            SyncRecorder syncs,
            Membership membership,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        SinkContext context = new SinkContext(
                process,
                cluster.createProduceClient(process),
                cluster.createTransactionClient(process),
                cluster.createLogReader(process),
                feed,
                new NoPeers(),
                new CopyStates(process),
                syncs,
                new IgnoredCopyRequirements(),
                (originPartition, copyPartition, prefix) -> new CompletableFuture<>(),
                membership,
                problems);
        var unused = new SinkTask(site, context, config, catalog);
    }
}
