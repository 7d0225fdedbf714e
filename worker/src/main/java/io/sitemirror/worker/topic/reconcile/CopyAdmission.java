package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.ReplicationConfig;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides which copies receive no records, because the local cluster would disclose or duplicate them, or has no room. */
final class CopyAdmission {
    static final String FORMER_RECORDS_FIX =
            "Once those records have expired at all sites, or may be read, list the topic in replication.acl-exempt-topics until this problem ends.";

    private static final int MAX_LISTED_PRINCIPALS = 5;

    /** Brokers apply an ACL after the controller, and still answer the fetches that wait, for 500 ms by default. */
    private static final Duration ACL_EFFECT_DELAY = Duration.ofSeconds(1);

    private static final String EXEMPTION =
            " If this site's own ACLs should govern the copy, list the topic in replication.acl-exempt-topics.";
    private static final TopicAccess OPEN_ACCESS = new TopicAccess(AclPolicy.NO_AUTHORIZER, Set.of());

    /** The comparisons with one origin's ACLs, by topic name at the origin. */
    private record Comparison(TopicAccess originAccess, Map<String, Set<String>> additionalReaders) {}

    private final Map<String, Comparison> comparisons = new HashMap<>();
    /** By the copy's name, when its readers were last known to change or to exceed those of its origin. */
    private final Map<String, Long> exposureNanos = new HashMap<>();

    private final ReconcilerContext context;
    private final ClusterSettingsCache settings;
    private final WithheldReaderTracker withheldReaders;
    private final Supplier<@Nullable String> workerPrincipal;

    /** Without the local ACLs, any principal may be able to read a copy. */
    private TopicAccess localAccess = OPEN_ACCESS;

    CopyAdmission(
            ReconcilerContext context, ClusterSettingsCache settings, Supplier<@Nullable String> workerPrincipal) {
        this.context = context;
        this.settings = settings;
        withheldReaders = new WithheldReaderTracker(context.store());
        this.workerPrincipal = workerPrincipal;
    }

    /** Returns, for one cycle, the function that finds why an origin topic is withheld. */
    Function<OriginTopic, Optional<Problem>> createRefusalLookup(
            Map<String, SiteExports> exports, AclReconciler.Result acls) {
        Optional<Problem> unsafeTimeouts = context.config().get().replication().allowUnsafeTimeouts()
                ? Optional.empty()
                : settings.getBrokerSettings()
                        .findUnsafeTimeouts()
                        .map(cause -> new Problem(
                                "unsafe_broker_timeouts",
                                context.site(),
                                "No record is copied to this site. " + cause,
                                BrokerSettings.TIMEOUTS_FIX));
        withheldReaders.startCycle();
        AclPolicy policy = acls.policy().getMostPermissive();
        if (!localAccess.hasSameRules(policy, acls.localAcls())) {
            localAccess = new TopicAccess(policy, acls.localAcls());
            comparisons.clear();
        }
        comparisons.entrySet().removeIf(entry -> {
            SiteExports current = exports.get(entry.getKey());
            return current == null
                    || !entry.getValue().originAccess().hasSameRules(current.aclPolicy(), current.acls());
        });
        comparisons.forEach((site, comparison) -> comparison
                .additionalReaders()
                .keySet()
                .retainAll(
                        exports.getOrDefault(site, SiteExports.EMPTY).topics().keySet()));
        long nowNanos = context.nanoClock().getAsLong();
        exposureNanos.values().removeIf(nanos -> nowNanos - nanos >= ACL_EFFECT_DELAY.toNanos());
        return origin -> unsafeTimeouts
                .or(() -> findAclRefusal(origin, exports, acls))
                .or(() -> findFormerTopicRefusal(origin))
                .or(() -> findStorageRefusal(origin));
    }

