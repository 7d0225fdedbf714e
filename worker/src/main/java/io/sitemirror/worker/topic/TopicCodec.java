package io.sitemirror.worker.topic;

import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.AclRule;
import io.sitemirror.worker.proto.TopicState;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Converts topics and ACLs to and from the Protobuf messages that the catalog and the exports share. */
public final class TopicCodec {
    static final int MAX_PARTITION_COUNT = 200_000;

    private TopicCodec() {}

    public static TopicState encodeTopic(OriginTopic topic) {
        return encodeTopic(topic.name(), topic.topicId(), topic.partitionCount());
    }

    public static TopicState encodeTopic(String name, Uuid topicId, int partitionCount) {
        return TopicState.newBuilder()
                .setName(name)
                .setTopicId(TopicIds.toProto(topicId))
                .setPartitionCount(partitionCount)
                .build();
    }

    public static OriginTopic decodeTopic(String site, TopicState topic, Map<String, String> configs)
            throws IOException {
        if (!TopicNames.isLegal(topic.getName())) {
            throw new IOException(
                    "Illegal topic name of length " + topic.getName().length());
        }
        return new OriginTopic(
                site,
                topic.getName(),
                TopicIds.fromProto(topic.getTopicId()),
                requireCount("partition_count", topic.getPartitionCount(), MAX_PARTITION_COUNT),
                configs);
    }

    public static AclRule encodeAcl(AclBinding binding) {
        return AclRule.newBuilder()
                .setResourceType(binding.pattern().resourceType().code())
                .setPatternType(binding.pattern().patternType().code())
                .setResourceName(binding.pattern().name())
                .setOperation(binding.entry().operation().code())
                .setPermissionType(binding.entry().permissionType().code())
                .setPrincipal(binding.entry().principal())
                .setHost(binding.entry().host())
                .build();
    }

    public static AclBinding decodeAcl(AclRule rule) throws IOException {
        try {
            return new AclBinding(
                    new ResourcePattern(
                            ResourceType.fromCode((byte) rule.getResourceType()),
                            rule.getResourceName(),
                            PatternType.fromCode((byte) rule.getPatternType())),
                    new AccessControlEntry(
                            rule.getPrincipal(),
                            rule.getHost(),
                            AclOperation.fromCode((byte) rule.getOperation()),
                            AclPermissionType.fromCode((byte) rule.getPermissionType())));
        } catch (IllegalArgumentException e) {
            throw new IOException("Invalid ACL: " + e.getMessage(), e);
        }
    }

    public static int requireCount(String field, int count, int maxCount) throws IOException {
        if (count < 1 || count > maxCount) {
            throw new IOException(field + " is " + count + ", expected 1 to " + maxCount);
        }
        return count;
    }
}
