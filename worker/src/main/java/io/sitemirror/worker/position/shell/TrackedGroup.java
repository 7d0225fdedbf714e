package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.core.Group;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.GroupListener;
import io.sitemirror.worker.position.core.GroupSettings;
import io.sitemirror.worker.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A group, with the shard's queues, subscription records and stored blocks for it. */
final class TrackedGroup extends Group {
    static final int MAX_RUN_PATTERN_COUNT = 16;

    /** A subscription record and its stored copy, without their text. */
    private static final int BYTES_PER_SUBSCRIPTION = 350;

    /** A reference to a shared name in several sets. The name is also in a stored record. */
    private static final int BYTES_PER_NAME = 32;

    /** The part of {@link HeapBudget#BYTES_PER_GROUP} that covers the names and subscription of a usual group. */
    private static final int INCLUDED_NAME_BYTES = 700;

    private static final TopicPartition NO_PARTITION = new TopicPartition("", 0);

    /** The positions that share one record of the checkpoint topic. */
    static final class Block {
        static final int MAX_POSITION_COUNT = 16;

        final TrackedGroup group;
        final int index;
        final List<TrackedPosition> positions = new ArrayList<>(1);
        int metadataPartCount;

        private Block(TrackedGroup group, int index) {
            this.group = group;
            this.index = index;
        }
    }

    final GroupTable owner;

    /** Stands for the group's facts in the export queues. */
    final TrackedPosition factsEntry = new TrackedPosition(this, GroupListener.GROUP_INDEX, NO_PARTITION);

    /** The parts of the subscription, by the key of their record. */
    final Map<String, Subscription> subscriptions = new HashMap<>();

    /** The leader epoch of the last {@code __consumer_offsets} record that the group's own clients caused. */
    int clientLeaderEpoch = -1;

    /** When the current or last members first joined, or 0. They then compared all topics with their patterns. */
    long joinTimeMs;

    /** The topics of the current or last members. */
    Set<String> lastTopics = Set.of();

    /** The broker-side patterns of all members since {@link #joinTimeMs}. */
    Set<String> runPatterns = Set.of();

    /** Whether {@code rehearse} has created the group, which is then not mirrored. */
    boolean rehearsal;

    /** Whether any position has had a transactional checkpoint that was imported or loaded. It spares queries a scan. */
    boolean hasTransactions;

    /** Whether the group is declared to write output outside transactions. */
    boolean writesOutput;

    /** When a local checkpoint last changed, or the group was loaded. */
    long exportNanos;

    /** The sites, this one included, at which the group {@link #isUnused}. */
    List<String> unusedSites = List.of();

    /** The number of positions whose commit waits for a lookup. */
    int convertingCount;

    /** The result of {@link #estimateNameBytes} that the heap budget has been charged for. */
    long chargedNameBytes;

    /** The group's part of the shard's seeds, as last counted. */
    int countedSeeds;

    int countedInferredSeeds;
    int countedSpeculativeSeeds;
    boolean speculativeSeedLimitExceeded;

    @Nullable
    String exceededSizeLimit;

    @Nullable
    String exceededSeedLimit;

    private final List<@Nullable TrackedPosition> positions = new ArrayList<>(1);
    private final Int2ObjectMap<Block> blocks = new Int2ObjectOpenHashMap<>(1);

    /** All blocks with a lower index are full. */
    private int firstFreeBlockIndex;

    /** The keys under which {@link TopicInterests} has this group. */
    Set<String> indexedPrefixes = Set.of();

    Set<String> indexedPatterns = Set.of();

    TrackedGroup(GroupTable owner, String name, GroupSettings settings, Scheduler clock) {
        super(name, settings, clock.getCurrentTimeMillis());
        this.owner = owner;
        exportNanos = clock.getNanoTime();
    }

    @Nullable
    TrackedPosition findTracked(int index) {
        return index >= 0 && index < positions.size() ? positions.get(index) : null;
    }

    @Nullable
    TrackedPosition findTracked(TopicPartition partition) {
        return findTracked(findIndex(partition));
    }

