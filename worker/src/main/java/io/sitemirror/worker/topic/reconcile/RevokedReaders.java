package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Derives a denial for a principal that has lost its grant at an origin, but keeps a local one. Pausing the copy would leave
 * its records readable. A principal that the origin never allowed gets none, because a rebuilt origin has no grants yet.
 */
final class RevokedReaders {
    private RevokedReaders() {}

    /**
     * Returns the denials that {@code copies} of one origin need.
     *
     * @param obsoleteDenials the imported denials that the origin does not list, including earlier results of this method
     * @param remainingAcls the operator's ACLs, the imported grants that are no longer synchronized, and the denials that the origin lists
     */
    static List<AclBinding> findDenials(
            SiteExports exports,
            Collection<RemoteTopic> copies,
            Set<AclBinding> obsoleteDenials,
            Supplier<Set<AclBinding>> remainingAcls) {
        if (exports.aclPolicy() != AclPolicy.DENY_BY_DEFAULT && exports.aclPolicy() != AclPolicy.ALLOW_BY_DEFAULT) {
            return List.of();
        }
        TopicAccess obsolete = new TopicAccess(AclPolicy.DENY_BY_DEFAULT, obsoleteDenials);
        List<RemoteTopic> candidates = copies.stream()
                .filter(copy -> isNewlyRestricted(copy, exports)
                        || (!obsoleteDenials.isEmpty() && obsolete.hasAcls(copy.name())))
                .toList();
        if (candidates.isEmpty() || !exports.aclsUnfiltered()) {
            return List.of();
        }
        TopicAccess local = new TopicAccess(AclPolicy.DENY_BY_DEFAULT, remainingAcls.get());
        TopicAccess origin = new TopicAccess(exports.aclPolicy(), exports.acls());
        List<AclBinding> denials = new ArrayList<>();
        for (RemoteTopic copy : candidates) {
            Set<String> principals = new HashSet<>(local.findAdditionalReaders(
                    copy.name(), origin, copy.origin().name()));
            // A denial for all hosts would take more from a principal that the origin still admits from some.
            principals.removeIf(principal -> principal.equals(TopicAccess.ANY_PRINCIPAL)
                    || origin.mayRead(copy.origin().name(), principal)
                    || !(isNewlyRestricted(copy, exports) || obsolete.namesPrincipal(copy.name(), principal)));
            principals.forEach(principal -> denials.add(new AclBinding(
                    new ResourcePattern(ResourceType.TOPIC, copy.name(), PatternType.LITERAL),
                    new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.DENY))));
        }
        return denials;
    }

    /** The first restriction time after an upgrade, or after the start of an authorizer, shows no loss of a grant. */
    private static boolean isNewlyRestricted(RemoteTopic copy, SiteExports exports) {
        OriginTopic stored = copy.origin();
        OriginTopic current = exports.topics().get(stored.name());
        return current != null
                && current.topicId().equals(stored.topicId())
                && current.getRestrictionTimeMs() > stored.getRestrictionTimeMs()
                && !Restriction.fromConfigs(stored.configs()).aclDigest().isEmpty();
    }
}
