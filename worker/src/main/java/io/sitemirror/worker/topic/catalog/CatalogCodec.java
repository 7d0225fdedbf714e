package io.sitemirror.worker.topic.catalog;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.AclRule;
import io.sitemirror.worker.proto.CatalogRecord;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCodec;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Adoption;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ClusterBinding;
import io.sitemirror.worker.topic.catalog.CatalogEntry.CompactionSuspension;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ImportedAcl;
import io.sitemirror.worker.topic.catalog.CatalogEntry.KeptLimits;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ListingComplete;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogEntry.RequiredBatchSize;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.PatternSyntaxException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;

/** Converts catalog entries to and from the values of the catalog topic. */
final class CatalogCodec {
    private static final int MAX_SHARD_COUNT = 65_536;

    private CatalogCodec() {}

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
                    .setTopic(TopicCodec.encodeTopic(local.name(), local.topicId(), local.partitionCount()))
                    .putAllConfigs(local.configs());
        } else if (entry instanceof Copy copy) {
            RemoteTopic topic = copy.topic();
            message.getCopyBuilder()
                    .setOriginSite(topic.origin().site())
                    .setOrigin(TopicCodec.encodeTopic(topic.origin()))
                    .putAllOriginConfigs(topic.origin().configs())
                    .setTopicId(TopicIds.toProto(topic.topicId()))
                    .setPartitionCount(topic.partitionCount())
                    .setMaxMessageBytes(topic.maxMessageBytes())
                    .setExported(topic.exported())
                    .setAclsMissing(topic.aclsMissing())
                    .setNewTopic(topic.history().newTopic())
                    .setAddedPartitionCount(topic.history().addedPartitionCount())
                    .setCreatedMs(topic.history().createdMs())
                    .setReplacedMs(topic.history().replacedMs())
                    .setCompactionEndedMs(topic.history().compactionEndedMs())
                    .setCompactionPaused(topic.history().compactionPaused())
                    .setLateStart(topic.history().lateStart());
        } else if (entry instanceof Adoption adoption) {
            message.setAdoption(encodeAdoption(adoption));
        } else if (entry instanceof ImportedAcl acl) {
            message.getImportedAclBuilder()
                    .setOriginSite(acl.originSite())
                    .addAllOtherSites(acl.otherSites())
                    .putAllCatalogIds(acl.catalogIds())
                    .setProtectsFormerRecords(acl.protectsFormerRecords())
                    .setRule(TopicCodec.encodeAcl(acl.binding()));
        } else if (entry instanceof RequiredBatchSize size) {
            message.getRequiredBatchSizeBuilder().setName(size.name()).setSizeInBytes(size.sizeInBytes());
        } else if (entry instanceof CompactionSuspension suspension) {
            message.getCompactionSuspensionBuilder().setName(suspension.name()).setNonce(suspension.nonce());
        } else if (entry instanceof CatalogEntry.RetentionMargin margin) {
            message.setRetentionMargin(margin.name());
        } else if (entry instanceof CatalogEntry.ListedSite listed) {
            message.setListedSite(listed.alias());
        } else if (entry instanceof CatalogEntry.TopicFilter filter) {
            message.getTopicFilterBuilder()
                    .setHash(filter.hash())
                    .setChangedMs(filter.changedMs())
                    .addAllSelections(filter.selections().stream()
                            .map(TopicSelection::toProto)
                            .toList());
        } else if (entry instanceof CatalogEntry.RefillRelease release) {
            message.getRefillReleaseBuilder().setName(release.name()).setTopicId(TopicIds.toProto(release.topicId()));
        } else if (entry instanceof CatalogEntry.DenialVersions denials) {
            message.getDenialVersionsBuilder().setDigest(denials.digest()).addAllVersions(denials.versions());
        } else if (entry instanceof CatalogEntry.DeliveredOffsets delivered) {
            message.getDeliveredOffsetsBuilder()
                    .setTarget(delivered.target())
                    .setTopicId(TopicIds.toProto(delivered.topicId()))
                    .putAllEndOffsets(delivered.endOffsets())
                    .setTimeMs(delivered.timeMs());
        } else if (entry instanceof CatalogEntry.FormerAcls former) {
            message.getFormerAclsBuilder()
                    .setOriginSite(former.originSite())
                    .setName(former.name())
                    .setOriginTopicId(TopicIds.toProto(former.originTopicId()))
                    .addAllDenials(
                            former.denials().stream().map(TopicCodec::encodeAcl).toList());
        } else if (entry instanceof CatalogEntry.WithheldReaders readers) {
            encodeReaders(
                    message.getWithheldReadersBuilder(), readers.name(), readers.originTopicId(), readers.principals());
        } else if (entry instanceof CatalogEntry.FormerReaders readers) {
            encodeReaders(
                    message.getFormerReadersBuilder(), readers.name(), readers.originTopicId(), readers.principals());
        } else if (entry instanceof KeptLimits kept) {
            message.getKeptLimitsBuilder()
                    .setName(kept.name())
                    .setTopicId(TopicIds.toProto(kept.topicId()))
                    .putAllLimits(kept.limits())
                    .putAllFormerLimits(kept.formerLimits())
                    .setSeparatesLimits(!kept.formerLimits().equals(kept.limits()));
        } else {
            message.setListingComplete(true);
        }
        return message.build().toByteArray();
    }

    private static void encodeReaders(
            CatalogRecord.TopicReaders.Builder message, String name, Uuid originTopicId, Set<String> principals) {
        message.setName(name).setOriginTopicId(TopicIds.toProto(originTopicId)).addAllPrincipals(principals);
    }

    static CatalogEntry decodeEntry(byte[] value) throws IOException {
        CatalogRecord message = CatalogRecord.parseFrom(value);
        return switch (message.getEntryCase()) {
            case SITE ->
                new Site(
                        message.getSite().getNonce(),
                        message.getSite().getAlias(),
                        TopicCodec.requireCount("shard_count", message.getSite().getShardCount(), MAX_SHARD_COUNT));
            case CLUSTER_BINDING ->
                new ClusterBinding(
                        message.getClusterBinding().getAlias(),
                        message.getClusterBinding().getClusterId());
            case LISTING_COMPLETE -> new ListingComplete();
            case LOCAL -> {
                OriginTopic topic = TopicCodec.decodeTopic(
                        "",
                        message.getLocal().getTopic(),
                        CopyConfigs.selectExported(message.getLocal().getConfigsMap()));
                yield new Local(topic.name(), topic.topicId(), topic.partitionCount(), topic.configs());
            }
            case COPY -> {
                CatalogRecord.Copy copy = message.getCopy();
                Copy entry = Copy.create(
                        TopicCodec.decodeTopic(
                                copy.getOriginSite(),
                                copy.getOrigin(),
                                CopyConfigs.selectExported(copy.getOriginConfigsMap())),
                        TopicIds.fromProto(copy.getTopicId()),
                        copy.getPartitionCount(),
                        copy.getMaxMessageBytes(),
                        copy.getExported());
                yield new Copy(entry.topic()
                        .withAclsMissing(copy.getAclsMissing())
                        .withHistory(new CopyHistory(
                                copy.getNewTopic(),
                                copy.getAddedPartitionCount(),
                                copy.getCreatedMs(),
                                copy.getLateStart(),
                                copy.getReplacedMs(),
                                copy.getCompactionEndedMs(),
                                copy.getCompactionPaused())));
            }
            case ADOPTION -> decodeAdoption(message.getAdoption());
            case IMPORTED_ACL -> decodeImportedAcl(message.getImportedAcl());
            case REQUIRED_BATCH_SIZE ->
                new RequiredBatchSize(
                        message.getRequiredBatchSize().getName(),
                        message.getRequiredBatchSize().getSizeInBytes());
            case COMPACTION_SUSPENSION ->
                new CompactionSuspension(
                        message.getCompactionSuspension().getName(),
                        message.getCompactionSuspension().getNonce());
            case KEPT_LIMITS -> decodeKeptLimits(message.getKeptLimits());
            case RETENTION_MARGIN -> new CatalogEntry.RetentionMargin(message.getRetentionMargin());
            case LISTED_SITE -> new CatalogEntry.ListedSite(message.getListedSite());
            case TOPIC_FILTER -> decodeFilter(message.getTopicFilter());
            case DENIAL_VERSIONS ->
                new CatalogEntry.DenialVersions(
                        message.getDenialVersions().getDigest(),
                        List.copyOf(message.getDenialVersions().getVersionsList()));
            case DELIVERED_OFFSETS ->
                new CatalogEntry.DeliveredOffsets(
                        message.getDeliveredOffsets().getTarget(),
                        TopicIds.fromProto(message.getDeliveredOffsets().getTopicId()),
                        Map.copyOf(message.getDeliveredOffsets().getEndOffsetsMap()),
                        message.getDeliveredOffsets().getTimeMs());
            case REFILL_RELEASE ->
                new CatalogEntry.RefillRelease(
                        message.getRefillRelease().getName(),
                        TopicIds.fromProto(message.getRefillRelease().getTopicId()));
            case FORMER_ACLS -> decodeFormerAcls(message.getFormerAcls());
            case WITHHELD_READERS ->
                new CatalogEntry.WithheldReaders(
                        message.getWithheldReaders().getName(),
                        TopicIds.fromProto(message.getWithheldReaders().getOriginTopicId()),
                        Set.copyOf(message.getWithheldReaders().getPrincipalsList()));
            case FORMER_READERS ->
                new CatalogEntry.FormerReaders(
                        message.getFormerReaders().getName(),
                        TopicIds.fromProto(message.getFormerReaders().getOriginTopicId()),
                        Set.copyOf(message.getFormerReaders().getPrincipalsList()));
            case ENTRY_NOT_SET -> throw new IOException("Unknown type of catalog entry");
        };
    }

    private static CatalogEntry decodeImportedAcl(CatalogRecord.ImportedAcl message) throws IOException {
        return new ImportedAcl(
                message.getOriginSite(),
                TopicCodec.decodeAcl(message.getRule()),
                Set.copyOf(message.getOtherSitesList()),
                Map.copyOf(message.getCatalogIdsMap()),
                message.getProtectsFormerRecords());
    }

    private static CatalogEntry decodeKeptLimits(CatalogRecord.KeptLimits message) {
        return new KeptLimits(
                message.getName(),
                TopicIds.fromProto(message.getTopicId()),
                Map.copyOf(message.getLimitsMap()),
                Map.copyOf(message.getSeparatesLimits() ? message.getFormerLimitsMap() : message.getLimitsMap()));
    }

    private static CatalogEntry decodeFormerAcls(CatalogRecord.FormerAcls message) throws IOException {
        Set<AclBinding> denials = new HashSet<>();
        for (AclRule rule : message.getDenialsList()) {
            denials.add(TopicCodec.decodeAcl(rule));
        }
        return new CatalogEntry.FormerAcls(
                message.getOriginSite(),
                message.getName(),
                TopicIds.fromProto(message.getOriginTopicId()),
                Set.copyOf(denials));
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
                        .setOriginEndOffset(prefix.originEnd().offset())
                        .setMaxTimestamp(prefix.maxTimestamp()));
        return message.build();
    }

    private static Adoption decodeAdoption(CatalogRecord.Adoption message) {
        Uuid originTopicId = TopicIds.fromProto(message.getOriginTopicId());
        Map<Integer, AdoptedPrefix> prefixes = new HashMap<>();
        for (CatalogRecord.Adoption.Prefix prefix : message.getPrefixesList()) {
            OriginPosition originEnd =
                    new OriginPosition(originTopicId, OriginPosition.UNKNOWN_EPOCH, prefix.getOriginEndOffset());
            prefixes.put(
                    prefix.getPartition(),
                    new AdoptedPrefix(
                            prefix.getCopyEndOffset(),
                            originEnd,
                            prefix.hasMaxTimestamp() ? prefix.getMaxTimestamp() : -1));
        }
        return new Adoption(message.getName(), TopicIds.fromProto(message.getTopicId()), Map.copyOf(prefixes));
    }

    private static CatalogEntry decodeFilter(CatalogRecord.TopicFilter message) throws IOException {
        List<TopicSelection> selections = new ArrayList<>();
        try {
            for (CatalogRecord.TopicSelection selection : message.getSelectionsList()) {
                selections.add(TopicSelection.fromProto(selection));
            }
        } catch (PatternSyntaxException e) {
            // Release 0.3.0 stored patterns that are now refused. The recent settings then count as unknown.
            selections.clear();
        }
        return new CatalogEntry.TopicFilter(message.getHash(), message.getChangedMs(), List.copyOf(selections));
    }
}
