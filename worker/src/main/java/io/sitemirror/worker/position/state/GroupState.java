package io.sitemirror.worker.position.state;

import io.sitemirror.worker.kafka.PartitionMaps;
import io.sitemirror.worker.kafka.group.Subscription;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What one site knows about a group. */
public final class GroupState {
    /** Keeps a version, which each stored block and each connection repeats, small. */
    private static final int MAX_PATTERN_LENGTH = 1_000;

    public static final int MAX_PATTERN_COUNT = 4;

    /** A rewind at {@code site} that a local commit passed at {@code timeMs}, after its replay or not if {@code possiblyReplayed}. */
    record OverriddenRewind(TopicPartition partition, String site, long timeMs, boolean possiblyReplayed) {}

    public final String name;
    public final Map<TopicPartition, PositionState> positions = PartitionMaps.createMap();
    public final Map<String, Subscription> subscriptions = new HashMap<>();

    /** The leader epoch of the last {@code __consumer_offsets} record that the group's own clients caused. */
    public int leaderEpoch = -1;

    /** The timestamp of the last subscription record that this owner has read, or 0. */
    public long subscriptionTimestampMs;

    /** When an application last committed at this site, or 0. Unlike {@link #lastCommitTimeMs}, it outlasts a takeover. */
    public long commitTimestampMs;

    /** When a local checkpoint last changed, or the group was loaded. */
    public long exportNanos;

    /** When a new version of a checkpoint last arrived, or the group was loaded. */
    public long versionImportNanos;

    /** When the shard learned of the group or, if its first commit was local, when those members joined. */
    private long startTimeMs;

    /** Whether the shard has determined the group's seeds, which requires a commit. */
    public boolean seeded;

    /** Whether the limit on {@link PresumedSeeds} has left a new topic without seeds. That blocks no move. */
    public boolean presumedSeedLimitExceeded;

    /** The topics of the last subscription that had members. It is not stored once the group is empty. */
    private Set<String> lastSubscribedTopics = Set.of();

    /** One excluded topic that is subscribed or {@link PositionState#isUnsubscribed unsubscribed}, or an empty string. */
    public String excludedTopic = "";

    /** The timestamp of the last record that removed a topic from the subscription while members remained, or 0. */
    public long unsubscribeTimestampMs;

    /** The broker-side patterns of members of which the replay showed only the departure; null if there were none. */
    private @Nullable Set<String> compactedPatterns;

    /** The sites whose checkpoints alone say that the group did not last run here. It is empty if they are unknown. */
    List<String> laterSites = List.of();

    public boolean included;

    @Nullable
    public String owner;

    private @Nullable Set<String> subscribedTopics;
    private Set<String> restoredTopics = Set.of();
    private @Nullable MemberSession session;
    private long discoveryTimeMs;
    private boolean lastActiveSite;
    private boolean movedAway;
    private long lastCommitTimeMs;
    private List<String> patterns = List.of();
    private @Nullable OverriddenRewind overriddenRewind;
    private @Nullable String exceededSizeLimit;
    private @Nullable String exceededSeedLimit;
    private final Int2ObjectMap<PositionBlock> blocks = new Int2ObjectOpenHashMap<>(1);

    /** All blocks with a lower index are full. */
    private int firstFreeBlockIndex;

    public GroupState(String name, MirrorScope scope, Scheduler clock) {
        this.name = name;
        startTimeMs = clock.getCurrentTimeMillis();
        exportNanos = clock.getNanoTime();
        versionImportNanos = exportNanos;
        applyScope(scope);
    }

    public void applyScope(MirrorScope scope) {
        included = scope.includesGroup(name);
        owner = scope.findOwner(name);
    }

    public void addPosition(PositionState position, int blockIndex) {
        PositionBlock block = getBlock(blockIndex);
        block.positions.add(position);
        position.setBlock(block);
        positions.put(position.partition, position);
    }

    public int findFreeBlockIndex() {
        while (getBlock(firstFreeBlockIndex).positions.size() >= PositionBlock.MAX_POSITION_COUNT) {
            firstFreeBlockIndex++;
        }
        return firstFreeBlockIndex;
    }

