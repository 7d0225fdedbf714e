package io.sitemirror.worker.config;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Which groups' positions are mirrored. */
public record GroupsConfig(
        @Setting(description = "Groups whose positions are mirrored.", defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(description = "Groups not to mirror, even if included.", defaultValue = "[]")
        List<NamePattern> exclude,

        @Setting(
                description =
                        "Sites that take other sites' positions of a group only after `failover --to`, and win its conflicts. The first match applies.",
                defaultValue = "[]")
        List<GroupOwner> owners,

        @Setting(
                description = "How long a group may advance at two sites before that is a conflict and not a move.",
                defaultValue = "2m")
        Duration maxOverlap,

        @Setting(
                description =
                        "Groups with auto.offset.reset=latest, whose uncommitted partitions are seeded at the log end.",
                defaultValue = "[]")
        List<NamePattern> latest,

        @Setting(
                description =
                        "Groups whose commit metadata holds no offsets, and is copied. That of Kafka Streams always is.",
                defaultValue = "[]")
        List<NamePattern> copyMetadata,

        @Setting(
                description =
                        "How long an `assign()` consumer counts as running after a commit; 7 s without a match. The first match applies.",
                defaultValue = "[]")
        List<ActivityTimeout> activityTimeout,

        @Setting(
                description =
                        "[What groups read](applications.md#declare-what-a-group-reads). The first match applies.",
                defaultValue = "[]")
        List<GroupSubscription> subscriptions)
        implements NameFilter {
    public boolean copiesMetadata(String group) {
        return copyMetadata.stream().anyMatch(pattern -> pattern.matches(group));
    }

    public Optional<Duration> findActivityTimeout(String group) {
        return activityTimeout.stream()
                .filter(rule -> rule.pattern().matches(group))
                .findFirst()
                .map(ActivityTimeout::timeout);
    }

    public Optional<GroupSubscription> findSubscription(String group) {
        return subscriptions.stream()
                .filter(subscription -> subscription.pattern().matches(group))
                .findFirst();
    }
}
