package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.admin.AclPolicyProbe;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** The local cluster's settings and the workers' own rights, which change rarely and cost a request to every broker. */
final class ClusterSettingsCache {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(30).toNanos();

    /** {@code alterable} means that the workers may create and delete ACLs. */
    record Authorization(Set<AclBinding> acls, @Nullable Boolean allowsEveryone, AclPolicy policy, boolean alterable) {}

    private final Admin admin;
    private final LongSupplier nanoClock;
    private @Nullable BrokerSettings settings;
    private @Nullable Authorization authorization;
    private long readNanos;

    ClusterSettingsCache(Admin admin, LongSupplier nanoClock) {
        this.admin = admin;
        this.nanoClock = nanoClock;
    }

    BrokerSettings getBrokerSettings() {
        if (settings == null || nanoClock.getAsLong() - readNanos >= MAX_AGE_NANOS) {
            settings = BrokerSettings.readSettings(admin);
            readNanos = nanoClock.getAsLong();
            authorization = null;
        }
        return settings;
    }

    /** {@code acls} are all current ACLs of the cluster, and {@code allowsEveryone} is the site's setting. */
    Authorization getAuthorization(Set<AclBinding> acls, @Nullable Boolean allowsEveryone) {
        BrokerSettings current = getBrokerSettings();
        if (authorization == null
                || !authorization.acls().equals(acls)
                || !Objects.equals(authorization.allowsEveryone(), allowsEveryone)) {
            Set<AclOperation> operations = TopicAdmin.getResult(
                    admin.describeCluster(new DescribeClusterOptions().includeAuthorizedOperations(true))
                            .authorizedOperations());
            boolean alterable = operations != null && operations.contains(AclOperation.ALTER);
            authorization = new Authorization(
                    acls,
                    allowsEveryone,
                    AclPolicyProbe.findPolicy(admin, current, acls, allowsEveryone, alterable),
                    alterable);
        }
        return authorization;
    }
}
