package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * With {@code allow.everyone.if.no.acl.found}, a resource's first ACL denies every principal without one. These grants
 * keep the access that the workers had before an import; see journal/bug-imported-acl-locks-out-workers.md.
 */
final class WorkerGrants {
    private static final List<AclOperation> TOPIC_OPERATIONS = List.of(
            AclOperation.CREATE, AclOperation.READ, AclOperation.WRITE, AclOperation.ALTER, AclOperation.ALTER_CONFIGS);
    private static final List<AclOperation> GROUP_OPERATIONS = List.of(AclOperation.READ);

    /** Workers use each of these. If one has no ACL, they are superusers or the cluster allows everyone. */
    private static final List<ResourcePattern> REQUIRED_RESOURCES = List.of(
            new ResourcePattern(ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
            new ResourcePattern(ResourceType.TOPIC, CatalogLog.TOPIC, PatternType.LITERAL),
            new ResourcePattern(ResourceType.TOPIC, GroupRecord.TOPIC, PatternType.LITERAL),
            new ResourcePattern(ResourceType.GROUP, GroupMembership.GROUP_ID, PatternType.LITERAL));

    private final Supplier<Optional<String>> principalLookup;
    private @Nullable String principal;
    private boolean lookedUp;

    WorkerGrants(Supplier<Optional<String>> principalLookup) {
        this.principalLookup = principalLookup;
    }

    /** Returns the grants that must accompany {@code imports}. {@code operatorAcls} are the existing ACLs that are not imported. */
    List<ImportedAcl> findGrants(Collection<ImportedAcl> imports, Collection<AclBinding> operatorAcls) {
        Set<ResourcePattern> restricted =
                operatorAcls.stream().map(AclBinding::pattern).collect(Collectors.toSet());
        if (REQUIRED_RESOURCES.stream().allMatch(resource -> isCovered(resource, restricted))) {
            return List.of();
        }
        Map<ResourcePattern, String> sitesByPattern = new HashMap<>();
        imports.forEach(entry -> sitesByPattern.merge(
                entry.binding().pattern(), entry.originSite(), BinaryOperator.minBy(Comparator.naturalOrder())));
        sitesByPattern.keySet().removeIf(pattern -> isCovered(pattern, restricted));
        String workerPrincipal = sitesByPattern.isEmpty() ? null : findPrincipal();
        List<ImportedAcl> grants = new ArrayList<>();
        if (workerPrincipal != null) {
            sitesByPattern.forEach((pattern, site) -> {
                for (AclOperation operation :
                        pattern.resourceType() == ResourceType.TOPIC ? TOPIC_OPERATIONS : GROUP_OPERATIONS) {
                    AccessControlEntry entry =
                            new AccessControlEntry(workerPrincipal, "*", operation, AclPermissionType.ALLOW);
                    grants.add(new ImportedAcl(site, new AclBinding(pattern, entry)));
                }
            });
        }
        return grants;
    }

    private @Nullable String findPrincipal() {
        if (!lookedUp) {
            try {
                principal = principalLookup.get().orElse(null);
            } catch (UnsupportedVersionException e) {
                principal = null;
            }
            lookedUp = true;
        }
        return principal;
    }

    /** Returns whether one of {@code patterns} matches every resource that {@code pattern} does. */
    private static boolean isCovered(ResourcePattern pattern, Set<ResourcePattern> patterns) {
        ResourceType type = pattern.resourceType();
        return patterns.contains(pattern)
                || patterns.contains(new ResourcePattern(type, ResourcePattern.WILDCARD_RESOURCE, PatternType.LITERAL))
                || IntStream.rangeClosed(1, pattern.name().length())
                        .anyMatch(length -> patterns.contains(
                                new ResourcePattern(type, pattern.name().substring(0, length), PatternType.PREFIXED)));
    }
}
