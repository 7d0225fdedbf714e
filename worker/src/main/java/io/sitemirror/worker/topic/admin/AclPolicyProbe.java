package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.TopicAccess;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Finds the value of {@code allow.everyone.if.no.acl.found} by describing a topic name that no ACL matches. A superuser
 * may do that under either value, and is recognized by also passing {@link #DENIAL}.
 */
public final class AclPolicyProbe {
    /** Concerns a name that no topic has. */
    public static final AclBinding DENIAL = new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, TopicNames.INTERNAL_PREFIX + "acl-probe", PatternType.LITERAL),
            new AccessControlEntry(TopicAccess.ANY_PRINCIPAL, "*", AclOperation.DESCRIBE, AclPermissionType.DENY));

    private static final int PROPAGATION_POLL_COUNT = 20;
    private static final Duration PROPAGATION_POLL_INTERVAL = Duration.ofMillis(100);

    private AclPolicyProbe() {}

    /**
     * Returns the policy of a cluster that has an authorizer and {@code acls}.
     *
     * @param allowsEveryone the operator's declaration, which counts only where no test contradicts it
     * @param createsDenial whether to create {@link #DENIAL} if it is needed. A principal that cannot is no superuser.
     */
    public static AclPolicy findPolicy(
            Admin admin,
            BrokerSettings settings,
            Set<AclBinding> acls,
            @Nullable Boolean allowsEveryone,
            boolean createsDenial) {
        if (!settings.mayAllowEveryone() || !isUnmatchedNameDescribable(admin, acls)) {
            return AclPolicy.DENY_BY_DEFAULT;
        }
        if (allowsEveryone != null && allowsEveryone) {
            return AclPolicy.ALLOW_BY_DEFAULT;
        }
        boolean superuser = acls.contains(DENIAL)
                ? isDescribable(admin, DENIAL.pattern().name())
                : createsDenial && passesNewDenial(admin);
        if (!superuser) {
            return AclPolicy.ALLOW_BY_DEFAULT;
        }
        return allowsEveryone == null ? AclPolicy.UNDISCLOSED : AclPolicy.DENY_BY_DEFAULT;
    }

    private static boolean isUnmatchedNameDescribable(Admin admin, Set<AclBinding> acls) {
        TopicAccess access = new TopicAccess(AclPolicy.DENY_BY_DEFAULT, acls);
        return Stream.of("", "-", "0", "Z")
                .map(prefix -> prefix + "sitemirror-acl-probe")
                .filter(name -> !access.hasAcls(name))
                .limit(1)
                .allMatch(name -> isDescribable(admin, name));
    }

    /** The controller confirms an ACL before the brokers apply it. */
    private static boolean passesNewDenial(Admin admin) {
        TopicAdmin.getResult(admin.createAcls(List.of(DENIAL)).all());
        for (int pollIndex = 0; pollIndex < PROPAGATION_POLL_COUNT; pollIndex++) {
            if (!isDescribable(admin, DENIAL.pattern().name())) {
                return false;
            }
            LockSupport.parkNanos(PROPAGATION_POLL_INTERVAL.toNanos());
        }
        return true;
    }

    private static boolean isDescribable(Admin admin, String topic) {
        try {
            TopicAdmin.getResult(TopicAdmin.describeTopic(admin, topic));
            return true;
        } catch (UnknownTopicOrPartitionException e) {
            return true;
        } catch (AuthorizationException e) {
            return false;
        }
    }
}
