package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.coordination.GroupMembership;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * With {@code allow.everyone.if.no.acl.found}, a resource's first ACL denies every principal without one. These grants
 * keep the access that the workers had before an import.
 */
final class WorkerGrants {
    private static final List<AclOperation> TOPIC_OPERATIONS = List.of(
            AclOperation.CREATE,
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.DELETE,
            AclOperation.ALTER,
            AclOperation.ALTER_CONFIGS);
    private static final List<AclOperation> GROUP_OPERATIONS = List.of(AclOperation.READ);

    /** Workers use each of these. If one has no ACL, they are superusers or the cluster allows everyone. */
    static final List<ResourcePattern> REQUIRED_RESOURCES = List.of(
            new ResourcePattern(ResourceType.CLUSTER, Resource.CLUSTER_NAME, PatternType.LITERAL),
            new ResourcePattern(ResourceType.TOPIC, CatalogLog.TOPIC, PatternType.LITERAL),
            new ResourcePattern(ResourceType.TOPIC, GroupRecord.TOPIC, PatternType.LITERAL),
            new ResourcePattern(ResourceType.GROUP, GroupMembership.GROUP_ID, PatternType.LITERAL));

    private final String site;
    private final Supplier<Optional<String>> principalLookup;
    private @Nullable String principal;
    private boolean lookedUp;

    WorkerGrants(String site, Supplier<Optional<String>> principalLookup) {
        this.site = site;
        this.principalLookup = principalLookup;
    }

    /** The catalog stores a grant as an import from the local site. */
    boolean isOwnGrant(ImportedAcl entry) {
        return entry.originSite().equals(site);
    }

    /** Returns the grants that must exist. {@code operatorAcls} are the existing ACLs that the workers did not create. */
    List<ImportedAcl> findGrants(
            Collection<ImportedAcl> imports,
            Collection<ImportedAcl> storedGrants,
            Collection<AclBinding> operatorAcls) {
        Set<ResourcePattern> restricted =
                operatorAcls.stream().map(AclBinding::pattern).collect(Collectors.toSet());
        // An operator's ACL that equals a stored grant leaves no trace, so the operator may rely on that grant.
        if (REQUIRED_RESOURCES.stream().allMatch(resource -> isCovered(resource, restricted))) {
            return List.copyOf(storedGrants);
        }
        List<ImportedAcl> grants = new ArrayList<>(storedGrants);
        grants.removeIf(grant -> !isCovered(grant.binding().pattern(), restricted));
        Set<ResourcePattern> patterns = imports.stream()
                .map(entry -> entry.binding().pattern())
                .filter(pattern -> !isCovered(pattern, restricted))
                .collect(Collectors.toSet());
        String workerPrincipal = patterns.isEmpty() ? null : findPrincipal();
        if (workerPrincipal == null) {
            return grants;
        }
        Set<ResourcePattern> restrictedByHost = imports.stream()
                .map(ImportedAcl::binding)
                .filter(acl -> acl.entry().principal().equals(workerPrincipal)
                        && !acl.entry().host().equals("*"))
                .map(AclBinding::pattern)
                .collect(Collectors.toSet());
        for (ResourcePattern pattern : patterns) {
            if (!isCovered(pattern, restrictedByHost)) {
                for (AclOperation operation :
                        pattern.resourceType() == ResourceType.TOPIC ? TOPIC_OPERATIONS : GROUP_OPERATIONS) {
                    AccessControlEntry entry =
                            new AccessControlEntry(workerPrincipal, "*", operation, AclPermissionType.ALLOW);
                    grants.add(new ImportedAcl(site, new AclBinding(pattern, entry)));
                }
            }
        }
        return grants;
    }

    /** Returns null if the principal is anonymous or unknown. */
    @Nullable
    String findPrincipal() {
        if (!lookedUp) {
            try {
                // A grant to the anonymous principal would open the resource to every unauthenticated client.
                principal = principalLookup
                        .get()
                        .filter(name -> !name.equals(KafkaPrincipal.ANONYMOUS.toString()))
                        .orElse(null);
            } catch (UnsupportedVersionException e) {
                principal = null;
            }
            lookedUp = true;
        }
        return principal;
    }

    /** Returns whether one of {@code patterns} matches every resource that {@code pattern} does. */
    static boolean isCovered(ResourcePattern pattern, Set<ResourcePattern> patterns) {
        return TopicAccess.listCoveringPatterns(pattern).anyMatch(patterns::contains);
    }
}
