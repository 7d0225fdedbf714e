package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.TopicAccess;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Keeps exporting the ACLs of a deleted topic until its deletion is exported, which takes a second listing.
 * A target would otherwise take their removal for a change of who may read that topic.
 */
final class DeletedTopicAcls {
    private Set<AclBinding> exportedAcls = Set.of();

    /**
     * Returns the ACLs to export.
     *
     * @param findMissingTopics returns the exported topics that a listing after that of {@code acls} lacks
     */
    Set<AclBinding> addRetainedAcls(Set<AclBinding> acls, Supplier<List<String>> findMissingTopics) {
        Set<AclBinding> result = acls;
        if (!acls.containsAll(exportedAcls)) {
            result = new HashSet<>(acls);
            Set<ResourcePattern> missingPatterns = findMissingTopics.get().stream()
                    .flatMap(topic -> TopicAccess.listCoveringPatterns(
                            new ResourcePattern(ResourceType.TOPIC, topic, PatternType.LITERAL)))
                    .collect(Collectors.toSet());
            exportedAcls.stream()
                    .filter(acl -> missingPatterns.contains(acl.pattern()))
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
