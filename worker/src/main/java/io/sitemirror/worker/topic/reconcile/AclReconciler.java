package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import io.sitemirror.worker.topic.export.SiteExports;
import io.sitemirror.worker.topic.reconcile.ClusterSettingsCache.Authorization;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateAclsResult;
import org.apache.kafka.clients.admin.DescribeAclsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Imports the other sites' read ACLs. The catalog marks each imported ACL, which is never exported and is deleted when
 * no site exports it any more. An ACL that an operator created is never deleted. A denial is deleted only when its
 * origin has deleted it, because a wildcard grant outlasts the exclusion or deletion of the denied topic or group.
 *
 * <p>Without {@code replication.sync-acls}, only the denials of topics are imported, and only if that restricts nobody else.
 */
final class AclReconciler {
    private static final int MAX_CHANGES_PER_CYCLE = 2_000;
    private static final int DESCRIBE_TIMEOUT_MS = 5_000;

    /** A resource with only a part of its ACLs can deny the workers. */
    private static final Comparator<AclBinding> BY_RESOURCE =
            Comparator.comparing(acl -> acl.pattern().name());

    /**
     * The result of one cycle.
     *
     * @param exportedAcls the local site's ACLs, if they were read
     * @param unreadable whether the local site may have ACLs that were not read
     * @param lacksAcls whether the import of an origin's denial or first ACL is outstanding
     * @param localAcls all of the cluster's ACLs after this cycle's changes
     */
    record Result(
            Optional<Set<AclBinding>> exportedAcls,
            boolean unreadable,
            Predicate<OriginTopic> lacksAcls,
            AclPolicy policy,
            Set<AclBinding> localAcls) {}

    private final ReconcilerContext context;
    private final Admin admin;
    private final ClusterSettingsCache settings;
    private final WorkerGrants workerGrants;
    private final FormerDenials formerDenials;
    private final FormerGrants formerGrants;

    AclReconciler(ReconcilerContext context, Admin admin, ClusterSettingsCache settings) {
        this.context = context;
        this.admin = admin;
        this.settings = settings;
        formerDenials = new FormerDenials(context);
        formerGrants = new FormerGrants(context);
        workerGrants = new WorkerGrants(context.site(), context.admin()::findPrincipal);
    }

    /** Returns the workers' principal, or null if it is anonymous or unknown. */
    @Nullable
    String findWorkerPrincipal() {
        return workerGrants.findPrincipal();
    }

