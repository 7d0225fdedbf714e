package io.sitemirror.worker.http;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sitemirror.worker.overview.AuditCache;
import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.Formats;
import io.sitemirror.worker.status.PeerTraffic;
import io.sitemirror.worker.status.SiteAggregator.LinkBudget;
import io.sitemirror.worker.status.StoredAges;
import io.sitemirror.worker.status.WorkerReport;
import io.sitemirror.worker.status.WorkerSample;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** One worker's report in the Prometheus text format. No label holds a topic or group name, so cardinality is bounded. */
final class MetricsPage {
    private final MetricsWriter writer;

    private MetricsPage(String site) {
        writer = new MetricsWriter(Labels.of("site", site));
    }

    static Response render(
            String site,
            List<String> otherSites,
            boolean member,
            List<LinkBudget> budgets,
            WorkerReport report,
            AuditCache.Snapshot audits) {
        MetricsPage page = new MetricsPage(site);
        // The last assignment remains while the group coordinator is unavailable.
        page.addWorker(member && !report.problemCounts().containsKey(StatusService.GROUP_UNAVAILABLE), report);
        StoredAges ages = report.current().storedAges();
        page.addFlows(report.current().flows(), ages == null ? Set.of() : ages.firstCopyOrigins());
        page.addSizeMargins(report.current().sizeMarginsMs());
        page.addTimeMargins(report.current().timeMarginsMs());
        page.addCheckpoints(otherSites, report.current().checkpoints());
        page.addLinks(budgets, report.current().traffic());
        page.addPeers(otherSites, report.current());
        page.addAudits(audits);
        return page.writer.createResponse();
    }

    private void addWorker(boolean member, WorkerReport report) {
        writer.createSeries(List.of(Runtime.getRuntime()), runtime -> Labels.EMPTY)
                .addGauge(
                        "worker_member",
                        "1 if the worker is in its site's assignment and reaches its group coordinator.",
                        runtime -> member ? 1 : 0)
                .addGauge(
                        "worker_uptime_seconds",
                        "Time since the worker started.",
                        runtime -> report.current().uptimeMs() / 1e3);
        writer.addProcess("worker");
        writer.createSeries(report.problemCounts().entrySet(), entry -> Labels.of("kind", entry.getKey()))
                .addGauge(
                        "problems",
                        "Current problems. The status command shows the cause and fix of each.",
                        Map.Entry::getValue);
        writer.createSeries(report.incidentCounts().entrySet(), entry -> Labels.of("kind", entry.getKey()))
                .addGauge(
                        "unacknowledged_incidents",
                        "Losses and other incidents of the whole site that await `sitemirror acknowledge`. Every worker reports all.",
                        Map.Entry::getValue);
        writer.createSeries(report.lostOffsetCounts().entrySet(), entry -> Labels.of("kind", entry.getKey()))
                .addCounter(
                        "lost_offsets",
                        "Offsets that an origin or a copy lost. The status command and the log name each range.",
                        Map.Entry::getValue);
    }

    /** A new partition that catches up within its first seconds does not count as lagging, and causes no spike. */
    private static double getLagSeconds(FlowStatus flow, boolean firstCopy) {
        return firstCopy && flow.catchUp().laggingPartitionCount() > 0 ? Double.POSITIVE_INFINITY : flow.lagMs() / 1e3;
    }

    private static double getMarginSeconds(FlowStatus flow, boolean firstCopy) {
        return convertMarginToSeconds(
                Math.min(flow.retentionMarginMs(), firstCopy ? flow.recordMarginMs() : Long.MAX_VALUE));
    }

    private static double convertMarginToSeconds(long marginMs) {
        return marginMs == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : marginMs / 1e3;
    }

    private void addFlows(List<FlowStatus> flows, Set<String> firstCopyOrigins) {
        writer.createSeries(flows, flow -> Labels.of("origin", flow.origin()))
                .addGauge("partitions", "Partitions that the worker copies.", FlowStatus::partitionCount)
                .addGauge(
                        "partitions_active",
                        "Partitions that are fenced and subscribed.",
                        FlowStatus::activePartitionCount)
                .addGauge(
                        "partitions_blocked",
                        "Partitions that an error has stopped.",
                        FlowStatus::blockedPartitionCount)
                .addCounter("copied_records", "Records appended to copies.", FlowStatus::copiedRecords)
                .addCounter("copied_bytes", "Key, value and header bytes appended to copies.", FlowStatus::copiedBytes)
                .addGauge(
                        "backlog_records",
                        "Origin offsets that are not copied yet. NaN while the origin does not report them.",
                        flow -> flow.hasKnownBacklog() ? (double) flow.backlogRecords() : Double.NaN)
                .addGauge(
                        "lag_seconds",
                        "Time since the slowest partition was last known to be complete. Rises while nothing arrives. +Inf while a first copy is behind.",
                        flow -> getLagSeconds(flow, firstCopyOrigins.contains(flow.origin())))
                .addGauge(
                        "retention_margin_seconds",
                        "Smallest origin retention time, by retention.ms or estimated from retention.bytes, minus lag or, in a first copy, the age of its next record. Records can be lost below 0.",
                        flow -> getMarginSeconds(flow, firstCopyOrigins.contains(flow.origin())));
    }

