package io.sitemirror.worker.topic.export;

import io.sitemirror.worker.topic.OriginTopic;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;

/**
 * What one site offers the others.
 *
 * @param topics by name at the origin
 * @param acls the site's own read ACLs, with its own topic names
 * @param aclsListed false if the site does not export ACLs or has not read them, so that none may be revoked
 */
public record SiteExports(Map<String, OriginTopic> topics, Set<AclBinding> acls, boolean aclsListed) {
    public static final SiteExports EMPTY = new SiteExports(Map.of(), Set.of(), false);
}
