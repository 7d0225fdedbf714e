package io.sitemirror.worker.topic;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.AclRule;
import io.sitemirror.worker.proto.CatalogRecord;
import io.sitemirror.worker.proto.TopicState;
import io.sitemirror.worker.topic.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.CatalogEntry.ClusterBinding;
import io.sitemirror.worker.topic.CatalogEntry.Copy;
import io.sitemirror.worker.topic.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.CatalogEntry.ListingComplete;
import io.sitemirror.worker.topic.CatalogEntry.Local;
import io.sitemirror.worker.topic.CatalogEntry.Site;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Converts topics, ACLs and catalog entries to and from their Protobuf messages. */
final class TopicCodec {
    private static final int MAX_PARTITION_COUNT = 200_000;
    private static final int MAX_SHARD_COUNT = 65_536;

    private TopicCodec() {}

    static TopicState encodeTopic(OriginTopic topic) {
        return encodeTopic(topic.name(), topic.topicId(), topic.partitionCount());
    }

    private static TopicState encodeTopic(String name, Uuid topicId, int partitionCount) {
        return TopicState.newBuilder()
                .setName(name)
                .setTopicId(TopicIds.toProto(topicId))
                .setPartitionCount(partitionCount)
                .build();
    }

    static OriginTopic decodeTopic(String site, TopicState topic, Map<String, String> configs) throws IOException {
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

    static AclRule encodeAcl(AclBinding binding) {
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

    static AclBinding decodeAcl(AclRule rule) throws IOException {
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

    static byte[] encodeEntry(CatalogEntry entry) {
        CatalogRecord.Builder message = CatalogRecord.newBuilder();
        if (entry instanceof Site site) {
            message.getSiteBuilder()
                    .setNonce(site.nonce())
                    .setAlias(site.alias())
                    .setShardCount(site.shardCount());
        } else if (entry instanceof ClusterBinding binding) {
            message.getClusterBindingBuilder().setAlias(binding.alias()).setClusterId(binding.clusterId());
        } else if (entry instanceof Local local) {
            message.getLocalBuilder()
                    .setTopic(encodeTopic(local.name(), local.topicId(), local.partitionCount()))
                    .putAllConfigs(local.configs());
        } else if (entry instanceof Copy copy) {
            RemoteTopic topic = copy.topic();
            message.getCopyBuilder()
                    .setOriginSite(topic.origin().site())
                    .setOrigin(encodeTopic(topic.origin()))
                    .putAllOriginConfigs(topic.origin().configs())
                    .setTopicId(TopicIds.toProto(topic.topicId()))
                    .setPartitionCount(topic.partitionCount())
                    .setMaxMessageBytes(topic.maxMessageBytes())
                    .setExported(topic.exported());
        } else if (entry instanceof Adoption adoption) {
            message.setAdoption(encodeAdoption(adoption));
        } else if (entry instanceof ImportedAcl acl) {
            message.getImportedAclBuilder().setOriginSite(acl.originSite()).setRule(encodeAcl(acl.binding()));
        } else {
            message.setListingComplete(true);
        }
        return message.build().toByteArray();
    }

    static CatalogEntry decodeEntry(byte[] value) throws IOException {
        CatalogRecord message = CatalogRecord.parseFrom(value);
        return switch (message.getEntryCase()) {
            case SITE ->
                new Site(
                        message.getSite().getNonce(),
                        message.getSite().getAlias(),
                        requireCount("shard_count", message.getSite().getShardCount(), MAX_SHARD_COUNT));
            case CLUSTER_BINDING ->
                new ClusterBinding(
                        message.getClusterBinding().getAlias(),
                        message.getClusterBinding().getClusterId());
            case LISTING_COMPLETE -> new ListingComplete();
            case LOCAL -> {
                OriginTopic topic = decodeTopic(
                        "",
                        message.getLocal().getTopic(),
                        CopyConfigs.selectExported(message.getLocal().getConfigsMap()));
                yield new Local(topic.name(), topic.topicId(), topic.partitionCount(), topic.configs());
            }
            case COPY -> {
                CatalogRecord.Copy copy = message.getCopy();
                yield Copy.create(
                        decodeTopic(
                                copy.getOriginSite(),
                                copy.getOrigin(),
                                CopyConfigs.selectExported(copy.getOriginConfigsMap())),
                        TopicIds.fromProto(copy.getTopicId()),
                        copy.getPartitionCount(),
                        copy.getMaxMessageBytes(),
                        copy.getExported());
            }
            case ADOPTION -> decodeAdoption(message.getAdoption());
            case IMPORTED_ACL ->
                new ImportedAcl(
                        message.getImportedAcl().getOriginSite(),
                        decodeAcl(message.getImportedAcl().getRule()));
            case ENTRY_NOT_SET -> throw new IOException("Unknown type of catalog entry");
        };
    }

    private static CatalogRecord.Adoption encodeAdoption(Adoption adoption) {
        CatalogRecord.Adoption.Builder message = CatalogRecord.Adoption.newBuilder()
                .setName(adoption.name())
                .setTopicId(TopicIds.toProto(adoption.topicId()));
        adoption.prefixes()
                .forEach((index, prefix) -> message.setOriginTopicId(
                                TopicIds.toProto(prefix.originEnd().topicId()))
                        .addPrefixesBuilder()
                        .setPartition(index)
                        .setCopyEndOffset(prefix.copyEndOffset())
                        .setOriginEndOffset(prefix.originEnd().offset()));
        return message.build();
    }

    private static Adoption decodeAdoption(CatalogRecord.Adoption message) {
        Uuid originTopicId = TopicIds.fromProto(message.getOriginTopicId());
        Map<Integer, AdoptedPrefix> prefixes = new HashMap<>();
        for (CatalogRecord.Adoption.Prefix prefix : message.getPrefixesList()) {
            OriginPosition originEnd =
                    new OriginPosition(originTopicId, OriginPosition.UNKNOWN_EPOCH, prefix.getOriginEndOffset());
            prefixes.put(prefix.getPartition(), new AdoptedPrefix(prefix.getCopyEndOffset(), originEnd));
        }
        return new Adoption(message.getName(), TopicIds.fromProto(message.getTopicId()), Map.copyOf(prefixes));
    }

    private static int requireCount(String field, int count, int maxCount) throws IOException {
        if (count < 1 || count > maxCount) {
            throw new IOException(field + " is " + count + ", expected 1 to " + maxCount);
        }
        return count;
    }
}
