package io.sitemirror.worker.topic.reconcile;

import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;

import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.admin.Durability;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.errors.ApiException;

/** Reports the copies that retain other records than their origins, or are less durable than the site's topics. */
final class CopyProblems {
    private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

    private final ReconcilerContext context;
    private int defaultMinInSyncReplicas;
    private long nextRefreshNanos;

    CopyProblems(ReconcilerContext context) {
        this.context = context;
        nextRefreshNanos = context.nanoClock().getAsLong();
    }

    /** Returns false, and reports why, if the brokers would expire the records of a copy that has received none yet. */
    boolean admitCopy(String name, CopyRetention retention) {
        if (retention.getEnforcedNames().isEmpty()) {
            return true;
        }
        reportEnforcedRetention(
                name, "No record is copied to site " + context.site() + ". " + describeExpiry(retention));
        return false;
    }

    void reportObsoleteCompaction(String name) {
        context.problems()
                .report(
                        "copy_retention_enforced",
                        name,
                        "No record is copied to site " + context.site()
                                + ", because the copy's compaction could not be disabled and would remove records that its origin retains.",
                        "Resolve topic_operation_failed for the copy, or set cleanup.policy in topics.overrides.");
    }

    void reportRetention(String name, CopyRetention retention) {
        if (retention.lacksTieredStorage()) {
            context.problems()
                    .report(
                            "copy_unbounded",
                            name,
                            "Only the origin has tiered storage, so the copy holds all its records on local disks.",
                            "Enable tiered storage at this site, or set retention.ms in topics.overrides.");
        }
        if (!retention.getEnforcedNames().isEmpty()) {
            reportEnforcedRetention(name, describeExpiry(retention));
        } else if (retention.isCompactionEnforced()) {
            reportEnforcedRetention(
                    name,
                    "The origin's cleanup.policy is unknown, but a limit on the compaction lag keeps the copy's compaction from pausing.");
        } else if (!retention.getKeptConfigs().isEmpty()) {
            context.problems()
                    .report(
                            "copy_retention_differs",
                            name,
                            "The copy keeps " + retention.getKeptConfigs()
                                    + ", because its origin's values could delete records that only the copy holds.",
                            "Set these values, or the origin's, in topics.overrides.");
        }
    }

    void reportDurability(Set<String> names, TopicConfigCache configCache) {
        long nowNanos = context.nanoClock().getAsLong();
        if (nowNanos - nextRefreshNanos >= 0) {
            names.stream()
                    .filter(name -> !configCache.getConfigs(name).isEmpty())
                    .findAny()
                    .ifPresent(name -> refreshDefault(name, nowNanos));
        }
        List<String> affectedNames = names.stream()
                .filter(name -> NumberUtils.toInt(
                                configCache.getConfigs(name).get(MIN_IN_SYNC_REPLICAS_CONFIG), Integer.MAX_VALUE)
                        < defaultMinInSyncReplicas)
                .toList();
        if (!affectedNames.isEmpty()) {
            context.problems()
                    .report(
                            "copy_durability_lower",
                            context.site(),
                            "min.insync.replicas is below the brokers' %d on %d of the copies, such as %s."
                                    .formatted(
                                            defaultMinInSyncReplicas,
                                            affectedNames.size(),
                                            Collections.min(affectedNames)),
                            Durability.describeFix(defaultMinInSyncReplicas)
                                    + " Add replicas to existing copies and internal topics, and raise their"
                                    + " min.insync.replicas.");
        }
    }

    private static String describeExpiry(CopyRetention retention) {
        return "The brokers reject an unlimited " + String.join(" and ", retention.getEnforcedNames())
                + ", so they can delete records of the copy that its origin retains.";
    }

    private void reportEnforcedRetention(String name, String cause) {
        context.problems()
                .report(
                        "copy_retention_enforced",
                        name,
                        cause,
                        "Exempt the copies from the topic policy's limit, or set a limit in topics.overrides.");
    }

    private void refreshDefault(String name, long nowNanos) {
        nextRefreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
        try {
            defaultMinInSyncReplicas = context.admin().getDefaultMinInSyncReplicas(name);
        } catch (ApiException e) {
            context.problems().createFailureHandler("DescribeConfigs").accept(name, e);
        }
    }
}
