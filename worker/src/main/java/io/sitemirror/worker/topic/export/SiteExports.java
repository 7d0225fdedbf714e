package io.sitemirror.worker.topic.export;

import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.acl.AclBinding;

/**
 * What one site offers the others.
 *
 * @param topics by name at the origin
 * @param acls the site's own read ACLs, with its own topic names; with {@link AclPolicy#ALLOW_BY_DEFAULT}, all those of topics
 * @param aclsListed false if the site does not export ACLs or has not read them, so that none may be revoked
 * @param aclsUnfiltered false if the list omits the ACLs of topics and groups that are not mirrored, as that of an
 *     earlier release does, so that no denial may be revoked
 * @param recordSizes by name of a topic with a size limit, each partition's stored bytes per offset, or 0 if unknown
 * @param catalogId the ID of the site's catalog topic, which a rebuild changes; empty for an earlier release
 * @param aclsUnreadable whether the site should export ACLs and may have some, but could not read them
 * @param unpurgedTopics the repartition topics whose old records nobody deletes
 * @param denialVersions random IDs of the recent states of the denials, ending with that of {@code acls}; empty if unknown
 * @param unexportedTopics without configs, the listed topics that {@code topics} lacks or has with another ID or fewer partitions
 * @param aclPolicy how the site treats a topic that none of {@code acls} matches
 */
public record SiteExports(
        Map<String, OriginTopic> topics,
        Set<AclBinding> acls,
        boolean aclsListed,
        boolean aclsUnfiltered,
        Map<String, List<Long>> recordSizes,
        String catalogId,
        boolean aclsUnreadable,
        Set<String> unpurgedTopics,
        List<Long> denialVersions,
        List<OriginTopic> unexportedTopics,
        AclPolicy aclPolicy) {
    public static final SiteExports EMPTY = new SiteExports(Map.of(), Set.of(), false);

    public SiteExports(Map<String, OriginTopic> topics, Set<AclBinding> acls, boolean aclsListed) {
        this(topics, acls, aclsListed, aclsListed, Map.of());
    }

    public SiteExports(
            Map<String, OriginTopic> topics,
            Set<AclBinding> acls,
            boolean aclsListed,
            boolean aclsUnfiltered,
            Map<String, List<Long>> recordSizes) {
        this(
                topics,
                acls,
                aclsListed,
                aclsUnfiltered,
                recordSizes,
                "",
                false,
                Set.of(),
                List.of(),
                List.of(),
                AclPolicy.UNKNOWN);
    }

    /** Returns a list that has no ACLs. */
    static SiteExports createTopicList(
            Map<String, OriginTopic> topics, List<OriginTopic> unexportedTopics, AclPolicy aclPolicy) {
        return new SiteExports(
                topics, Set.of(), false, false, Map.of(), "", false, Set.of(), List.of(), unexportedTopics, aclPolicy);
    }

    /** Returns all topics that a target should have, including the {@link #unexportedTopics}. */
    public Collection<OriginTopic> getExpectedTopics() {
        if (unexportedTopics.isEmpty()) {
            return topics.values();
        }
        Map<String, OriginTopic> expected = new HashMap<>(topics);
        unexportedTopics.forEach(topic -> expected.put(topic.name(), topic));
        return expected.values();
    }

    public List<Long> getRecordSizes(String name) {
        return recordSizes.getOrDefault(name, List.of());
    }
}
