package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.CheckpointVersion;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What one site knows about a group. */
public final class GroupState {
    public final String name;
    public final Map<TopicPartition, PositionState> positions = PartitionMaps.createMap();
    public final Map<String, Subscription> subscriptions = new HashMap<>();

    /** The leader epoch of the last {@code __consumer_offsets} record that the group's own clients caused. */
    public int leaderEpoch = -1;

    /** When a local checkpoint last changed, or the group was loaded. */
    public long exportNanos;

    /** The topics of the last subscription that had members. It is not stored once the group is empty. */
    private Set<String> lastSubscribedTopics = Set.of();

    public boolean included;

    @Nullable
    public String owner;

    private @Nullable Set<String> subscribedTopics;
    private final Int2ObjectMap<PositionBlock> blocks = new Int2ObjectOpenHashMap<>(1);

    /** All blocks with a lower index are full. */
    private int firstFreeBlockIndex;

    public GroupState(String name, MirrorScope scope, long nowNanos) {
        this.name = name;
        exportNanos = nowNanos;
        applyScope(scope);
    }

    public void applyScope(MirrorScope scope) {
        included = scope.includesGroup(name);
        owner = scope.findOwner(name);
    }

    public void addPosition(PositionState position, int blockIndex) {
        PositionBlock block = getBlock(blockIndex);
        block.positions.add(position);
        position.block = block;
        positions.put(position.partition, position);
    }

    public int findFreeBlockIndex() {
        while (getBlock(firstFreeBlockIndex).positions.size() >= PositionBlock.MAX_POSITION_COUNT) {
            firstFreeBlockIndex++;
        }
        return firstFreeBlockIndex;
    }

    public void removePosition(PositionState position) {
        Objects.requireNonNull(position.block).positions.remove(position);
        position.block = null;
        firstFreeBlockIndex = 0;
        positions.remove(position.partition);
    }

    public void setSubscription(String key, @Nullable Subscription subscription) {
        if (subscription == null) {
            subscriptions.remove(key);
        } else {
            subscriptions.put(key, subscription);
        }
        subscribedTopics = null;
    }

    /** Returns the local topics that members subscribe to. */
    public Set<String> getSubscribedTopics() {
        if (subscribedTopics == null) {
            subscribedTopics = subscriptions.values().stream().anyMatch(Subscription::hasMembers)
                    ? subscriptions.values().stream()
                            .flatMap(part -> part.topics().stream())
                            .collect(Collectors.toCollection(TreeSet::new))
                    : Set.of();
            lastSubscribedTopics = subscribedTopics.isEmpty() ? lastSubscribedTopics : subscribedTopics;
        }
        return subscribedTopics;
    }

    public Set<String> getTopicsToSeed() {
        return getSubscribedTopics().isEmpty() ? lastSubscribedTopics : getSubscribedTopics();
    }

    /** Returns whether a client is known to have joined or committed at this site. */
    public boolean hasLocalClients() {
        return leaderEpoch >= 0;
    }

    public boolean isShareGroup() {
        return subscriptions.containsKey(Subscription.SHARE_GROUP_KEY);
    }

    /** Returns whether any site has a current commit of this group. */
    public boolean hasCommit() {
        return positions.values().stream()
                .anyMatch(position -> position.selectGenerations().getKind() == CheckpointVersion.Kind.COMMIT);
    }

    private PositionBlock getBlock(int index) {
        return blocks.computeIfAbsent(index, unused -> new PositionBlock(this, index));
    }
}
