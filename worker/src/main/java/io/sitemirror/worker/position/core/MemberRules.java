package io.sitemirror.worker.position.core;

import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Records what a group reads: the subscriptions of its members, and its seeds. */
final class MemberRules {
    private MemberRules() {}

    static void changeMembers(GroupUpdate update, GroupEvent.MembersChanged changed) {
        LocalFacts local = update.local;
        Group group = update.group;
        Set<String> formerTopics = local.memberTopics;
        Set<String> topics = Set.copyOf(changed.topics());
        boolean departure = topics.isEmpty() && !formerTopics.isEmpty();
        local.memberTopics = topics;
        local.membersUnconfirmedUntilMs = 0;
        if (!topics.isEmpty()) {
            if (formerTopics.isEmpty()) {
                boolean starts = group.facts.activeUntilMs() == 0 || group.isSuspended(changed.timeMs());
                local.startTimeMs = starts ? changed.timeMs() : local.startTimeMs;
                local.seeded &= !starts;
                local.runTopics = topics;
                local.movedAway = false;
                group.facts = group.facts.startRun(update.site);
            } else if (!local.runTopics.containsAll(topics)) {
                local.runTopics = Stream.concat(local.runTopics.stream(), topics.stream())
                        .collect(Collectors.toUnmodifiableSet());
            }
            local.patterns = Set.copyOf(changed.patterns());
            local.subscriptionCompacted = false;
            local.departureTimeMs = 0;
            group.facts = group.facts.addSubscription(topics, local.patterns).addTrait(GroupFacts.Trait.SUBSCRIBES);
            recordMembers(update, changed.timeMs());
        } else if (departure) {
            local.departureTimeMs = changed.timeMs();
        }
        for (Position position : group.readPositions()) {
            boolean subscribed = topics.contains(position.partition.topic());
            if (subscribed && position.hasOffset()) {
                position.setFlag(Flag.USED, true);
            }
            if (subscribed && hasOtherSitesCommit(position, update.site)) {
                group.facts = group.facts.addTrait(GroupFacts.Trait.SHARES_TOPICS);
            }
            position.clearFlags(Flag.OVERWRITTEN);
            if (subscribed
                    && position.hasOwnCommit()
                    && !formerTopics.contains(position.partition.topic())
                    && !CommitRules.hasRecentCommit(position.lastCommitTimeMs, update.settings, changed.timeMs())) {
                position.setFlag(Flag.RESTARTED, true);
            }
            if (departure && formerTopics.contains(position.partition.topic())) {
                // The recent commits were the members', not those of an assign() consumer.
                position.lastCommitTimeMs = 0;
                position.overlap = null;
                position.clearFlags(Flag.UNFETCHED, Flag.RESTORED_UNDER_MEMBERS);
            }
            // A successor cannot translate again under the new members, and would lose the clamped position.
            boolean urgent = subscribed && position.unclamped != null && position.hasTranslation();
            update.write(
                    position, GroupListener.PLAN | (urgent ? GroupListener.STORE | GroupListener.STORE_AT_ONCE : 0), 0);
        }
    }

    private static boolean hasOtherSitesCommit(Position position, String site) {
        for (Checkpoint checkpoint : position.checkpoints) {
            if (!checkpoint.getSite().equals(site) && !checkpoint.version().seed()) {
                return true;
            }
        }
        return false;
    }

    /** Members keep the offsets of a group that has commits from expiring, even if they commit nothing. */
    static void recordMembers(GroupUpdate update, long timeMs) {
        Group group = update.group;
        if (group.facts.activeUntilMs() != 0 && !group.isSuspended(timeMs)) {
            group.facts = group.facts.addActivity(timeMs, update.settings.getRefreshIntervalMs());
        }
    }

    static void recordCompactedSubscription(GroupUpdate update, Set<String> patterns) {
        LocalFacts local = update.local;
        Group group = update.group;
        if (local.runTopics.isEmpty() || local.subscriptionCompacted) {
            local.subscriptionCompacted = true;
            group.facts =
                    group.facts.addSubscription(Set.of(), patterns).addTrait(GroupFacts.Trait.SUBSCRIPTION_UNKNOWN);
            group.readPositions().stream()
                    .filter(Position::hasOwnCommit)
                    .forEach(position -> recordCommit(update, position));
        }
    }

    /** A commit ends a move. Members read whole topics, so it also shows one topic of a compacted subscription. */
    static void recordCommit(GroupUpdate update, Position position) {
        Group group = update.group;
        LocalFacts local = update.local;
        local.moveAccepted = false;
        if (local.subscriptionCompacted) {
            group.facts = group.facts.addSubscription(Set.of(position.partition.topic()), Set.of());
        } else if (!local.memberTopics.isEmpty() && !group.facts.traits().contains(GroupFacts.Trait.SUBSCRIBES)) {
            // A delete-group command has discarded the facts.
            group.facts = group.facts
                    .addSubscription(local.memberTopics, local.patterns)
                    .addTrait(GroupFacts.Trait.SUBSCRIBES);
        }
    }

    /** Forgets the subscription of members that have left, because the group was deleted. */
    static void forgetRun(GroupUpdate update) {
        update.local.runTopics = update.local.memberTopics;
        update.local.subscriptionCompacted = false;
    }

    static void addSeeds(GroupUpdate update, GroupEvent.SeedsSelected selected) {
        Group group = update.group;
        if (!SeedSelector.isSeedable(group, selected.timeMs())) {
            return;
        }
        update.local.seeded = true;
        Map<String, Integer> topics = new HashMap<>();
        for (Seed seed : selected.seeds()) {
            if (seed.reason() == Seed.Reason.INFERRED) {
                topics.merge(
                        seed.partition().topic(),
                        seed.newAtOrigin() ? seed.partition().partition() : Integer.MAX_VALUE,
                        Math::min);
            }
            Position position = update.read(seed.partition());
            boolean exported = position.hasUncommittedSeed();
            if (seed.reason() == Seed.Reason.RESET_POLICY
                    || (!exported && !position.listVersions().isEmpty())) {
                continue;
            }
            if (exported) {
                position.setFlag(Flag.SEEDED, true);
            } else if (seed.reason() == Seed.Reason.LATEST) {
                Version version = Version.of(update.site, update.createRootLineage())
                        .toFallback()
                        .toSeed();
                RemovalRules.addSeedCommit(update, position, version, PendingCommit.LOG_END, selected.timeMs());
            } else {
                position.state = position.state == State.RESET_POLICY ? State.ABSENT : position.state;
                position.setFlag(Flag.SEEDED, true);
                position.setFlag(Flag.SEED_SPECULATIVE, seed.reason().isSpeculative());
            }
            update.write(position, GroupListener.CHECK_TOPIC, 0);
        }
        // A site that learns of the group later could not tell which topics are younger than the group.
        group.facts = group.facts.addInferredTopics(topics);
    }
}
