package io.sitemirror.worker.config;

import java.time.Duration;
import java.util.List;

/** Settings of the copies. */
public record ReplicationConfig(
        @Setting(
                description =
                        "Units of assignment per origin, from 1 to 4096: at least four times the largest worker count. A site stores the value at its first start.",
                defaultValue = "32")
        int shards,

        @Setting(
                description =
                        "Replication factor of copies and internal topics. 0 selects 3, or the broker count if lower.",
                defaultValue = "0")
        int factor,

        @Setting(
                description =
                        "Mirrors all read ACLs of mirrored topics and groups, instead of only the denials of topics. Never grants an application write access.",
                defaultValue = "false")
        boolean syncAcls,

        @Setting(
                description =
                        "Topics whose copies may have [readers that their origins refuse](security.md#who-can-read-a-copy).",
                topicPattern = true,
                defaultValue = "[]")
        List<NamePattern> aclExemptTopics,

        @Setting(
                description =
                        "Copies records also to brokers whose [timeouts](install.md#kafka-settings) let a paused worker write a batch twice.",
                defaultValue = "false")
        boolean allowUnsafeTimeouts,

        @Setting(
                description = "How long a copy [keeps records](topics.md#retention) after its origin has deleted them.",
                defaultValue = "1h")
        Duration deletionDelay,

        @Setting(
                description = "How much longer it keeps, and does not compact, the records that another site lacks.",
                defaultValue = "24h")
        Duration peerRetention,

        @Setting(
                description =
                        "With less free space on a disk, its copies [stop growing](topics.md#retention) for a lagging site, or for lack of the Delete ACL.",
                defaultValue = "10")
        int minFreeDiskPercent) {
    private static final int MAX_SHARDS = 4096;

    public ReplicationConfig {
        if (shards < 1 || shards > MAX_SHARDS) {
            throw new IllegalArgumentException("'shards' must be between 1 and " + MAX_SHARDS + ", found " + shards);
        }
        if (minFreeDiskPercent < 0 || minFreeDiskPercent > 100) {
            throw new IllegalArgumentException(
                    "'min-free-disk-percent' must be between 0 and 100, found " + minFreeDiskPercent);
        }
        if (factor < 0 || factor > Short.MAX_VALUE) {
            throw new IllegalArgumentException(
                    "'factor' must be between 0 and " + Short.MAX_VALUE + ", found " + factor);
        }
    }

    public boolean isAclExempt(String originTopic) {
        return aclExemptTopics.stream().anyMatch(pattern -> pattern.matches(originTopic));
    }
}
