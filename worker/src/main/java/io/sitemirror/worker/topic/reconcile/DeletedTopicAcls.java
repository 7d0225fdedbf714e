package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.TopicAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Keeps exporting the ACLs that restricted a deleted topic until its deletion is exported, which takes a second listing.
 * A target would otherwise take their removal for access to that topic.
 */
final class DeletedTopicAcls {
    private Set<AclBinding> exportedAcls = Set.of();

    /**
     * Returns the ACLs to export.
     *
     * @param findMissingTopics returns the exported topics that a listing after that of {@code acls} lacks
     */
    Set<AclBinding> addRetainedAcls(Set<AclBinding> acls, AclPolicy policy, Supplier<List<String>> findMissingTopics) {
        Set<AclBinding> result = acls;
        if (!acls.containsAll(exportedAcls)) {
            result = new HashSet<>(acls);
            TopicAccess access = new TopicAccess(policy, acls);
            Set<ResourcePattern> missingPatterns = new HashSet<>();
            Set<ResourcePattern> openedPatterns = new HashSet<>();
            for (String topic : findMissingTopics.get()) {
                List<ResourcePattern> patterns = TopicAccess.listCoveringPatterns(
                                new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL))
                        .toList();
                missingPatterns.addAll(patterns);
                if (policy == AclPolicy.ALLOW_BY_DEFAULT && !access.hasAcls(topic)) {
                    openedPatterns.addAll(patterns);
                }
            }
            exportedAcls.stream()
                    .filter(acl -> (acl.entry().permissionType() == AclPermissionType.DENY
                                    ? missingPatterns
                                    : openedPatterns)
                            .contains(acl.pattern()))
                    .forEach(result::add);
        }
        exportedAcls = result;
        return result;
    }

    /** Forgets the exports of a term that has ended. */
    void clear() {
        exportedAcls = Set.of();
    }
}