    private Optional<Problem> findFormerTopicRefusal(OriginTopic origin) {
        String name = getCopyName(origin);
        Set<String> readers = withheldReaders
                .listFormerReaders(name, origin.topicId())
                .filter(principal -> localAccess.mayRead(name, principal))
                .collect(Collectors.toCollection(TreeSet::new));
        return readers.isEmpty()
                        || !hasPeer(origin)
                        || context.config().get().replication().isAclExempt(origin.name())
                ? Optional.empty()
                : Optional.of(new Problem(
                        "copy_awaits_acls",
                        name,
                        "No record is copied to site " + context.site() + ", because " + formatPrincipals(readers)
                                + " may read the copy, but not a former topic whose records it would get from other sites.",
                        "Deny them Read on the copy. " + FORMER_RECORDS_FIX));
    }

    /** Only another target can send the records of a former topic. */
    private boolean hasPeer(OriginTopic origin) {
        MirrorConfig config = context.config().get();
        return config.getOtherSites(context.site()).stream()
                .anyMatch(site -> !site.equals(origin.site()) && config.hasFlow(origin.site(), site, origin.name()));
    }

    private Optional<Problem> findStorageRefusal(OriginTopic origin) {
        return Optional.ofNullable(
                        context.store().getCatalog().get().remoteTopics().get(getCopyName(origin)))
                .filter(copy -> copy.exported()
                        && context.copyLimits().apply(copy.topicId(), origin).storageExhausted())
                .map(copy -> new Problem(
                        "copy_deletion_denied",
                        copy.name(),
                        "No record is copied to site " + context.site()
                                + ", because the workers may not delete the copy's old records, and a disk has less than replication.min-free-disk-percent free.",
                        "Grant the workers Delete on the copy."));
    }

    private Optional<Problem> findAclRefusal(
            OriginTopic origin, Map<String, SiteExports> exports, AclReconciler.Result acls) {
        ReplicationConfig config = context.config().get().replication();
        if (config.isAclExempt(origin.name())) {
            withheldReaders.forgetCopy(getCopyName(origin));
            return Optional.empty();
        }
        SiteExports originExports = exports.get(origin.site());
        if (hasEndedExport(origin, originExports)) {
            return wasWithheld(origin, false)
                    ? Optional.of(createProblem(
                            origin,
                            "the copy was withheld when site " + origin.site() + " stopped exporting the topic.",
                            "If nobody needs its last records here, delete the other sites' copies."))
                    : Optional.empty();
        }
        if (originExports == null || originExports.aclsUnreadable()) {
            // An origin that reports its policy has read its ACLs, and only failed to send them in this cycle.
            return (originExports != null && originExports.aclPolicy() == AclPolicy.UNKNOWN)
                            || wasWithheld(origin, originExports != null)
                            || hasUnexaminedRestriction(origin)
                    ? Optional.of(createProblem(
                            origin,
                            "the ACLs of site " + origin.site() + " are unknown.",
                            "Restore the link, or resolve acl_sync_failed at site " + origin.site() + "."))
                    : Optional.empty();
        }
        if (config.syncAcls() && acls.lacksAcls().test(origin)) {
            return Optional.of(createProblem(
                    origin,
                    "the ACLs that restrict the origin are not imported.",
                    "Resolve acl_sync_failed at site " + context.site() + "."));
        }
        // An earlier release reports no policy.
        if (originExports.aclPolicy() == AclPolicy.UNKNOWN || originExports.aclPolicy() == AclPolicy.NO_AUTHORIZER) {
            return Optional.empty();
        }
        Comparison comparison = comparisons.computeIfAbsent(
                origin.site(),
                site -> new Comparison(
                        new TopicAccess(originExports.aclPolicy(), originExports.acls()), new HashMap<>()));
        Set<String> readers = comparison
                .additionalReaders()
                .computeIfAbsent(origin.name(), name -> findAdditionalReaders(origin, comparison.originAccess()));
        withheldReaders.setReaders(getCopyName(origin), origin.topicId(), readers);
        if (hasUnexaminedRestriction(origin) || (!readers.isEmpty() && hasCopy(origin))) {
            exposureNanos.put(getCopyName(origin), context.nanoClock().getAsLong());
        }
        if (readers.isEmpty()) {
            return exposureNanos.containsKey(getCopyName(origin))
                    ? Optional.of(createProblem(
                            origin, "the brokers are still applying a change of its ACLs.", "Wait for a second."))
                    : Optional.empty();
        }
        if (originExports.aclPolicy() == AclPolicy.UNDISCLOSED
                && !comparison.originAccess().hasAcls(origin.name())) {
            return Optional.of(createProblem(
                    origin,
                    "it is unknown who may read a topic without ACLs at site " + origin.site() + ".",
                    "Resolve acl_default_unknown there."));
        }
        return Optional.of(describeDisclosure(origin, readers, acls.policy()));
    }