    Result reconcileAcls(Map<String, SiteExports> exports) {
        formerDenials.storeDenials(exports);
        formerGrants.storeReaders(exports);
        Set<AclBinding> existingAcls;
        try {
            existingAcls = new HashSet<>(TopicAdmin.getResult(
                    admin.describeAcls(AclBindingFilter.ANY, new DescribeAclsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                            .values()));
        } catch (RetriableException e) {
            // The failure of the whole cycle keeps new topics from being exported before their ACLs.
            throw e;
        } catch (ApiException e) {
            boolean disabled = e instanceof SecurityDisabledException;
            if (!disabled || isSyncEnabled()) {
                reportFailure("Describe", e);
            }
            return createUnlistedResult(exports, disabled ? AclPolicy.NO_AUTHORIZER : AclPolicy.UNKNOWN, Set.of());
        }
        Authorization authorization = settings.getAuthorization(
                existingAcls, context.config().get().getSite(context.site()).allowsEveryone());
        if (authorization.policy() == AclPolicy.UNDISCLOSED) {
            context.problems()
                    .report(
                            "acl_default_unknown",
                            context.site(),
                            "The brokers set allow.everyone.if.no.acl.found, and the workers are superusers, who cannot find its value."
                                    + " Topics without ACLs therefore count as restricted, and copies without ACLs as public.",
                            "Set sites." + context.site() + ".allows-everyone to the brokers' value.");
        }
        return tryBackupOperation(context.store()::restoreImportedAcls) && isCatalogCurrent()
                ? importAcls(exports, authorization)
                : createUnlistedResult(exports, authorization.policy(), existingAcls);
    }

    private Result importAcls(Map<String, SiteExports> exports, Authorization authorization) {
        AclPolicy policy = authorization.policy();
        Set<AclBinding> existingAcls = authorization.acls();
        Map<AclBinding, ImportedAcl> importedAcls = getImportedAcls();
        Map<AclBinding, ImportedAcl> expectedAcls = findExpectedAcls(exports, importedAcls);
        exports.keySet().forEach(site -> addDerivedDenials(site, exports, existingAcls, importedAcls, expectedAcls));
        Predicate<AclBinding> isOperatorAcl = acl -> existingAcls.contains(acl) && !importedAcls.containsKey(acl);
        expectedAcls.keySet().removeIf(isOperatorAcl);
        formerGrants.restrictGrants(exports, expectedAcls, this::isWorkerPrincipal);
        formerDenials
                .listDenials(
                        exports,
                        policy,
                        () -> Stream.concat(
                                        existingAcls.stream().filter(acl -> !importedAcls.containsKey(acl)),
                                        expectedAcls.keySet().stream())
                                .collect(Collectors.toSet()))
                .forEach(denial -> expectedAcls.put(denial.binding(), denial));
        expectedAcls.keySet().removeIf(isOperatorAcl);
        boolean alterable = authorization.alterable();
        if (!isSyncEnabled() && !expectedAcls.isEmpty()) {
            Set<ResourcePattern> restricted =
                    existingAcls.stream().map(AclBinding::pattern).collect(Collectors.toSet());
            expectedAcls
                    .keySet()
                    .removeIf(acl -> !alterable
                            || !(importedAcls.containsKey(acl) || restrictsOnlyItsPrincipal(acl, policy, restricted)));
        }
        List<AclBinding> operatorAcls = existingAcls.stream()
                .filter(acl -> !importedAcls.containsKey(acl))
                .toList();
        Set<AclBinding> ownGrants = new HashSet<>();
        for (ImportedAcl grant : isSyncEnabled()
                ? findOwnGrants(exports, expectedAcls.values(), existingAcls, operatorAcls)
                : List.<ImportedAcl>of()) {
            ownGrants.add(grant.binding());
            expectedAcls.put(grant.binding(), grant);
        }
        List<ImportedAcl> revokedAcls = importedAcls.values().stream()
                .filter(entry -> isSyncEnabled() || (alterable && isTopicDenial(entry.binding())))
                .filter(entry -> !expectedAcls.containsKey(entry.binding()) && isRevocable(entry, exports))
                .toList();
        context.store()
                .updateEntries(
                        expectedAcls.values(),
                        revokedAcls.stream()
                                .filter(entry -> !existingAcls.contains(entry.binding()))
                                .toList());
        tryBackupOperation(context.store()::backUpImportedAcls);
        Set<AclBinding> missingAcls = new HashSet<>(expectedAcls.keySet());
        missingAcls.removeAll(existingAcls);
        Set<AclBinding> localAcls = new HashSet<>(existingAcls);
        List<AclBinding> deletions = revokedAcls.stream()
                .map(ImportedAcl::binding)
                .filter(existingAcls::contains)
                .toList();
        try {
            applyChanges(ownGrants, missingAcls, deletions);
            selectBatch(deletions, AclPermissionType.ALLOW).forEach(localAcls::remove);
        } catch (ApiException e) {
            reportFailure("Alter", e);
        }
        expectedAcls.keySet().stream().filter(acl -> !missingAcls.contains(acl)).forEach(localAcls::add);
        Predicate<String> lacksDenial = createTopicMatcher(missingAcls.stream().filter(AclReconciler::isDenial));
        // A cluster can allow everyone to read a topic without ACLs.
        Predicate<String> lacksFirstAcl = createTopicMatcher(missingAcls.stream())
                .and(createTopicMatcher(Stream.concat(existingAcls.stream(), expectedAcls.keySet().stream())
                                .filter(acl -> !missingAcls.contains(acl)))
                        .negate());
        return new Result(
                Optional.of(operatorAcls.stream()
                        // Any ACL of a topic ends the access that such a cluster allows by default.
                        .filter(acl -> AclMapping.isExported(acl)
                                || (policy == AclPolicy.ALLOW_BY_DEFAULT && AclMapping.concernsUserTopic(acl)))
                        .collect(Collectors.toSet())),
                false,
                origin -> lacksDenial.or(lacksFirstAcl).test(getCopyName(origin)),
                policy,
                localAcls);
    }

    /** Adds the denials of {@link RevokedReaders} for the copies from {@code site} to {@code expectedAcls}. */
    private void addDerivedDenials(
            String site,
            Map<String, SiteExports> exports,
            Set<AclBinding> existingAcls,
            Map<AclBinding, ImportedAcl> importedAcls,
            Map<AclBinding, ImportedAcl> expectedAcls) {
        SiteExports siteExports = exports.getOrDefault(site, SiteExports.EMPTY);
        List<RemoteTopic> copies = context.store().getCatalog().get().remoteTopics().values().stream()
                .filter(copy -> copy.origin().site().equals(site)
                        && !context.config()
                                .get()
                                .replication()
                                .isAclExempt(copy.origin().name()))
                .toList();
        Set<AclBinding> obsoleteDenials = importedAcls.values().stream()
                .filter(entry -> entry.originSite().equals(site)
                        && isTopicDenial(entry.binding())
                        && !expectedAcls.containsKey(entry.binding())
                        && isRevocable(entry, exports))
                .map(ImportedAcl::binding)
                .collect(Collectors.toSet());
        RevokedReaders.findDenials(
                        siteExports,
                        copies,
                        obsoleteDenials,
                        () -> Stream.concat(
                                        existingAcls.stream()
                                                .filter(acl -> !importedAcls.containsKey(acl)
                                                        || (!isSyncEnabled() && !isDenial(acl))),
                                        expectedAcls.keySet().stream().filter(AclReconciler::isDenial))
                                .collect(Collectors.toSet()))
                .stream()
                .filter(denial -> !isWorkerPrincipal(denial.entry().principal()))
                .forEach(denial -> expectedAcls.put(
                        denial, new ImportedAcl(site, denial, Set.of(), Map.of(site, getListId(denial, siteExports)))));
    }

    private List<ImportedAcl> findOwnGrants(
            Map<String, SiteExports> exports,
            Collection<ImportedAcl> expectedAcls,
            Set<AclBinding> existingAcls,
            List<AclBinding> operatorAcls) {
        Collection<ImportedAcl> importedAcls = getImportedAcls().values();
        List<ImportedAcl> retainedAcls = Stream.concat(
                        expectedAcls.stream(),
                        importedAcls.stream()
                                .filter(entry -> !isRevocable(entry, exports)
                                        || (isDenial(entry.binding()) && existingAcls.contains(entry.binding()))))
                .toList();
        return workerGrants.findGrants(
                retainedAcls,
                importedAcls.stream().filter(workerGrants::isOwnGrant).toList(),
                operatorAcls);
    }

    /** The first ACL of a topic in a cluster that allows everyone by default denies all other principals too. */
    private boolean restrictsOnlyItsPrincipal(AclBinding denial, AclPolicy policy, Set<ResourcePattern> restricted) {
        String principal = denial.entry().principal();
        return (policy == AclPolicy.DENY_BY_DEFAULT || WorkerGrants.isCovered(denial.pattern(), restricted))
                && !principal.equals(TopicAccess.ANY_PRINCIPAL)
                && !isWorkerPrincipal(principal);
    }

    private boolean isWorkerPrincipal(String principal) {
        return principal.equals(Objects.requireNonNullElse(findWorkerPrincipal(), KafkaPrincipal.ANONYMOUS.toString()));
    }

    private boolean isSyncEnabled() {
        return context.config().get().replication().syncAcls();
    }

    private Map<AclBinding, ImportedAcl> getImportedAcls() {
        return context.store().getState().getEntries(ImportedAcl.class).stream()
                .collect(Collectors.toMap(ImportedAcl::binding, entry -> entry));
    }

    /** A cluster without an authorizer lacks every ACL. If they are only unreadable, an existing copy continues unless its origin has a denial that was never imported. */
    private Result createUnlistedResult(
            Map<String, SiteExports> exports, AclPolicy policy, Set<AclBinding> existingAcls) {
        boolean unreadable = policy != AclPolicy.NO_AUTHORIZER;
        Map<AclBinding, ImportedAcl> importedAcls = getImportedAcls();
        Set<AclBinding> expectedAcls = findExpectedAcls(exports, importedAcls).keySet();
        Predicate<String> hasAcl = createTopicMatcher(expectedAcls.stream());
        Predicate<String> hasNewDenial = createTopicMatcher(
                expectedAcls.stream().filter(acl -> isDenial(acl) && !importedAcls.containsKey(acl)));
        return new Result(
                Optional.empty(),
                unreadable,
                origin -> (unreadable && wasLackingAcls(origin))
                        || (unreadable && hasCopy(origin) ? hasNewDenial : hasAcl).test(getCopyName(origin)),
                policy,
                existingAcls);
    }

    private boolean wasLackingAcls(OriginTopic origin) {
        Copy stored = context.store().getState().getCopy(getCopyName(origin));
        return stored != null && stored.topic().aclsMissing();
    }

    private boolean hasCopy(OriginTopic origin) {
        return context.store().getCatalog().get().remoteTopics().containsKey(getCopyName(origin));
    }

    private static String getCopyName(OriginTopic origin) {
        return OriginPartition.getRemoteTopicName(origin.site(), origin.name());
    }

    private static Predicate<String> createTopicMatcher(Stream<AclBinding> acls) {
        Set<ResourcePattern> patterns = acls.map(AclBinding::pattern).collect(Collectors.toSet());
        return name -> !patterns.isEmpty()
                && WorkerGrants.isCovered(new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL), patterns);
    }

