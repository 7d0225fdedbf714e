package io.sitemirror.worker.sink;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.PeerFeed;
import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.sink.fence.FenceContext;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.PrefixAuditor;

/** The I/O of a sink. The Kafka clients, {@code feed} and {@code syncs} call back on {@code scheduler}. */
record SinkContext(
        Scheduler scheduler,
        ProduceClient producer,
        TransactionClient transactions,
        LogReader reader,
        OriginFeed feed,
        PeerFeed peers,
        CopyStates copies,
        SyncRecorder syncs,
        CopyRequirements requirements,
        PrefixAuditor prefixAuditor,
        Membership membership,
        ProblemRegistry problems) {
    FenceContext createFenceContext() {
        return new FenceContext(scheduler, producer, transactions, reader, syncs, problems.getIncidents());
    }
}
