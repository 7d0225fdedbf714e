package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.NameFilter;
import io.sitemirror.worker.topic.TopicNames;
import java.util.List;
import java.util.NavigableSet;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Decides which ACLs are mirrored and what they become at a target. No result allows more than reading. */
final class AclMapping {
    private static final List<AclOperation> TOPIC_OPERATIONS =
            List.of(AclOperation.READ, AclOperation.DESCRIBE, AclOperation.DESCRIBE_CONFIGS);
    private static final List<AclOperation> GROUP_OPERATIONS = List.of(AclOperation.READ, AclOperation.DESCRIBE);

    private AclMapping() {}

    /** Returns whether {@code acl} concerns reading a topic or group that is not internal. */
    static boolean isExported(AclBinding acl) {
        return !getReadOperations(acl).isEmpty() && !acl.pattern().name().startsWith(TopicNames.INTERNAL_PREFIX);
    }

    static boolean concernsUserTopic(AclBinding acl) {
        return acl.pattern().resourceType() == ResourceType.TOPIC
                && !acl.isUnknown()
                && !acl.pattern().name().startsWith(TopicNames.INTERNAL_PREFIX);
    }

    /** Returns whether {@code pattern} matches one of the sorted {@code topicNames}, or a mirrored group. */
    static boolean matchesMirroredName(ResourcePattern pattern, NavigableSet<String> topicNames, NameFilter groups) {
        boolean prefixed = pattern.patternType() == PatternType.PREFIXED;
        if (isWildcard(pattern)) {
            return true;
        }
        if (pattern.resourceType() == ResourceType.GROUP) {
            return prefixed
                    ? !TopicNames.INTERNAL_PREFIX.startsWith(pattern.name())
                    : groups.isIncluded(pattern.name());
        }
        String firstMatch = topicNames.ceiling(pattern.name());
        return firstMatch != null
                && (prefixed ? firstMatch.startsWith(pattern.name()) : firstMatch.equals(pattern.name()));
    }

    /** Returns the ACLs that stand for an exported {@code acl} of {@code origin} at another site. */
    static List<AclBinding> mapToTarget(String origin, AclBinding acl) {
        ResourcePattern pattern = mapPattern(origin, acl.pattern());
        AccessControlEntry entry = acl.entry();
        return getReadOperations(acl).stream()
                .map(operation -> new AclBinding(
                        pattern,
                        new AccessControlEntry(entry.principal(), entry.host(), operation, entry.permissionType())))
                .toList();
    }

    private static ResourcePattern mapPattern(String origin, ResourcePattern pattern) {
        if (pattern.resourceType() == ResourceType.GROUP) {
            return pattern;
        }
        return isWildcard(pattern)
                ? new ResourcePattern(
                        ResourceType.TOPIC, OriginPartition.getRemoteTopicName(origin, ""), PatternType.PREFIXED)
                : new ResourcePattern(
                        ResourceType.TOPIC,
                        OriginPartition.getRemoteTopicName(origin, pattern.name()),
                        pattern.patternType());
    }

    private static List<AclOperation> getReadOperations(AclBinding acl) {
        List<AclOperation> readOperations = switch (acl.pattern().resourceType()) {
            case TOPIC -> TOPIC_OPERATIONS;
            case GROUP -> GROUP_OPERATIONS;
            default -> List.of();
        };
        AclOperation operation =
                acl.isUnknown() ? AclOperation.UNKNOWN : acl.entry().operation();
        return readOperations.stream()
                .filter(candidate -> operation == AclOperation.ALL || operation == candidate)
                .toList();
    }

    private static boolean isWildcard(ResourcePattern pattern) {
        return pattern.patternType() == PatternType.LITERAL && pattern.name().equals(ResourcePattern.WILDCARD_RESOURCE);
    }
}
