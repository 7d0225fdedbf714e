package io.sitemirror.worker.progress;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CatchUpStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.WorkerSample;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Adds the exported partitions without a writable copy to the leader's flows. No sink owns them, and only the leader
 * receives the exports. Thread-safe.
 */
public final class MissingCopyTracker {
    private final Map<String, OriginState> statesByOrigin = new HashMap<>();
    private final String site;
    private final Membership membership;
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private final Supplier<Map<String, SiteExports>> exports;
    private final Supplier<Map<String, SiteExports>> relayedExports;

    public MissingCopyTracker(
            String site,
            Membership membership,
            ObservableValue<MirrorConfig> config,
            ObservableValue<TopicCatalog> catalog,
            Supplier<Map<String, SiteExports>> exports,
            Supplier<Map<String, SiteExports>> relayedExports) {
        this.relayedExports = relayedExports;
        this.site = site;
        this.membership = membership;
        this.config = config;
        this.catalog = catalog;
        this.exports = exports;
    }

    public synchronized WorkerSample adjustSample(WorkerSample sample) {
        if (!membership.isLeaderOf(site)) {
            statesByOrigin.clear();
            return sample;
        }
        return new WorkerSample(
                sample.uptimeMs(),
                sample.flows().stream()
                        .map(flow -> statesByOrigin
                                .computeIfAbsent(flow.origin(), unused -> new OriginState(sample.uptimeMs()))
                                .adjustFlow(flow, sample))
                        .toList(),
                sample.checkpoints(),
                sample.traffic(),
                sample.unsent(),
                sample.storedAges());
    }

    private int countMissingPartitions(OriginTopic topic) {
        RemoteTopic copy =
                catalog.get().remoteTopics().get(OriginPartition.getRemoteTopicName(topic.site(), topic.name()));
        int missingCount =
                copy != null && copy.exported() && copy.origin().topicId().equals(topic.topicId())
                        ? topic.partitionCount() - copy.partitionCount()
                        : topic.partitionCount();
        return missingCount > 0 && TopicNames.isCopiedTo(config.get(), site, topic) ? missingCount : 0;
    }

    private boolean hasFlowFrom(String origin) {
        MirrorConfig current = config.get();
        return current.flows() == null
                || current.flows().stream()
                        .anyMatch(
                                flow -> flow.from().equals(origin) && flow.to().equals(site));
    }

    /** The times are uptimes. */
    private final class OriginState {
        private Map<String, Long> missingSinceMsByTopic = Map.of();
        private long exportsKnownMs;
        private long changeMs;

        OriginState(long nowMs) {
            exportsKnownMs = nowMs;
            changeMs = nowMs;
        }

        FlowStatus adjustFlow(FlowStatus flow, WorkerSample sample) {
            long nowMs = sample.uptimeMs();
            // The lag of this worker's partitions includes the time for which the peer has not reached the origin.
            SiteExports relayed = flow.partitionCount() > 0 && !sample.isConnectedTo(flow.origin())
                    ? relayedExports.get().get(flow.origin())
                    : null;
            SiteExports siteExports = relayed != null ? relayed : exports.get().get(flow.origin());
            if (relayed != null) {
                exportsKnownMs = Math.max(exportsKnownMs, nowMs - flow.lagMs());
            }
            Map<String, Long> sinceMsByTopic = new HashMap<>();
            int missingCount = 0;
            long lagMs = flow.lagMs();
            long retentionMarginMs = flow.retentionMarginMs();
            for (OriginTopic topic : (siteExports == null ? SiteExports.EMPTY : siteExports).getExpectedTopics()) {
                int partitionCount = countMissingPartitions(topic);
                if (partitionCount > 0) {
                    long sinceMs = missingSinceMsByTopic.getOrDefault(topic.name(), exportsKnownMs);
                    sinceMsByTopic.put(topic.name(), sinceMs);
                    missingCount += partitionCount;
                    lagMs = Math.max(lagMs, nowMs - sinceMs);
                    if (topic.getRetentionMs() != Long.MAX_VALUE) {
                        retentionMarginMs = Math.min(retentionMarginMs, topic.getRetentionMs() - (nowMs - sinceMs));
                    }
                }
            }
            if (!sinceMsByTopic.equals(missingSinceMsByTopic)) {
                changeMs = nowMs;
            }
            missingSinceMsByTopic = sinceMsByTopic;
            boolean exportsKnown =
                    !hasFlowFrom(flow.origin()) || (siteExports != null && sample.isConnectedTo(flow.origin()));
            if (exportsKnown) {
                exportsKnownMs = nowMs;
            }
            // The sinks report a copy up to a maintenance interval after the catalog has it.
            int copiedCount = catalog.get().countExportedPartitions(flow.origin());
            if (exportsKnown && missingCount == 0 && copiedCount <= flow.sitePartitionCount()) {
                return flow;
            }
            CatchUpStatus catchUp = flow.catchUp();
            return new FlowStatus(
                    flow.origin(),
                    flow.partitionCount() + missingCount,
                    flow.activePartitionCount(),
                    flow.blockedPartitionCount(),
                    flow.copiedRecords(),
                    flow.copiedBytes(),
                    flow.backlogRecords(),
                    missingCount == 0 ? Math.max(flow.backlogAgeMs(), nowMs - exportsKnownMs) : Long.MAX_VALUE,
                    Math.max(lagMs, nowMs - exportsKnownMs),
                    flow.initialCopyPending() || missingCount > 0 || siteExports == null,
                    retentionMarginMs,
                    flow.recordMarginMs(),
                    missingCount == 0
                            ? catchUp
                            : new CatchUpStatus(
                                    catchUp.laggingPartitionCount() + missingCount,
                                    Math.min(catchUp.unchangedMs(), nowMs - changeMs),
                                    catchUp.joiningPartitionCount()),
                    Math.max(flow.sitePartitionCount(), copiedCount) + missingCount,
                    flow.heldMs());
        }
    }
}