    /** Returns whether the origin's current ACLs say nothing about a known topic, because they may have been deleted with it. */
    private boolean hasEndedExport(OriginTopic origin, @Nullable SiteExports originExports) {
        return originExports != null
                && !originExports.topics().containsKey(origin.name())
                && (originExports.aclPolicy() != AclPolicy.NO_AUTHORIZER
                        || !Restriction.fromConfigs(origin.configs())
                                .aclDigest()
                                .isEmpty())
                && context.store().getState().getCopy(getCopyName(origin)) != null;
    }

    private Set<String> findAdditionalReaders(OriginTopic origin, TopicAccess originAccess) {
        Set<String> readers = localAccess.findAdditionalReaders(getCopyName(origin), originAccess, origin.name());
        if (!readers.isEmpty()) {
            // The workers have the records in any case, and their principal can differ between sites.
            Optional.ofNullable(workerPrincipal.get()).ifPresent(readers::remove);
        }
        return readers;
    }

    private Problem describeDisclosure(OriginTopic origin, Set<String> readers, AclPolicy policy) {
        String restriction = "site " + origin.site() + " restricts the topic, and ";
        if (policy == AclPolicy.UNKNOWN) {
            return createProblem(
                    origin,
                    restriction + "the local ACLs are unknown.",
                    "Resolve acl_sync_failed at site " + context.site() + ".");
        }
        if (policy == AclPolicy.NO_AUTHORIZER) {
            return createProblem(
                    origin,
                    restriction + "the local cluster has no authorizer.",
                    "Configure an authorizer, or exclude the topic.");
        }
        if (!localAccess.hasAcls(getCopyName(origin))) {
            return createProblem(
                    origin,
                    restriction + "no local ACL keeps allow.everyone.if.no.acl.found from applying to the copy.",
                    "Grant the workers and the copy's consumers their ACLs on it, or set replication.sync-acls.");
        }
        return createProblem(
                origin,
                formatPrincipals(readers)
                        + " may read the copy, including any records that it already has, but not its origin.",
                "Deny them Read on the copy, or allow them Read at site " + origin.site()
                        + ". With Alter on the cluster, the workers import the origin's denials.");
    }

    static String formatPrincipals(Set<String> principals) {
        return principals.stream().limit(MAX_LISTED_PRINCIPALS).collect(Collectors.joining(", "))
                + (principals.size() > MAX_LISTED_PRINCIPALS
                        ? " and " + (principals.size() - MAX_LISTED_PRINCIPALS) + " more"
                        : "");
    }

    /** Returns the stored decision. No new copy is created while its origin answers, but cannot read its ACLs. */
    private boolean wasWithheld(OriginTopic origin, boolean originAnswers) {
        CatalogEntry.Copy stored = context.store().getState().getCopy(getCopyName(origin));
        return (stored != null && stored.topic().aclsMissing()) || (originAnswers && !hasCopy(origin));
    }

    private boolean hasCopy(OriginTopic origin) {
        return context.store().getCatalog().get().remoteTopics().containsKey(getCopyName(origin));
    }

    private boolean hasUnexaminedRestriction(OriginTopic origin) {
        CatalogEntry.Copy stored = context.store().getState().getCopy(getCopyName(origin));
        return stored != null && stored.topic().origin().getRestrictionTimeMs() < origin.getRestrictionTimeMs();
    }

    private Problem createProblem(OriginTopic origin, String reason, String fix) {
        return new Problem(
                "copy_awaits_acls",
                getCopyName(origin),
                "No record is copied to site " + context.site() + ", because " + reason,
                fix + EXEMPTION);
    }

    private static String getCopyName(OriginTopic origin) {
        return OriginPartition.getRemoteTopicName(origin.site(), origin.name());
    }
}