    List<TrackedPosition> listTracked() {
        List<TrackedPosition> tracked = new ArrayList<>(positions.size());
        for (TrackedPosition position : positions) {
            if (position != null) {
                tracked.add(position);
            }
        }
        return tracked;
    }

    void addTracked(TrackedPosition position) {
        while (positions.size() <= position.index) {
            positions.add(null);
        }
        positions.set(position.index, position);
    }

    void removeTracked(TrackedPosition position) {
        positions.set(position.index, null);
        if (position.block != null) {
            position.block.positions.remove(position);
        }
        firstFreeBlockIndex = 0;
        exceededSizeLimit = getPositionCount() == 0 ? null : exceededSizeLimit;
    }

    /** Returns the block of {@code position}. A position that has none joins the first one with room. */
    Block assignBlock(TrackedPosition position) {
        if (position.block != null) {
            return position.block;
        }
        while (getBlock(firstFreeBlockIndex).positions.size() >= Block.MAX_POSITION_COUNT) {
            firstFreeBlockIndex++;
        }
        return assignBlock(position, firstFreeBlockIndex);
    }

    Block assignBlock(TrackedPosition position, int blockIndex) {
        Block block = getBlock(blockIndex);
        block.positions.add(position);
        position.block = block;
        return block;
    }

    boolean isIncluded() {
        return getSettings().included();
    }

    boolean isShareGroup() {
        return subscriptions.containsKey(Subscription.SHARE_GROUP_KEY);
    }

    /** Returns the local topics to which members subscribe. */
    Set<String> findMemberTopics() {
        return subscriptions.values().stream().anyMatch(Subscription::hasMembers)
                ? subscriptions.values().stream()
                        .flatMap(part -> part.topics().stream())
                        .collect(Collectors.toSet())
                : Set.of();
    }

    Set<String> findMemberPatterns() {
        return subscriptions.values().stream()
                .map(Subscription::pattern)
                .filter(pattern -> !pattern.isEmpty() && pattern.length() <= GroupFacts.MAX_PATTERN_LENGTH)
                .distinct()
                .sorted()
                .limit(GroupFacts.MAX_PATTERN_COUNT)
                .collect(Collectors.toSet());
    }

    /** Adds the current members' patterns to {@link #runPatterns}, up to a limit. */
    void addRunPatterns() {
        runPatterns = Stream.concat(
                        runPatterns.stream(),
                        subscriptions.values().stream()
                                .map(Subscription::pattern)
                                .sorted())
                .filter(pattern -> !pattern.isEmpty() && pattern.length() <= GroupFacts.MAX_PATTERN_LENGTH)
                .distinct()
                .limit(MAX_RUN_PATTERN_COUNT)
                .collect(Collectors.toUnmodifiableSet());
    }

    /** Describes the limit because of which some of the group's positions are not mirrored, or returns null. */
    @Nullable
    String findExceededLimit() {
        return exceededSizeLimit == null ? exceededSeedLimit : exceededSizeLimit;
    }

    /** Returns the heap use of the group's name, subscriptions and topic sets beyond that of a usual group. */
    long estimateNameBytes() {
        long bytes = (long) getName().length() * HeapBudget.BYTES_PER_CHARACTER
                + sumNameBytes(getFacts().topics())
                + sumNameBytes(getFacts().inferredTopics().keySet())
                + sumNameBytes(getFacts().patterns())
                + sumNameBytes(runPatterns);
        for (Map.Entry<String, Subscription> part : subscriptions.entrySet()) {
            long length =
                    (long) part.getKey().length() + part.getValue().pattern().length();
            bytes += BYTES_PER_SUBSCRIPTION
                    + length * HeapBudget.BYTES_PER_CHARACTER
                    + sumNameBytes(part.getValue().topics());
        }
        return Math.max(0, bytes - INCLUDED_NAME_BYTES);
    }

    private static long sumNameBytes(Set<String> names) {
        long bytes = 0;
        for (String name : names) {
            bytes += BYTES_PER_NAME + name.length();
        }
        return bytes;
    }

    private Block getBlock(int index) {
        return blocks.computeIfAbsent(index, unused -> new Block(this, index));
    }
}
