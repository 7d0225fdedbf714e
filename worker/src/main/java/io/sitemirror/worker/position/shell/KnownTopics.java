package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.proto.StoredTopics;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Detects the topics and partitions that are new to a shard. Their list is stored, so that a successor also detects
 * those that appeared while the shard had no owner.
 */
final class KnownTopics {
    /** Keeps the record below the message limit. With more topics, a successor detects no new ones. */
    private static final int MAX_STORED_TOPIC_COUNT = 50_000;

    /** When the shard learned of a new topic, and whether this owner saw it appear. */
    private record Creation(long timeMs, boolean observed) {}

    private final Map<String, Integer> previousPartitionCounts = new HashMap<>();

    private final Map<String, Creation> creations = new HashMap<>();

    private final Supplier<MirrorScope> currentScope;
    private final LongSupplier clock;
    private boolean storeDue = true;

    KnownTopics(Supplier<MirrorScope> currentScope, LongSupplier clock) {
        this.currentScope = currentScope;
        this.clock = clock;
    }

    /** Returns the former partition count of each topic that has appeared or grown since the last call. */
    Map<String, Integer> takePreviousPartitionCounts() {
        Map<String, Integer> counts = Map.copyOf(previousPartitionCounts);
        previousPartitionCounts.clear();
        return counts;
    }

    /** Returns whether the list has changed, and the seeds that the change causes have been made. */
    boolean isStoreDue() {
        return storeDue && !hasNewPartitions();
    }

    /** Returns the record to store, or null if there are too many topics. */
    @Nullable
    StoredTopics takeRecord() {
        storeDue = false;
        MirrorScope scope = currentScope.get();
        if (scope.topics().size() + scope.excludedTopics().size() > MAX_STORED_TOPIC_COUNT) {
            return null;
        }
        StoredTopics.Builder stored = StoredTopics.newBuilder();
        scope.topics()
                .forEach((name, topic) -> stored.addHashes(hashTopic(name, topic.localId()))
                        .addPartitionCounts(topic.partitionCount())
                        .addCreationTimesMs(Math.max(0, getCreationTimeMs(name))));
        scope.excludedTopics()
                .forEach(name -> stored.addHashes(hashTopic(name, Uuid.ZERO_UUID))
                        .addPartitionCounts(0)
                        .addCreationTimesMs(0));
        return stored.build();
    }

    /** Compares the scope with the list of the former owner. */
    void restoreRecord(StoredTopics stored) {
        Long2IntMap counts = new Long2IntOpenHashMap();
        for (int index = 0; index < stored.getHashesCount(); index++) {
            counts.put(stored.getHashes(index), stored.getPartitionCounts(index));
        }
        restoreCreations(stored);
        currentScope
                .get()
                .topics()
                .forEach((name, topic) -> recordTopic(
                        name,
                        topic,
                        counts.get(hashTopic(name, topic.localId())),
                        counts.containsKey(hashTopic(name, Uuid.ZERO_UUID)),
                        /* observed= */ creations.containsKey(name)));
    }

    private void restoreCreations(StoredTopics stored) {
        Long2LongMap timesMs = new Long2LongOpenHashMap();
        for (int index = 0; index < stored.getCreationTimesMsCount(); index++) {
            timesMs.put(stored.getHashes(index), stored.getCreationTimesMs(index));
        }
        currentScope.get().topics().forEach((name, topic) -> {
            long timeMs = timesMs.get(hashTopic(name, topic.localId()));
            if (timeMs > 0) {
                creations.putIfAbsent(name, new Creation(timeMs, /* observed= */ false));
            }
        });
    }

    /** Records that {@code newScope}, which differs in {@code changedTopics}, is about to replace the shard's scope. */
    void recordChange(MirrorScope newScope, Set<String> changedTopics) {
        MirrorScope scope = currentScope.get();
        storeDue |= !changedTopics.isEmpty() || !newScope.excludedTopics().equals(scope.excludedTopics());
        for (String name : changedTopics) {
            MirrorScope.Topic previous = scope.topics().get(name);
            MirrorScope.Topic topic = newScope.topics().get(name);
            if (topic == null) {
                creations.remove(name);
            } else {
                int previousCount =
                        previous != null && previous.localId().equals(topic.localId()) ? previous.partitionCount() : 0;
                recordTopic(name, topic, previousCount, scope.excludedTopics().contains(name), /* observed= */ true);
            }
        }
    }

    /** Returns when this owner saw {@code topic} appear, or -1 if it is older than that. */
    long getObservedCreationTimeMs(String topic) {
        Creation creation = creations.get(topic);
        return creation != null && creation.observed() ? creation.timeMs() : -1;
    }

    /** Returns when the shard learned of {@code topic}, or -1 if it was never new. */
    long getCreationTimeMs(String topic) {
        Creation creation = creations.get(topic);
        return creation == null ? -1 : creation.timeMs();
    }

    boolean hasNewPartitions() {
        return !previousPartitionCounts.isEmpty();
    }

    /** Returns the topics that appeared from {@code startMs} until before {@code endMs}. */
    List<String> findTopicsCreatedBetween(long startMs, long endMs) {
        return creations.entrySet().stream()
                .filter(entry ->
                        entry.getValue().timeMs() >= startMs && entry.getValue().timeMs() < endMs)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    private void recordTopic(
            String name, MirrorScope.Topic topic, int previousCount, boolean wasExcluded, boolean observed) {
        if (previousCount == 0) {
            creations.put(name, new Creation(clock.getAsLong(), observed));
        }
        boolean newlyIncluded =
                wasExcluded && topic.originSite().equals(currentScope.get().site());
        if (topic.partitionCount() > previousCount && !newlyIncluded) {
            previousPartitionCounts.merge(name, previousCount, Math::min);
        }
    }

    private static long hashTopic(String name, Uuid localId) {
        return ((long) name.hashCode() << Integer.SIZE) ^ localId.getLeastSignificantBits();
    }
}