    /** A rebuilt cluster answers at the same address, and its empty list must not be exported under the former catalog ID. */
    private boolean isCatalogCurrent() {
        try {
            return TopicAdmin.getResult(context.admin().describeTopic(CatalogLog.TOPIC))
                    .topicId()
                    .toString()
                    .equals(context.store().getCatalogId());
        } catch (UnknownTopicOrPartitionException e) {
            return false;
        }
    }

    private Map<AclBinding, ImportedAcl> findExpectedAcls(
            Map<String, SiteExports> exports, Map<AclBinding, ImportedAcl> importedAcls) {
        Map<AclBinding, TreeSet<String>> sitesByAcl = new HashMap<>();
        exports.forEach((site, siteExports) -> selectImported(site, siteExports, importedAcls.keySet())
                .forEach(acl -> sitesByAcl
                        .computeIfAbsent(acl, unused -> new TreeSet<>())
                        .add(site)));
        Map<AclBinding, ImportedAcl> expectedAcls = new HashMap<>();
        sitesByAcl.forEach((acl, sites) -> {
            String originSite = sites.first();
            ImportedAcl stored = importedAcls.get(acl);
            Map<String, String> catalogIds = new HashMap<>(stored == null ? Map.of() : stored.catalogIds());
            sites.forEach(site -> catalogIds.put(site, getListId(acl, exports.getOrDefault(site, SiteExports.EMPTY))));
            if (stored != null) {
                Stream.concat(Stream.of(stored.originSite()), stored.otherSites().stream())
                        .filter(site -> mayStillHaveAcl(stored, site, exports))
                        .forEach(sites::add);
            }
            catalogIds.keySet().retainAll(sites);
            sites.remove(originSite);
            expectedAcls.put(acl, new ImportedAcl(originSite, acl, Set.copyOf(sites), Map.copyOf(catalogIds)));
        });
        return expectedAcls;
    }

