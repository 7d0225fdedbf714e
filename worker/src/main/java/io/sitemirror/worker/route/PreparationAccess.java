package io.sitemirror.worker.route;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.LocalAcls;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the ACLs that a prepared topic would have with those of the topic that it stands in for. Workers grant nothing on
 * it. It must have the same readers: another one would see the producers' records after a switch, and a gateway's consumer
 * that may not read one origin of a topic gets none.
 */
final class PreparationAccess {
    static final String PROBLEM_KIND = "topic_not_prepared";

    private static final String EXEMPTION = ", or list the topic in replication.acl-exempt-topics.";

    private final Map<String, TopicAccess> accessBySite = new HashMap<>();
    private final String site;
    private final MirrorConfig config;
    private final LocalAcls localAcls;
    private final TopicAccess localAccess;

    PreparationAccess(String site, MirrorConfig config, LocalAcls localAcls, Map<String, SiteExports> exports) {
        this.site = site;
        this.config = config;
        this.localAcls = localAcls;
        localAccess = new TopicAccess(localAcls.policy(), localAcls.acls());
        exports.forEach((peer, export) -> accessBySite.put(peer, new TopicAccess(export.aclPolicy(), export.acls())));
    }

    /** Returns why this site may not have a topic with the name of {@code origin}, for a route of {@code routeSites}. */
    Optional<Problem> findRefusal(OriginTopic origin, List<String> routeSites) {
        String name = origin.name();
        boolean exempt = config.replication().isAclExempt(name);
        TopicAccess originAccess = accessBySite.get(origin.site());
        if (originAccess == null
                || originAccess.getPolicy() == AclPolicy.UNKNOWN
                || localAcls.policy() == AclPolicy.UNKNOWN) {
            return exempt
                    ? Optional.empty()
                    : createRefusal(
                            name,
                            "the ACLs of this site or of " + origin.site() + " are unknown.",
                            "Resolve acl_sync_failed" + EXEMPTION);
        }
        Set<String> additional = omitWorkers(localAccess.findAdditionalReaders(name, originAccess, name));
        if (!exempt && !additional.isEmpty()) {
            return createRefusal(
                    name,
                    formatPrincipals(additional) + " may read it here, but not at " + origin.site() + ".",
                    "Give the name the same ACLs at both sites" + EXEMPTION);
        }
        Set<String> missing = omitWorkers(originAccess.findAdditionalReaders(name, localAccess, name));
        if (!missing.isEmpty()) {
            return createRefusal(
                    name,
                    formatPrincipals(missing) + " may read it at " + origin.site() + ", but not here.",
                    "Give the name the same ACLs at both sites.");
        }
        return config.replication().syncAcls() ? Optional.empty() : findUnreadableCopy(name, originAccess, routeSites);
    }

    /** Returns whether an application may write to {@code name} here. Superusers are unknown. */
    boolean hasWriter(String name) {
        return localAcls.policy() == AclPolicy.UNKNOWN
                || !omitWorkers(localAccess.findWriters(name)).isEmpty();
    }

    private Optional<Problem> findUnreadableCopy(String name, TopicAccess originAccess, List<String> routeSites) {
        String copyName = OriginPartition.getRemoteTopicName(site, name);
        for (String peer : routeSites) {
            TopicAccess peerAccess = accessBySite.get(peer);
            Set<String> missing = peerAccess == null || peerAccess.getPolicy() == AclPolicy.UNKNOWN
                    ? Set.of()
                    : omitWorkers(originAccess.findAdditionalReaders(name, peerAccess, copyName));
            if (!missing.isEmpty()) {
                return createRefusal(
                        name,
                        formatPrincipals(missing) + " may not read its copy " + copyName + " at " + peer + ".",
                        "Grant them Read on that copy, or set replication.sync-acls.");
            }
        }
        return Optional.empty();
    }

    private Set<String> omitWorkers(Set<String> principals) {
        Optional.ofNullable(localAcls.workerPrincipal()).ifPresent(principals::remove);
        return principals;
    }

    private static String formatPrincipals(Set<String> principals) {
        return String.join(", ", principals.stream().limit(5).toList()) + (principals.size() > 5 ? " and others" : "");
    }

    private Optional<Problem> createRefusal(String name, String reason, String fix) {
        return Optional.of(new Problem(
                PROBLEM_KIND,
                name,
                "The topic is not ready for a switch to " + site + ", because " + reason,
                fix + " Otherwise, remove the topic from the route's producer-topics."));
    }
}
