package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.FormerReaders;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an imported grant from opening the records of a topic that ended before it. The grant names a later topic, whose copy
 * still holds those records. The restriction ends when the copy has deleted them.
 */
record FormerGrants(ReconcilerContext context) {
    /** Must precede the import of ACLs, and the update of the copies' entries. */
    void storeReaders(Map<String, SiteExports> exports) {
        CatalogState state = context.store().getState();
        List<FormerReaders> changes = new ArrayList<>();
        if (context.config().get().replication().syncAcls()) {
            Map<ResourcePattern, List<AclBinding>> importedAcls =
                    groupByPattern(state.getEntries(ImportedAcl.class).stream());
            for (Copy entry : state.getEntries(Copy.class)) {
                RemoteTopic copy = entry.topic();
                OriginTopic origin = copy.origin();
                SiteExports originExports = exports.get(origin.site());
                if (originExports == null
                        || isListed(origin, exports)
                        || isExempt(origin)
                        || state.entries().containsKey(FormerReaders.toKey(copy.name(), origin.topicId()))) {
                    continue;
                }
                List<AclBinding> acls = listCoveringAcls(copy, importedAcls).toList();
                boolean unrestricted = acls.isEmpty()
                        && new TopicAccess(originExports.aclPolicy().getMostPermissive(), Set.of())
                                .mayRead(origin.name(), TopicAccess.ANY_PRINCIPAL);
                changes.add(new FormerReaders(
                        copy.name(),
                        origin.topicId(),
                        unrestricted
                                ? Set.of(TopicAccess.ANY_PRINCIPAL)
                                : acls.stream()
                                        .filter(FormerGrants::isReadGrant)
                                        .map(acl -> acl.entry().principal())
                                        .collect(Collectors.toUnmodifiableSet())));
            }
        }
        context.store().updateEntries(changes, List.of());
    }

    /** Adds to {@code expectedAcls} a denial for each principal that an imported grant would newly admit to former records. */
    void restrictGrants(
            Map<String, SiteExports> exports,
            Map<AclBinding, ImportedAcl> expectedAcls,
            Predicate<String> isWorkerPrincipal) {
        CatalogState state = context.store().getState();
        Map<String, List<FormerReaders>> entriesByName =
                state.getEntries(FormerReaders.class).stream().collect(Collectors.groupingBy(FormerReaders::name));
        if (entriesByName.isEmpty()) {
            return;
        }
        // An imported grant stays when sync-acls is turned off.
        Map<ResourcePattern, List<AclBinding>> acls = groupByPattern(
                Stream.concat(expectedAcls.values().stream(), state.getEntries(ImportedAcl.class).stream()));
        List<FormerReaders> deletions = new ArrayList<>();
        entriesByName.forEach((name, entries) -> {
            RemoteTopic copy = Objects.requireNonNull(state.getCopy(name)).topic();
            OriginTopic listed = findListedTopic(copy.origin(), exports);
            List<FormerReaders> ended = new ArrayList<>();
            for (FormerReaders entry : entries) {
                boolean exportedAgain = listed != null && listed.topicId().equals(entry.originTopicId());
                (exportedAgain || isExempt(copy.origin()) ? deletions : ended).add(entry);
            }
            boolean recreated = listed != null
                    || ended.stream()
                            .anyMatch(entry ->
                                    !entry.originTopicId().equals(copy.origin().topicId()));
            List<AclBinding> newGrants = listCoveringAcls(copy, acls)
                    // Until the name is reused, a grant for many topics describes the deleted one as well.
                    .filter(acl ->
                            isReadGrant(acl) && (recreated || acl.pattern().equals(toPattern(copy))))
                    .filter(acl -> !isWorkerPrincipal.test(acl.entry().principal())
                            && !admitsPrincipal(ended, acl.entry().principal()))
                    .toList();
            if (newGrants.isEmpty()) {
                return;
            }
            if (isListed(copy.origin(), exports)
                    && !context.mayRetainFormerRecords().test(copy)) {
                deletions.addAll(ended);
            } else {
                refuseGrants(copy, newGrants, expectedAcls, listed != null);
            }
        });
        context.store().updateEntries(List.of(), deletions);
    }

    /** A denial of all principals would stop the workers too, so such a grant is left out if it names only this copy. */
    private void refuseGrants(
            RemoteTopic copy, List<AclBinding> grants, Map<AclBinding, ImportedAcl> expectedAcls, boolean reports) {
        Set<String> principals = new TreeSet<>();
        for (AclBinding grant : grants) {
            String principal = grant.entry().principal();
            if (!principal.equals(TopicAccess.ANY_PRINCIPAL)) {
                AclBinding denial = new AclBinding(
                        toPattern(copy),
                        new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.DENY));
                expectedAcls.putIfAbsent(
                        denial, new ImportedAcl(copy.origin().site(), denial, Set.of(), Map.of(), true));
                principals.add(principal);
            } else if (grant.pattern().equals(toPattern(copy))) {
                expectedAcls.remove(grant);
                principals.add(principal);
            }
        }
        if (reports) {
            FormerDenials.reportRefusedReaders(
                    context, copy.name(), copy.origin().site(), principals);
        }
    }

    private static boolean admitsPrincipal(Collection<FormerReaders> entries, String principal) {
        return entries.stream()
                .allMatch(entry -> entry.principals().contains(principal)
                        || entry.principals().contains(TopicAccess.ANY_PRINCIPAL));
    }

    private boolean isExempt(OriginTopic origin) {
        return context.config().get().replication().isAclExempt(origin.name());
    }

    private static boolean isListed(OriginTopic origin, Map<String, SiteExports> exports) {
        OriginTopic listed = findListedTopic(origin, exports);
        return listed != null && listed.topicId().equals(origin.topicId());
    }

    private static @Nullable OriginTopic findListedTopic(OriginTopic origin, Map<String, SiteExports> exports) {
        return exports.getOrDefault(origin.site(), SiteExports.EMPTY).topics().get(origin.name());
    }

    private Map<ResourcePattern, List<AclBinding>> groupByPattern(Stream<ImportedAcl> acls) {
        return acls.filter(acl -> !acl.originSite().equals(context.site()))
                .map(ImportedAcl::binding)
                .distinct()
                .collect(Collectors.groupingBy(AclBinding::pattern));
    }

    private static Stream<AclBinding> listCoveringAcls(RemoteTopic copy, Map<ResourcePattern, List<AclBinding>> acls) {
        return TopicAccess.listCoveringPatterns(toPattern(copy))
                .flatMap(pattern -> acls.getOrDefault(pattern, List.of()).stream());
    }

    private static boolean isReadGrant(AclBinding acl) {
        return acl.entry().permissionType() == AclPermissionType.ALLOW
                && acl.entry().operation() == AclOperation.READ;
    }

    private static ResourcePattern toPattern(RemoteTopic copy) {
        return new ResourcePattern(ResourceType.TOPIC, copy.name(), PatternType.LITERAL);
    }
}
