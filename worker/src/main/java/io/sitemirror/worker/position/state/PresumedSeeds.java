package io.sitemirror.worker.position.state;

import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The seeds in topics that appeared while a group's site was silent, or shortly before. Its client-side pattern may match
 * any of them. They are not exported, so a group that never moves gets none;
 * see journal/bug-unrelated-new-topic.md. The seeds of a group that has only retired checkpoints stay local too.
 */
public final class PresumedSeeds {
    /** They are committed during an outage, and must not delay the positions. */
    public static final int MAX_SEED_COUNT = 4_500;

    /** The topics from before an outage, and {@code assign()} groups, must leave room for later topics. */
    private static final int MAX_LOW_PRIORITY_SEED_COUNT = 1_500;

    /** Existing topics must leave room for new ones. */
    private static final int MAX_EXISTING_TOPIC_SEED_COUNT = 500;

    /** Another site lacks a topic if it has received nothing from a third site for this long since the topic appeared. */
    private static final long MIN_PEER_SILENCE_MS = 6_000;

    private static final long PEER_REPORT_TIMEOUT_MS = 1_000;

    /** The default {@code metadata.max.age.ms}, plus the time for a rebalance and the export of its seeds. */
    private static final long MAX_DISCOVERY_TIME_MS = 315_000;

    /** A topic that is seeded while the shard has fewer than {@code maxSeedCount} presumed seeds. */
    public record Topic(String name, int maxSeedCount) {}

    /** Another site has reported at {@code reportMs} that it has imported nothing from some site since {@code startMs}. */
    private record PeerSilence(long startMs, long reportMs) {}

    private final Set<PositionState> positions = new HashSet<>();
    private final Map<String, PeerSilence> peerSilences = new HashMap<>();

    /** By group, the existing topics that it may read although it has no position in them. */
    private final Map<GroupState, List<String>> possibleTopics = new HashMap<>();

    private final ShardState state;
    private List<String> silentSites = List.of();

    /** By reachable site, the local topics that it lacks because it is cut off from their origin. */
    private Map<String, List<String>> missingTopics = Map.of();

    PresumedSeeds(ShardState state) {
        this.state = state;
    }

    /**
     * Returns the topics that {@code group} may read, but has had no chance to discover.
     *
     * @param subscribed whether to consider the commits of members, or those of {@code assign()} consumers
     */
    public List<Topic> findTopics(GroupState group, boolean subscribed) {
        Set<String> sources = findSources(group, subscribed);
        long startMs = findSilenceStartMs(sources);
        int maxSeedCount = subscribed ? MAX_SEED_COUNT : MAX_LOW_PRIORITY_SEED_COUNT;
        List<Topic> topics = new ArrayList<>();
        for (String source : sources) {
            missingTopics.getOrDefault(source, List.of()).forEach(name -> topics.add(new Topic(name, maxSeedCount)));
        }
        if (startMs != Long.MAX_VALUE) {
            // A consumer discovers all topics at its start.
            long discoveredMs = Math.max(startMs - MAX_DISCOVERY_TIME_MS, group.getStartTimeMs());
            state.knownTopics
                    .findTopicsCreatedBetween(startMs, Long.MAX_VALUE)
                    .forEach(name -> topics.add(new Topic(name, maxSeedCount)));
            state.knownTopics
                    .findTopicsCreatedBetween(discoveredMs, startMs)
                    .forEach(name -> topics.add(new Topic(name, MAX_LOW_PRIORITY_SEED_COUNT)));
        }
        return topics;
    }

    /** Returns the existing topics to seed for an {@code assign()} group of a silent site, or one whose commits are unknown. */
    public List<Topic> findExistingTopics(GroupState group) {
        List<String> names = possibleTopics.getOrDefault(group, List.of());
        if (names.isEmpty()
                || !state.hasSilentSite()
                || (group.hasCommit()
                        && findSilenceStartMs(findSources(group, /* subscribed= */ false)) == Long.MAX_VALUE)) {
            return List.of();
        }
        return names.stream()
                .map(name -> new Topic(name, MAX_EXISTING_TOPIC_SEED_COUNT))
                .toList();
    }

    /** Sets the existing topics that {@code group} may read without a known commit. */
    public void setPossibleTopics(GroupState group, List<String> names) {
        if (names.isEmpty()) {
            possibleTopics.remove(group);
        } else {
            possibleTopics.put(group, names);
        }
    }