    private void addSizeMargins(Map<String, Long> marginsMs) {
        writer.createSeries(marginsMs.entrySet(), entry -> Labels.of("target", entry.getKey()))
                .addGauge(
                        "unsent_size_margin_seconds",
                        "Estimated time until retention.bytes deletes records that a disconnected site lacks. Only the leader exports it.",
                        entry -> convertMarginToSeconds(entry.getValue()));
    }

    private void addTimeMargins(Map<String, Long> marginsMs) {
        writer.createSeries(marginsMs.entrySet(), entry -> Labels.of("target", entry.getKey()))
                .addGauge(
                        "unsent_time_margin_seconds",
                        "Smallest retention.ms of the topics that flow to a disconnected site, minus the outage's duration. Only the leader exports it.",
                        entry -> convertMarginToSeconds(entry.getValue()));
    }

    private void addCheckpoints(List<String> otherSites, List<CheckpointStatus> checkpoints) {
        Map<String, Double> agesS = new TreeMap<>();
        otherSites.forEach(site -> agesS.put(site, Double.NaN));
        checkpoints.forEach(checkpoint ->
                agesS.put(checkpoint.source(), checkpoint.hasKnownAge() ? checkpoint.ageMs() / 1e3 : Double.NaN));
        writer.createSeries(agesS.entrySet(), entry -> Labels.of("source", entry.getKey()))
                .addGauge(
                        "checkpoint_age_seconds",
                        "Time since all commits at the source were last known to be translated. Rises while nothing arrives. NaN while it is unknown, or the worker has no position shard.",
                        Map.Entry::getValue);
        writer.createSeries(checkpoints, checkpoint -> Labels.of("source", checkpoint.source()))
                .addGauge("groups", "Groups whose positions are imported.", CheckpointStatus::groupCount)
                .addGauge("group_conflicts", "Groups that advance at several sites.", CheckpointStatus::conflictCount)
                .addGauge(
                        "positions_clamped",
                        "Positions beyond the end of the local copy.",
                        CheckpointStatus::clampedPositionCount)
                .addCounter(
                        "translated_positions",
                        "Positions committed at this site.",
                        CheckpointStatus::translatedPositions);
    }

    private void addPeers(List<String> peers, WorkerSample sample) {
        writer.createSeries(peers, peer -> Labels.of("peer", peer))
                .addGauge(
                        "peer_reachable",
                        "1 if the worker has a connection to a worker of that site. A site is dark while this is 0 at all others.",
                        peer -> sample.isConnectedTo(peer) ? 1 : 0);
    }

    private void addAudits(AuditCache.Snapshot snapshot) {
        record ActionCount(String lostSite, Action action, int groupCount) {}
        writer.createSeries(
                        snapshot.audits().stream()
                                .flatMap(audit -> audit.totals().actionCounts().entrySet().stream()
                                        .map(entry ->
                                                new ActionCount(audit.lostSite(), entry.getKey(), entry.getValue())))
                                .toList(),
                        count ->
                                Labels.of("lost_site", count.lostSite(), "action", Formats.formatState(count.action())))
                .addGauge(
                        "audit_groups",
                        "The groups that `sitemirror audit` counts for the loss of a site, by their next action here.",
                        ActionCount::groupCount);
        writer.createSeries(snapshot.audits(), audit -> Labels.of("lost_site", audit.lostSite()))
                .addGauge(
                        "audit_absent_topics",
                        "That site's topics for whose producers this site has no topic.",
                        audit -> audit.absentTopics().size())
                .addGauge(
                        "audit_age_seconds",
                        "Time since that audit. Only the leader exports audits, and a scrape repeats them after 5 minutes.",
                        audit -> snapshot.ageMs() / 1e3);
    }

    private void addLinks(List<LinkBudget> budgets, List<PeerTraffic> traffic) {
        writer.createSeries(budgets, budget -> Labels.of("link", budget.name()))
                .addGauge(
                        "link_budget_bytes_per_second",
                        "The link's budget per direction, for all workers together.",
                        budget -> budget.bitsPerSecond() / 8.0);
        writer.createSeries(
                        traffic,
                        entry -> Labels.of(
                                "peer",
                                entry.site(),
                                "service",
                                entry.service(),
                                "link",
                                budgets.stream()
                                        .filter(budget -> budget.remoteSites().contains(entry.site()))
                                        .map(LinkBudget::name)
                                        .findFirst()
                                        .orElse("")))
                .addGauge("link_connections", "Open connections.", PeerTraffic::connectionCount)
                .addCounter("link_sent_bytes", "Estimated bytes sent on the wire.", PeerTraffic::sentBytes)
                .addCounter("link_received_bytes", "Estimated bytes received on the wire.", PeerTraffic::receivedBytes);
    }
}
