package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.FormerAcls;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Keeps the imported denials of a copy whose origin topic has ended. The origin's later ACLs describe a name without a
 * topic, or another topic, while the copy and its peers still hold the former records.
 */
record FormerDenials(ReconcilerContext context) {
    /** Denies nobody, but ends {@code allow.everyone.if.no.acl.found} for its topic. */
    private static final AccessControlEntry PLACEHOLDER = new AccessControlEntry(
            "User:" + TopicNames.INTERNAL_PREFIX + "nobody", "*", AclOperation.READ, AclPermissionType.DENY);

    /** Must precede the deletion of imported ACLs, and the update of the copies' entries. */
    void storeDenials(Map<String, SiteExports> exports) {
        CatalogState state = context.store().getState();
        Map<ResourcePattern, List<AccessControlEntry>> importedEntries = state.getEntries(ImportedAcl.class).stream()
                .filter(entry -> !entry.originSite().equals(context.site()) && !entry.protectsFormerRecords())
                .map(ImportedAcl::binding)
                .collect(Collectors.groupingBy(
                        AclBinding::pattern, Collectors.mapping(AclBinding::entry, Collectors.toList())));
        List<FormerAcls> changes = new ArrayList<>();
        List<FormerAcls> deletions = new ArrayList<>();
        for (Copy entry : state.getEntries(Copy.class)) {
            RemoteTopic copy = entry.topic();
            OriginTopic origin = copy.origin();
            FormerAcls stored = (FormerAcls) state.entries().get(FormerAcls.toKey(copy.name()));
            if (stored == null && importedEntries.isEmpty()) {
                continue;
            }
            OriginTopic listed = exports.getOrDefault(origin.site(), SiteExports.EMPTY)
                    .topics()
                    .get(origin.name());
            boolean exempt = context.config().get().replication().isAclExempt(origin.name());
            if (stored != null && (exempt || (listed != null && listed.topicId().equals(stored.originTopicId())))) {
                deletions.add(stored);
            } else if (!exempt
                    && exports.containsKey(origin.site())
                    && (listed == null || !listed.topicId().equals(origin.topicId()))) {
                ResourcePattern pattern = toPattern(copy.name());
                List<AccessControlEntry> entries = TopicAccess.listCoveringPatterns(pattern)
                        .flatMap(covering -> importedEntries.getOrDefault(covering, List.of()).stream())
                        .toList();
                Set<AclBinding> denials = new HashSet<>(stored == null ? Set.of() : stored.denials());
                entries.stream()
                        .filter(acl -> acl.permissionType() == AclPermissionType.DENY
                                && acl.operation() == AclOperation.READ
                                && !acl.equals(PLACEHOLDER))
                        .forEach(acl -> denials.add(new AclBinding(pattern, acl)));
                if (!entries.isEmpty()) {
                    changes.add(new FormerAcls(
                            origin.site(),
                            copy.name(),
                            stored == null ? origin.topicId() : stored.originTopicId(),
                            denials));
                }
            }
        }
        context.store().updateEntries(changes, deletions);
    }

    /**
     * Returns the denials that must exist, and reports those that restrict a later topic more than its origin does.
     *
     * @param otherAcls returns the operator's ACLs, and the imported ones that their origins still have
     */
    List<ImportedAcl> listDenials(
            Map<String, SiteExports> exports, AclPolicy localPolicy, Supplier<Set<AclBinding>> otherAcls) {
        CatalogState state = context.store().getState();
        List<FormerAcls> entries = state.getEntries(FormerAcls.class);
        Set<AclBinding> acls = entries.isEmpty() ? Set.of() : otherAcls.get();
        Set<ResourcePattern> patterns = acls.stream().map(AclBinding::pattern).collect(Collectors.toSet());
        Map<String, TopicAccess> accessBySite = new HashMap<>();
        List<ImportedAcl> denials = new ArrayList<>();
        for (FormerAcls former : entries) {
            SiteExports originExports = exports.getOrDefault(former.originSite(), SiteExports.EMPTY);
            if (!originExports.aclsListed()) {
                // Nothing is revoked without a list.
                continue;
            }
            ResourcePattern pattern = toPattern(former.name());
            List<AclBinding> bindings = former.denials().stream()
                    .filter(denial -> TopicAccess.listCoveringPatterns(pattern)
                            .noneMatch(covering -> acls.contains(new AclBinding(covering, denial.entry()))))
                    .toList();
            if (bindings.isEmpty()
                    && localPolicy.getMostPermissive() == AclPolicy.ALLOW_BY_DEFAULT
                    && !WorkerGrants.isCovered(pattern, patterns)) {
                bindings = List.of(new AclBinding(pattern, PLACEHOLDER));
            }
            bindings.forEach(binding -> denials.add(new ImportedAcl(former.originSite(), binding)));

            String topic = Objects.requireNonNull(state.getCopy(former.name()))
                    .topic()
                    .origin()
                    .name();
            if (!bindings.isEmpty() && originExports.topics().containsKey(topic)) {
                TopicAccess access = accessBySite.computeIfAbsent(
                        former.originSite(),
                        unused -> new TopicAccess(originExports.aclPolicy(), originExports.acls()));
                reportRefusedReaders(
                        context,
                        former.name(),
                        former.originSite(),
                        bindings.stream()
                                .map(binding -> binding.entry().equals(PLACEHOLDER)
                                        ? TopicAccess.ANY_PRINCIPAL
                                        : binding.entry().principal())
                                .filter(principal -> access.mayRead(topic, principal))
                                .collect(Collectors.toCollection(TreeSet::new)));
            }
        }
        return denials;
    }

    static void reportRefusedReaders(
            ReconcilerContext context, String name, String originSite, Set<String> principals) {
        if (!principals.isEmpty()) {
            context.problems()
                    .report(
                            "copy_keeps_denials",
                            name,
                            CopyAdmission.formatPrincipals(principals) + " may read the topic at site "
                                    + originSite
                                    + ", but not this copy, which can hold the records of a former topic that refused them.",
                            CopyAdmission.FORMER_RECORDS_FIX);
        }
    }

    private static ResourcePattern toPattern(String name) {
        return new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
    }
}
