package io.sitemirror.worker.http;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.overview.Audit;
import io.sitemirror.worker.overview.AuditCache;
import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.overview.SiteClient;
import io.sitemirror.worker.overview.SiteViews;
import io.sitemirror.worker.position.query.GroupMatcher;
import io.sitemirror.worker.position.query.PollingClock;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.Formats;
import io.sitemirror.worker.status.Section;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers the {@link SiteQueries} with the client that commands use. Thread-safe. */
public final class WorkerQueries implements SiteQueries {
    private static final Duration PAGE_AUDIT_INTERVAL = Duration.ofSeconds(10);
    private static final Duration METRICS_AUDIT_INTERVAL = Duration.ofMinutes(5);

    /** All applications of a site may ask for readiness at once. */
    private static final long MAX_STRANDED_COUNTS_AGE_MS = 2_000;

    private final PollingClock clock = PollingClock.SYSTEM;
    private final SiteClient client;
    private final ObservableValue<MirrorConfig> config;
    private final Membership membership;
    private final BooleanSupplier positionsBehind;
    private final AuditCache audits;
    private @Nullable Map<String, Integer> strandedCounts;
    private @Nullable Long strandedCountsMs;

    /** No audit for the metrics starts while {@code positionsBehind} holds, because it would share their thread. */
    public WorkerQueries(
            SiteClient client,
            ObservableValue<MirrorConfig> config,
            Membership membership,
            BooleanSupplier positionsBehind) {
        this.positionsBehind = positionsBehind;
        this.client = client;
        this.config = config;
        this.membership = membership;
        audits = new AuditCache(
                () -> client.auditLosses(
                        config.get().getOtherSites(client.site()),
                        Audit.Options.selectAll(GroupViews.MAX_LISTED_GROUP_COUNT)),
                task -> DaemonThreads.createThread("audit", task).start(),
                clock::getMonotonicTimeMs);
    }

    @Override
    public Views describeSite() throws IOException {
        AuditCache.Snapshot snapshot = audits.getSnapshot(PAGE_AUDIT_INTERVAL);
        List<Section> groups = new ArrayList<>();
        groups.add(new Section(
                "",
                List.of(
                        snapshot.audits().isEmpty()
                                ? "The groups are not assessed yet."
                                : "Assessed " + Formats.formatDuration(snapshot.ageMs()) + " ago.")));
        groups.addAll(GroupViews.describeAffectedGroups(snapshot.audits()));
        return new Views(
                SiteViews.describeOverview(Instant.now(), client.fetchOverview()),
                groups,
                SiteViews.describeTopics(client.site(), client.fetchTopics()));
    }

    @Override
    public AuditCache.Snapshot getExportedAudits() {
        if (!membership.isLeaderOf(client.site())) {
            return new AuditCache.Snapshot(List.of(), 0);
        }
        return positionsBehind.getAsBoolean() ? audits.getLastSnapshot() : audits.getSnapshot(METRICS_AUDIT_INTERVAL);
    }

    @Override
    public synchronized Map<String, Integer> countStrandedGroups() throws IOException, InterruptedException {
        if (strandedCountsMs == null || clock.getMonotonicTimeMs() - strandedCountsMs > MAX_STRANDED_COUNTS_AGE_MS) {
            strandedCounts = null;
            try {
                strandedCounts =
                        client.positions().countStrandedGroups(config.get().getOrigins(client.site()));
            } finally {
                strandedCountsMs = clock.getMonotonicTimeMs();
            }
        }
        if (strandedCounts == null) {
            throw new IOException("The last query of the transactional groups has failed; see `sitemirror status`.");
        }
        return strandedCounts;
    }

    @Override
    public boolean areGroupsNew(String groupPattern) throws IOException, InterruptedException {
        Set<String> groups = GroupMatcher.listNamedGroups(groupPattern);
        return !groups.isEmpty()
                && groups.stream().allMatch(config.get().groups()::isIncluded)
                && client.fetchStatus().checkpoints().stream().allMatch(CheckpointStatus::hasCurrentPositions)
                && client.positions().areGroupsUnknownElsewhere(groupPattern);
    }
}
