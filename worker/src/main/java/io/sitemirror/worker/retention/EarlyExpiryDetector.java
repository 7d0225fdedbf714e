package io.sitemirror.worker.retention;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Reports an incident if the brokers have expired records of a copy that its origin retains. */
final class EarlyExpiryDetector {
    /** The origin reads this many offsets before a copy's first record, and usually has none of them. */
    private static final long CHECKED_OFFSET_COUNT = 200;

    private final Map<CopyId, Long> checkedStartOffsets = new HashMap<>();
    private final RetentionContext context;

    EarlyExpiryDetector(RetentionContext context) {
        this.context = context;
    }

    /** Forgets the copies other than {@code topicIds}. */
    void startRound(Set<Uuid> topicIds) {
        checkedStartOffsets.keySet().removeIf(copy -> !topicIds.contains(copy.topicId()));
    }

    /**
     * Checks those of {@code partitions}, which have one origin site, whose log start has moved.
     *
     * @param lacksDeleteAcl such a copy may have had a limit under the previous leader
     */
    void checkPartitions(List<CopyPartition> partitions, Predicate<RemoteTopic> lacksDeleteAcl) {
        List<CopyPartition> expiring = selectExpiringPartitions(partitions, lacksDeleteAcl);
        Map<TopicPartition, Long> startOffsets = context.admin()
                .findOffsets(
                        expiring.stream()
                                .collect(Collectors.toMap(
                                        CopyPartition::getTopicPartition, unused -> OffsetSpec.earliest())),
                        (partition, failure) -> {});
        Map<CopyPartition, Long> movedStarts = new HashMap<>();
        for (CopyPartition partition : expiring) {
            long startOffset = startOffsets.getOrDefault(partition.getTopicPartition(), 0L);
            if (startOffset > checkedStartOffsets.getOrDefault(partition.getId(), 0L)) {
                movedStarts.put(partition, startOffset);
            }
        }
        Map<CopyPartition, RangeReader.OffsetRange> deletedRanges = findDeletedOriginRanges(movedStarts);
        if (!deletedRanges.isEmpty()) {
            reportRetainedRanges(deletedRanges);
        }
        movedStarts.forEach((partition, startOffset) -> checkedStartOffsets.put(partition.getId(), startOffset));
    }

    private List<CopyPartition> selectExpiringPartitions(
            List<CopyPartition> partitions, Predicate<RemoteTopic> lacksDeleteAcl) {
        List<CopyPartition> candidates = partitions.stream()
                .filter(partition -> partition.copy().exported() && !hasExpiryOverride(partition.copy()))
                .toList();
        Map<String, Map<String, String>> configs = context.admin()
                .describeConfigs(
                        candidates.stream()
                                .map(partition -> partition.copy().name())
                                .collect(Collectors.toSet()),
                        (name, failure) -> {});
        return candidates.stream()
                .filter(partition -> lacksDeleteAcl.test(partition.copy())
                        || (configs.containsKey(partition.copy().name())
                                && CopyRetention.hasExpiryLimit(
                                        configs.get(partition.copy().name()))))
                .toList();
    }

    private boolean hasExpiryOverride(RemoteTopic copy) {
        Map<String, String> overrides = context.config()
                .get()
                .topics()
                .getOverrides(context.site(), copy.origin().name());
        return CopyRetention.EXPIRY_NAMES.stream().anyMatch(overrides::containsKey);
    }

    /** Returns the last origin offsets of the current history that each partition has copied and no longer holds. */
    private Map<CopyPartition, RangeReader.OffsetRange> findDeletedOriginRanges(Map<CopyPartition, Long> startOffsets) {
        Map<TopicPartition, RangeReader.OffsetRange> copyRanges = new HashMap<>();
        Map<TopicPartition, OffsetMap> maps = new HashMap<>();
        Map<TopicPartition, Long> firstHeldOffsets = new HashMap<>();
        startOffsets.forEach((partition, startOffset) -> {
            OffsetMap map = context.offsetMaps().apply(partition.getId());
            if (!map.segments().isEmpty()
                    && getLastSegment(map).copyOffset() < startOffset
                    && getLastSegment(map)
                            .start()
                            .topicId()
                            .equals(partition.copy().origin().topicId())) {
                maps.put(partition.getTopicPartition(), map);
                firstHeldOffsets.put(
                        partition.getTopicPartition(),
                        map.progress().originEnd().offset());
                copyRanges.put(
                        partition.getTopicPartition(),
                        new RangeReader.OffsetRange(startOffset, map.getRecordsEndOffset()));
            }
        });
        if (maps.isEmpty()) {
            return Map.of();
        }
        try (RangeReader reader = new BrokerRangeReader(context.clients(), IsolationLevel.READ_UNCOMMITTED)) {
            reader.readRanges(copyRanges, new RangeReader.RecordHandler() {
                @Override
                public boolean acceptsBatch(TopicPartition partition, LogBatch batch) {
                    return BoundarySearch.isCopiedBatch(Objects.requireNonNull(maps.get(partition)), batch);
                }

                @Override
                public boolean handleRecord(TopicPartition partition, LogRecord record) {
                    firstHeldOffsets.put(
                            partition,
                            OriginHeader.find(record.headers())
                                    .map(OriginHeader::offset)
                                    .orElse(0L));
                    return false;
                }
            });
        }
        Map<CopyPartition, RangeReader.OffsetRange> ranges = new HashMap<>();
        for (CopyPartition partition : startOffsets.keySet()) {
            OffsetMap map = maps.get(partition.getTopicPartition());
            long endOffset = firstHeldOffsets.getOrDefault(partition.getTopicPartition(), 0L);
            if (map != null && endOffset > getLastSegment(map).start().offset()) {
                long firstOffset = Math.max(getLastSegment(map).start().offset(), endOffset - CHECKED_OFFSET_COUNT);
                ranges.put(partition, new RangeReader.OffsetRange(firstOffset, endOffset));
            }
        }
        return ranges;
    }

    /** A range without records has the digest 0, so the origin lists the records that it has. */
    private void reportRetainedRanges(Map<CopyPartition, RangeReader.OffsetRange> ranges) {
        List<CopyPartition> partitions = List.copyOf(ranges.keySet());
        DigestRequest.Builder request = CopyPartition.createRequest(partitions);
        for (int index = 0; index < partitions.size(); index++) {
            RangeReader.OffsetRange range = Objects.requireNonNull(ranges.get(partitions.get(index)));
            request.getRangesBuilder(index).setFirstOffset(range.firstOffset()).setEndOffset(range.endOffset());
        }
        List<DigestResult> results = context.sites()
                .sendRequest(request.getOriginSite(), request.build())
                .getResultsList();
        for (int index = 0; index < partitions.size(); index++) {
            CopyPartition partition = partitions.get(index);
            DigestResult result = results.get(index);
            if (result.getRecordsCount() > 0
                    && result.getTopicId()
                            .equals(partition.copy().origin().topicId().toString())) {
                context.problems()
                        .reportIncident(
                                "copy_expired_early",
                                partition.getTopicPartition().toString(),
                                "The brokers of site %s have deleted the copy's records below origin offset %d, which site %s retains from offset %d."
                                        .formatted(
                                                context.site(),
                                                request.getRanges(index).getEndOffset(),
                                                request.getOriginSite(),
                                                result.getLogStartOffset()),
                                "Resolve copy_deletion_denied or copy_retention_enforced. To copy the records again, stop the copy's consumers and delete it.");
            }
        }
    }

    private static Segment getLastSegment(OffsetMap map) {
        return map.segments().get(map.segments().size() - 1);
    }
}
