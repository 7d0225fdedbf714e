package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.GroupFacts.Trait;
import io.sitemirror.worker.position.core.LocalFacts;
import io.sitemirror.worker.position.core.VersionVector;
import io.sitemirror.worker.position.store.StateFormat;
import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.proto.StoredGroup;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Converts a group's replicated and local facts to and from their Protobuf messages. */
final class FactsCodec {
    private FactsCodec() {}

    /** Returns {@code facts} without their topics, whose names differ between sites. */
    static ReplicatedGroup.Builder encodeFacts(GroupFacts facts) {
        return ReplicatedGroup.newBuilder()
                .setGeneration(facts.generation())
                .addAllPatterns(new TreeSet<>(facts.patterns()))
                .setSubscribes(facts.traits().contains(Trait.SUBSCRIBES))
                .setSubscriptionUnknown(facts.traits().contains(Trait.SUBSCRIPTION_UNKNOWN))
                .setCommitsEpochs(facts.traits().contains(Trait.COMMITS_EPOCHS))
                .setStatefulStreams(facts.traits().contains(Trait.STATEFUL_STREAMS))
                .setSharesTopics(facts.traits().contains(Trait.SHARES_TOPICS))
                .setActiveUntilMs(facts.activeUntilMs())
                .putAllRuns(new TreeMap<>(facts.runs().counters()))
                .putAllDeletions(new TreeMap<>(facts.deletions().counters()))
                .putAllAcknowledgedDeletions(
                        new TreeMap<>(facts.acknowledgedDeletions().counters()));
    }

    static GroupFacts decodeFacts(ReplicatedGroup message) {
        Map<Trait, Boolean> traits = Map.of(
                Trait.SUBSCRIBES,
                message.getSubscribes(),
                Trait.SUBSCRIPTION_UNKNOWN,
                message.getSubscriptionUnknown(),
                Trait.COMMITS_EPOCHS,
                message.getCommitsEpochs(),
                Trait.STATEFUL_STREAMS,
                message.getStatefulStreams(),
                Trait.SHARES_TOPICS,
                message.getSharesTopics());
        return new GroupFacts(
                message.getGeneration(),
                internNames(message.getTopicsList()),
                message.getInferredTopicsMap(),
                Set.copyOf(message.getPatternsList()),
                traits.entrySet().stream()
                        .filter(Map.Entry::getValue)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()),
                message.getActiveUntilMs(),
                VersionVector.of(message.getDeletionsMap()),
                VersionVector.of(message.getAcknowledgedDeletionsMap()),
                VersionVector.of(message.getRunsMap()));
    }

    static StoredGroup encodeGroup(TrackedGroup group) {
        LocalFacts local = group.readLocalFacts();
        List<TopicPartition> partitions =
                group.listTracked().stream().map(TrackedPosition::getPartition).toList();
        List<String> topics = StateFormat.selectStoredTopics(group.getFacts().topics(), partitions);
        Set<String> otherRunTopics = new HashSet<>(local.runTopics);
        otherRunTopics.removeAll(group.getFacts().topics());
        StoredGroup.Builder stored = StoredGroup.newBuilder()
                .setFacts(encodeFacts(group.getFacts())
                        .putAllInferredTopics(
                                selectStoredTopics(group.getFacts().inferredTopics(), partitions))
                        .addAllTopics(topics))
                .setHasMembers(!local.memberTopics.isEmpty())
                .addAllPatterns(new TreeSet<>(local.patterns))
                .addAllRunTopicIndexes(IntStream.range(0, topics.size())
                        .filter(index -> local.runTopics.contains(topics.get(index)))
                        .boxed()
                        .toList())
                .addAllOtherRunTopics(StateFormat.selectStoredTopics(otherRunTopics, partitions))
                .addAllDroppedTopics(StateFormat.selectStoredTopics(
                        local.runTopics.stream()
                                .filter(topic -> !group.lastTopics.contains(topic))
                                .collect(Collectors.toSet()),
                        partitions))
                .addAllRunPatterns(new TreeSet<>(group.runPatterns))
                .setSubscriptionCompacted(local.subscriptionCompacted)
                .setStartTimeMs(local.startTimeMs)
                .setDepartureTimeMs(local.departureTimeMs)
                .setMembersUnconfirmedUntilMs(local.membersUnconfirmedUntilMs)
                .setMovedAway(local.movedAway)
                .setSeeded(local.seeded)
                .setHasRemovals(local.hasRemovals)
                .setMoveAccepted(local.moveAccepted)
                .setLaterRunRecordOffset(local.laterRunRecordOffset)
                .setClientLeaderEpoch(group.clientLeaderEpoch)
                .setRehearsal(group.rehearsal)
                .addAllUnusedSites(group.unusedSites)
                .setJoinTimeMs(group.joinTimeMs);
        LocalFacts.OverriddenRewind rewind = local.overriddenRewind;
        if (rewind != null) {
            stored.getOverriddenRewindBuilder()
                    .setTopic(rewind.partition().topic())
                    .setPartition(rewind.partition().partition())
                    .setSite(rewind.site())
                    .setTimeMs(rewind.timeMs());
        }
        return stored.build();
    }

    /** The members' topics of the result are all topics of the run, or none. */
    static LocalFacts decodeLocalFacts(StoredGroup stored) {
        LocalFacts local = new LocalFacts();
        local.patterns = Set.copyOf(stored.getPatternsList());
        local.runTopics = internNames(Stream.concat(
                        stored.getRunTopicIndexesList().stream().map(stored.getFacts()::getTopics),
                        stored.getOtherRunTopicsList().stream())
                .toList());
        local.memberTopics = stored.getHasMembers() ? local.runTopics : Set.of();
        local.subscriptionCompacted = stored.getSubscriptionCompacted();
        local.startTimeMs = stored.getStartTimeMs();
        local.departureTimeMs = stored.getDepartureTimeMs();
        local.membersUnconfirmedUntilMs = stored.getMembersUnconfirmedUntilMs();
        local.movedAway = stored.getMovedAway();
        local.seeded = stored.getSeeded();
        local.hasRemovals = stored.getHasRemovals();
        local.moveAccepted = stored.getMoveAccepted();
        local.laterRunRecordOffset = stored.getLaterRunRecordOffset();
        if (stored.hasOverriddenRewind()) {
            StoredGroup.OverriddenRewind rewind = stored.getOverriddenRewind();
            local.overriddenRewind = new LocalFacts.OverriddenRewind(
                    new TopicPartition(rewind.getTopic(), rewind.getPartition()), rewind.getSite(), rewind.getTimeMs());
        }
        return local;
    }

    private static Map<String, Integer> selectStoredTopics(
            Map<String, Integer> topics, List<TopicPartition> partitions) {
        Map<String, Integer> selected = new TreeMap<>();
        StateFormat.selectStoredTopics(topics.keySet(), partitions)
                .forEach(name -> selected.put(name, topics.getOrDefault(name, Integer.MAX_VALUE)));
        return selected;
    }

    static Set<String> internNames(List<String> names) {
        return names.stream().map(String::intern).collect(Collectors.toUnmodifiableSet());
    }
}