    /** Returns whether {@code site} is configured, and has not sent a list that could show a deletion. */
    private boolean mayStillHaveAcl(ImportedAcl entry, String site, Map<String, SiteExports> exports) {
        return context.config().get().sites().containsKey(site)
                && (!exports.getOrDefault(site, SiteExports.EMPTY).aclsUnfiltered()
                        || isRebuiltSince(entry, site, exports));
    }

    /** Returns the catalog ID, for a denial followed by a slash and the version that lists it. */
    private static String getListId(AclBinding acl, SiteExports exports) {
        List<Long> versions = exports.denialVersions();
        return exports.catalogId()
                + (isDenial(acl) && !versions.isEmpty() ? "/" + versions.get(versions.size() - 1) : "");
    }

    /** A rebuilt cluster lacks the ACLs of the former one, and a restored one its later ones, although nobody has deleted them. */
    private static boolean isRebuiltSince(ImportedAcl entry, String site, Map<String, SiteExports> exports) {
        String listId = entry.catalogIds().getOrDefault(site, "");
        SiteExports current = exports.getOrDefault(site, SiteExports.EMPTY);
        String version = StringUtils.substringAfter(listId, '/');
        return !listId.isEmpty()
                && !current.catalogId().isEmpty()
                && (!StringUtils.substringBefore(listId, '/').equals(current.catalogId())
                        || (!version.isEmpty()
                                && current.denialVersions().lastIndexOf(NumberUtils.toLong(version)) < 0));
    }

    /** Creates {@code ownGrants} first, and then applies all changes that restrict access before any that extends it. Removes each created ACL from {@code missingAcls}. */
    private void applyChanges(Set<AclBinding> ownGrants, Set<AclBinding> missingAcls, List<AclBinding> deletions) {
        List<AclBinding> missingOwnGrants = missingAcls.stream()
                .filter(ownGrants::contains)
                .sorted(BY_RESOURCE)
                .toList();
        for (int start = 0; start < missingOwnGrants.size(); start += MAX_CHANGES_PER_CYCLE) {
            sendChanges(
                    missingOwnGrants.subList(start, Math.min(missingOwnGrants.size(), start + MAX_CHANGES_PER_CYCLE)),
                    List.of(),
                    missingAcls);
        }
        List<AclBinding> creations =
                missingAcls.stream().filter(acl -> !ownGrants.contains(acl)).toList();
        List<AclBinding> createdDenials = selectBatch(creations, AclPermissionType.DENY);
        List<AclBinding> deletedGrants = selectBatch(deletions, AclPermissionType.ALLOW);
        sendChanges(createdDenials, deletedGrants, missingAcls);
        if (createdDenials.size() < MAX_CHANGES_PER_CYCLE && deletedGrants.size() < MAX_CHANGES_PER_CYCLE) {
            sendChanges(
                    selectBatch(creations, AclPermissionType.ALLOW),
                    selectBatch(deletions, AclPermissionType.DENY),
                    missingAcls);
        }
    }

