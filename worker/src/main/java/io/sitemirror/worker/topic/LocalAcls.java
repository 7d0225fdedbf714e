package io.sitemirror.worker.topic;

import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;
import org.jspecify.annotations.Nullable;

/**
 * The local cluster's ACLs as of the leader's last cycle.
 *
 * @param workerPrincipal null if it is unknown or anonymous
 */
public record LocalAcls(
        AclPolicy policy, Set<AclBinding> acls, @Nullable String workerPrincipal) {}
