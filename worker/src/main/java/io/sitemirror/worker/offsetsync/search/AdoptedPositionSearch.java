package io.sitemirror.worker.offsetsync.search;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Locates positions among adopted records. The origin describes a position's next record, and the first adopted record with that
 * timestamp and checksum is at or before each of its duplicates. A commit in the copy is located at the origin in the same way.
 */
public final class AdoptedPositionSearch {
    private static final int MAX_POSITION_COUNT = 128;

    /** Least recently used first. The offset is 0 if the record was not found. */
    private final Map<OriginPosition, Long> copyOffsets = new LinkedHashMap<>(0, 0.75f, true);

    /** Likewise, by committed offset. */
    private final Map<Long, Long> originOffsets = new LinkedHashMap<>(0, 0.75f, true);

    private final Map<Long, AdoptedRecord> commitQueries = new LinkedHashMap<>();
    private final Set<Long> readOffsets = new HashSet<>();
    private final Set<OriginPosition> unqueriedPositions = new LinkedHashSet<>();
    private final PartitionReader reader;
    private final AdoptedPrefix prefix;
    private final Runnable onResult;

    public AdoptedPositionSearch(PartitionReader reader, AdoptedPrefix prefix, Runnable onResult) {
        this.reader = reader;
        this.prefix = prefix;
        this.onResult = onResult;
    }

    /** Returns the offset of the furthest located position up to {@code position}, or 0, and queues a query if that is another. */
    public long findOffset(OriginPosition position) {
        if (!copyOffsets.containsKey(position) && position.offset() > 0) {
            unqueriedPositions.add(position);
            evictFirst(unqueriedPositions);
        }
        return copyOffsets.entrySet().stream()
                .filter(entry -> entry.getKey().offset() <= position.offset()
                        && entry.getKey().leaderEpoch() <= position.leaderEpoch())
                .max(Map.Entry.comparingByValue())
                .map(entry -> copyOffsets.get(entry.getKey()))
                .orElse(0L);
    }

    /** Returns the origin offset of the furthest located commit up to {@code copyOffset}, or 0. */
    public long findOriginOffset(long copyOffset) {
        return originOffsets.entrySet().stream()
                .filter(entry -> entry.getKey() <= copyOffset)
                .max(Map.Entry.comparingByValue())
                .map(entry -> originOffsets.get(entry.getKey()))
                .orElse(0L);
    }

    /** Like {@link #findOriginOffset}, but also considers the located positions of other sites. */
    public long findPassedEnd(long copyOffset) {
        return copyOffsets.entrySet().stream()
                .filter(entry -> entry.getValue() > 0 && entry.getValue() <= copyOffset)
                .mapToLong(entry -> entry.getKey().offset())
                .reduce(findOriginOffset(copyOffset), Math::max);
    }

    /** Returns the lowest origin offset of a located commit from {@code copyOffset} on, or else the end of the prefix. */
    public long findMaxOriginOffset(long copyOffset) {
        return originOffsets.entrySet().stream()
                .filter(entry -> entry.getKey() >= copyOffset && entry.getValue() > 0)
                .mapToLong(Map.Entry::getValue)
                .reduce(prefix.originEnd().offset(), Math::min);
    }

    /** Reads the record at {@code copyOffset}, and runs {@code onQueued} once the query for its origin offset is queued. */
    public void locateCommit(long copyOffset, Runnable onQueued) {
        if (originOffsets.containsKey(copyOffset)
                || commitQueries.containsKey(copyOffset)
                || readOffsets.size() >= MAX_POSITION_COUNT
                || !readOffsets.add(copyOffset)) {
            return;
        }
        reader.<AdoptedRecord>startSearch(
                (search, onRecord) -> search.describeRecord(
                        createQuery(prefix.getOriginStart())
                                .setOffset(copyOffset)
                                .build(),
                        onRecord),
                record -> {
                    readOffsets.remove(copyOffset);
                    commitQueries.put(
                            copyOffset,
                            record.toBuilder()
                                    .clearOffset()
                                    .setCopyOffset(copyOffset)
                                    .build());
                    evictFirst(commitQueries.keySet());
                    onQueued.run();
                });
    }

    /** The reader's operations must have been cancelled. */
    public void discardLookups() {
        readOffsets.clear();
    }

    /** Returns the unanswered queries for the origin, without their topic name and partition. */
    public Stream<AdoptedRecord.Builder> streamQueries() {
        return Stream.concat(
                commitQueries.values().stream().map(AdoptedRecord::toBuilder),
                unqueriedPositions.stream().map(AdoptedPositionSearch::createQuery));
    }

    public boolean hasQueries() {
        return !unqueriedPositions.isEmpty() || !commitQueries.isEmpty();
    }

    public void applyAnswer(AdoptedRecord answer) {
        OriginPosition position = new OriginPosition(
                TopicIds.fromProto(answer.getTopicId()), answer.getLeaderEpoch(), answer.getOffset());
        if (!answer.hasCopyOffset() && unqueriedPositions.remove(position)) {
            reader.<Long>startSearch(
                    (search, onOffset) -> search.findOffset(answer, prefix.copyEndOffset(), onOffset),
                    offset -> putOffset(copyOffsets, position, offset));
        } else if (answer.hasCopyOffset() && commitQueries.remove(answer.getCopyOffset()) != null) {
            // After a kill of MirrorMaker 2, the prefix has records beyond its origin end.
            putOffset(
                    originOffsets,
                    answer.getCopyOffset(),
                    Math.min(answer.getOffset(), prefix.originEnd().offset()));
        }
    }

    private static AdoptedRecord.Builder createQuery(OriginPosition position) {
        return AdoptedRecord.newBuilder()
                .setTopicId(TopicIds.toProto(position.topicId()))
                .setLeaderEpoch(position.leaderEpoch())
                .setOffset(position.offset());
    }

    private <K> void putOffset(Map<K, Long> offsets, K key, long offset) {
        offsets.put(key, offset);
        evictFirst(offsets.keySet());
        if (offset > 0) {
            onResult.run();
        }
    }

    private static <K> void evictFirst(Set<K> keys) {
        if (keys.size() > MAX_POSITION_COUNT) {
            keys.remove(keys.iterator().next());
        }
    }
}