    /** Records the age of the oldest complete import at {@code site}, which is the maximum if that site lacks one. */
    public void recordPeerSilence(String site, long silenceMs) {
        if (silenceMs > MIN_PEER_SILENCE_MS) {
            long nowMs = state.getCurrentTimeMillis();
            PeerSilence previous = peerSilences.getOrDefault(site, new PeerSilence(nowMs, nowMs));
            peerSilences.put(
                    site, new PeerSilence(silenceMs == Long.MAX_VALUE ? previous.startMs() : nowMs - silenceMs, nowMs));
        }
    }

    /** Queues the groups whose seeds depend on an outage that has begun or ended since the last call. */
    public void queueAffectedGroups() {
        List<String> sites = state.getScope().configuredSites().stream()
                .filter(site -> state.getSilenceStartMs(site) != Long.MAX_VALUE)
                .sorted()
                .toList();
        Map<String, List<String>> topics = findMissingTopics();
        boolean topicsChanged = !topics.equals(missingTopics);
        if (topicsChanged || !sites.equals(silentSites)) {
            silentSites = sites;
            missingTopics = topics;
            state.groups.values().stream()
                    .filter(group -> (topicsChanged && !topics.isEmpty())
                            || group.presumedSeedLimitExceeded
                            || possibleTopics.containsKey(group))
                    .forEach(state.groupsToSeed::add);
        }
    }

    private Map<String, List<String>> findMissingTopics() {
        long nowMs = state.getCurrentTimeMillis();
        peerSilences.values().removeIf(silence -> Math.abs(nowMs - silence.reportMs()) > PEER_REPORT_TIMEOUT_MS);
        Map<String, List<String>> topicsBySite = new HashMap<>();
        peerSilences.forEach((site, silence) -> {
            for (String name : state.knownTopics.findTopicsCreatedBetween(
                    silence.startMs(), silence.reportMs() - MIN_PEER_SILENCE_MS)) {
                MirrorScope.Topic topic = state.getScope().topics().get(name);
                if (topic != null
                        && !topic.originSite().equals(site)
                        && !topic.originSite().equals(state.getScope().site())) {
                    topicsBySite
                            .computeIfAbsent(site, unused -> new ArrayList<>())
                            .add(name);
                }
            }
        });
        return topicsBySite;
    }

    /** Returns the other sites at which {@code group} may be running, or none if there is no outage. */
    private Set<String> findSources(GroupState group, boolean subscribed) {
        if ((!state.hasSilentSite() && missingTopics.isEmpty()) || group.isLastActiveSite()) {
            return Set.of();
        }
        return group.positions.values().stream()
                .flatMap(position -> position.mergeVersions().winners().stream())
                .filter(winner -> winner.kind() == CheckpointVersion.Kind.COMMIT
                        && !winner.passive()
                        && Objects.equals(winner.details().patterns(), subscribed ? List.of() : null))
                .map(CheckpointVersion::site)
                .collect(Collectors.toSet());
    }

    private long findSilenceStartMs(Set<String> sites) {
        return sites.stream().mapToLong(state::getSilenceStartMs).min().orElse(Long.MAX_VALUE);
    }

    public int getSeedCount() {
        return positions.size();
    }

    /** Returns whether any topic may need seeds for the groups of a site that has been silent since {@code startMs}. */
    boolean hasTopics(long startMs) {
        return !state.knownTopics
                .findTopicsCreatedBetween(startMs - MAX_DISCOVERY_TIME_MS, Long.MAX_VALUE)
                .isEmpty();
    }

    /** Withholds the local seed of {@code position} from the other sites. */
    public void addSeed(PositionState position) {
        positions.add(position);
        position.setSeedPresumed(true);
    }

    /** Exports the local seed of {@code position}, because the group is now known to read its topic. */
    public void confirmSeed(PositionState position) {
        Checkpoint seed = position.findCheckpoint(state.getScope().site());
        if (position.isSeedPresumed() && seed != null && seed.version().kind() == CheckpointVersion.Kind.SEED) {
            removeSeed(position);
            state.setLocalCheckpoint(position, seed);
        }
    }

    /** Lets the local seed of {@code position} expire if it is committed, and every site is reachable. */
    void retireSeed(PositionState position) {
        boolean pending = position.getCommittedOffset() == PositionState.NO_OFFSET
                && position.group.included
                && state.getScope().includesPartition(position.partition);
        if (position.isSeedPresumed()
                && !pending
                && !state.hasSilentSite()
                && peerSilences.isEmpty()
                && position.getUnconvertedCommit() == null) {
            positions.remove(position);
            state.retireLocalCheckpoint(position);
        }
    }

    void removeSeed(PositionState position) {
        if (position.isSeedPresumed()) {
            positions.remove(position);
            position.setSeedPresumed(false);
        }
    }
}