    private void sendChanges(List<AclBinding> creations, List<AclBinding> deletions, Set<AclBinding> missingAcls) {
        if (!creations.isEmpty()) {
            CreateAclsResult result = admin.createAcls(creations);
            try {
                TopicAdmin.getResult(result.all());
            } finally {
                result.values().forEach((acl, future) -> {
                    if (future.isDone() && !future.isCompletedExceptionally()) {
                        missingAcls.remove(acl);
                    }
                });
            }
        }
        if (!deletions.isEmpty()) {
            TopicAdmin.getResult(admin.deleteAcls(
                            deletions.stream().map(AclBinding::toFilter).toList())
                    .all());
        }
    }

    private static List<AclBinding> selectBatch(List<AclBinding> acls, AclPermissionType permission) {
        return acls.stream()
                .filter(acl -> acl.entry().permissionType() == permission)
                .sorted(BY_RESOURCE)
                .limit(MAX_CHANGES_PER_CYCLE)
                .toList();
    }

    /** Returns the local forms of the site's ACLs that concern a copy or a mirrored group, or are imported denials. */
    private Stream<AclBinding> selectImported(String site, SiteExports exports, Set<AclBinding> importedAcls) {
        TreeSet<String> topicNames = new TreeSet<>(exports.topics().keySet());
        context.store().getCatalog().get().remoteTopics().values().stream()
                .filter(copy -> copy.origin().site().equals(site))
                .forEach(copy -> topicNames.add(copy.origin().name()));
        boolean syncEnabled = isSyncEnabled();
        if (!syncEnabled) {
            topicNames.removeIf(context.config().get().replication()::isAclExempt);
        }
        return exports.acls().stream()
                .filter(acl -> AclMapping.isExported(acl) && (syncEnabled || isTopicDenial(acl)))
                .flatMap(acl -> {
                    boolean mirrored = (syncEnabled || !topicNames.isEmpty())
                            && AclMapping.matchesMirroredName(
                                    acl.pattern(),
                                    topicNames,
                                    context.config().get().groups());
                    return AclMapping.mapToTarget(site, acl).stream()
                            .filter(mapped -> mirrored || (isDenial(mapped) && importedAcls.contains(mapped)));
                });
    }

    /** Returns whether the absence of {@code entry} from {@code exports} proves its deletion. */
    private boolean isRevocable(ImportedAcl entry, Map<String, SiteExports> exports) {
        SiteExports originExports = exports.getOrDefault(entry.originSite(), SiteExports.EMPTY);
        if (isRebuiltSince(entry, entry.originSite(), exports)) {
            return false;
        }
        if (!isDenial(entry.binding())) {
            return originExports.aclsListed() || workerGrants.isOwnGrant(entry);
        }
        // A group has the same name at every site, so several can have the same denial.
        return originExports.aclsUnfiltered()
                && entry.otherSites().stream().noneMatch(site -> mayStillHaveAcl(entry, site, exports));
    }

    private static boolean isTopicDenial(AclBinding acl) {
        return isDenial(acl) && acl.pattern().resourceType() == ResourceType.TOPIC;
    }

    private static boolean isDenial(AclBinding acl) {
        return acl.entry().permissionType() == AclPermissionType.DENY;
    }

    private boolean tryBackupOperation(Runnable operation) {
        try {
            operation.run();
            return true;
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            context.problems()
                    .report(
                            "acl_sync_failed",
                            CatalogStore.IMPORTED_ACLS_TOPIC,
                            "Cannot read or write the backup of the imported ACLs: " + e,
                            "Check the brokers, and grant Read and Write on the topic; the operation is retried.");
            return false;
        }
    }

    private void reportFailure(String aclOperation, ApiException failure) {
        context.problems()
                .report(
                        "acl_sync_failed",
                        context.site(),
                        aclOperation + " of the cluster's ACLs failed: "
                                + failure.getClass().getSimpleName() + ".",
                        (failure instanceof SecurityDisabledException ? "Configure an authorizer and grant" : "Grant")
                                + " the workers " + aclOperation + " on the cluster"
                                + (isSyncEnabled() ? ", or turn off replication.sync-acls." : "."));
    }
}