    public void removePosition(PositionState position) {
        Objects.requireNonNull(position.getBlock()).positions.remove(position);
        position.setBlock(null);
        firstFreeBlockIndex = 0;
        exceededSizeLimit = null;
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
            if (subscribedTopics.isEmpty()) {
                endSession();
            } else {
                session = session == null ? createSession() : session;
                lastSubscribedTopics = subscribedTopics;
                compactedPatterns = null;
                patterns = subscriptions.values().stream()
                        .map(Subscription::pattern)
                        .filter(pattern -> !pattern.isEmpty() && pattern.length() <= MAX_PATTERN_LENGTH)
                        .distinct()
                        .sorted()
                        .limit(MAX_PATTERN_COUNT)
                        .toList();
            }
        }
        return subscribedTopics;
    }

    private MemberSession createSession() {
        return new MemberSession(
                lastSubscribedTopics,
                subscriptionTimestampMs,
                subscriptions.values().stream().anyMatch(Subscription::kafkaJs));
    }

    private void endSession() {
        if (session != null && session.isResetOnly(lastSubscribedTopics, subscriptionTimestampMs)) {
            lastSubscribedTopics = session.formerTopics;
        } else {
            discoveryTimeMs = getDiscoveryTimeMs(subscriptionTimestampMs);
        }
        session = null;
    }

    /**
     * Returns a time such that members have compared all older local topics with their client-side pattern, or 0.
     *
     * @param nowMs a time at which the current members, if any, were still in the group
     */
    public long getDiscoveryTimeMs(long nowMs) {
        return session == null ? discoveryTimeMs : Math.max(discoveryTimeMs, session.getDiscoveryTimeMs(nowMs));
    }

    /** Returns the discovery time of the members that have left. */
    public long getStoredDiscoveryTimeMs() {
        return discoveryTimeMs;
    }

    public void restoreDiscoveryTime(long timeMs) {
        discoveryTimeMs = Math.max(discoveryTimeMs, timeMs);
    }

    /** Returns a time such that the group's first consumers discovered all older topics when they started. */
    public long getStartTimeMs() {
        return startTimeMs;
    }

    /** Ignores a {@code timeMs} that is not positive, as in the records of former releases. */
    public void setStartTimeMs(long timeMs) {
        startTimeMs = timeMs > 0 ? timeMs : startTimeMs;
    }

    /** Records that the group has had members, unless their subscription is known. {@code pattern} may be empty. */
    public void recordCompactedSubscription(String pattern) {
        if (!getTopicsToSeed().isEmpty()) {
            return;
        }
        if (compactedPatterns == null) {
            compactedPatterns = new HashSet<>();
        }
        if (!pattern.isEmpty()
                && pattern.length() <= MAX_PATTERN_LENGTH
                && compactedPatterns.size() < MAX_PATTERN_COUNT) {
            compactedPatterns.add(pattern);
        }
    }

    public @Nullable Set<String> getCompactedPatterns() {
        return compactedPatterns;
    }

    /** Records a commit of a member, which is a {@code reset} if no consumption explains it. */
    void recordMemberCommit(boolean reset, long timestampMs) {
        if (session != null) {
            session.recordCommit(reset, timestampMs);
        }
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
                .anyMatch(position -> position.mergeVersions().getKind() == CheckpointVersion.Kind.COMMIT);
    }

    /** Returns whether a consumer that starts at this site finds an offset other than a presumed seed. */
    public boolean hasLocalOffset() {
        return positions.values().stream()
                .anyMatch(position ->
                        position.getCommittedOffset() != PositionState.NO_OFFSET && !position.isSeedPresumed());
    }

    /** Returns the broker-side patterns of the last subscription that had members. */
    public List<String> getPatterns() {
        return getTopicsToSeed().isEmpty() ? List.of() : patterns;
    }

    /** Describes the limit because of which some of the group's positions are not mirrored, or returns null. */
    public @Nullable String getExceededLimit() {
        return exceededSizeLimit == null ? exceededSeedLimit : exceededSizeLimit;
    }

    public void setExceededSeedLimit(@Nullable String description) {
        exceededSeedLimit = description;
    }

    /** Returns the topics whose checkpoints were loaded since the last call. They may have grown unobserved. */
    public Set<String> takeRestoredTopics() {
        Set<String> topics = restoredTopics;
        restoredTopics = Set.of();
        return topics;
    }

    public boolean hasOwnCommit() {
        return positions.values().stream().anyMatch(PositionState::hasOwnCommit);
    }

    /** Like {@link #hasOwnCommit}, but a translation may have replaced that commit. */
    boolean hasOffsetOfLocalRun() {
        return positions.values().stream()
                .anyMatch(position -> position.hasOwnCommit()
                        || (position.hasExactTranslation()
                                && position.getHistory().getOffset() != PositionState.NO_OFFSET));
    }

    /** See {@link ActiveSiteTracker}. */
    public boolean isLastActiveSite() {
        return lastActiveSite;
    }

    void setLastActiveSite(boolean isLast) {
        lastActiveSite = isLast;
    }

    /** Returns whether a run at another site has begun after the members that were loaded had joined. */
    boolean hasMovedAway() {
        return movedAway;
    }

    /** Returns when this owner last read a new commit of the application, or 0. */
    long getLastCommitTimeMs() {
        return lastCommitTimeMs;
    }

    void setLastCommitTimeMs(long timeMs) {
        lastCommitTimeMs = timeMs;
    }

    void markMovedAway() {
        movedAway = true;
    }

    /** Forgets the subscription of members that have left, because the group has expired or was deleted. */
    void clearFormerSubscription() {
        lastSubscribedTopics = getSubscribedTopics();
        compactedPatterns = null;
    }

    void addRestoredTopic(String topic) {
        if (restoredTopics.isEmpty()) {
            restoredTopics = new HashSet<>();
        }
        restoredTopics.add(topic);
    }

    void setExceededSizeLimit(String description) {
        exceededSizeLimit = description;
    }

    @Nullable
    OverriddenRewind getOverriddenRewind() {
        return overriddenRewind;
    }

    void setOverriddenRewind(@Nullable OverriddenRewind rewind) {
        overriddenRewind = rewind;
    }

    private PositionBlock getBlock(int index) {
        return blocks.computeIfAbsent(index, unused -> new PositionBlock(this, index));
    }
}
