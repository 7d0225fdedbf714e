package io.sitemirror.gateway.site;

import io.sitemirror.worker.route.Route;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The groups, members and commits that a coordinator has accepted through this gateway, in any generation. Thread-safe. */
public final class MemberRegistry {
    /** For a member whose session timeout this gateway has not seen. */
    public static final int UNKNOWN_TIMEOUT = 0;

    /** Kafka's default for every group protocol. */
    private static final int DEFAULT_SESSION_TIMEOUT_MS = 45_000;

    private static final Duration GROUP_RETENTION = Duration.ofHours(24);
    private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);
    private static final int MAX_ENTRY_COUNT = 500_000;

    private record MemberKey(String groupId, String memberId) {}

    private record CommitKey(String groupId, TopicPartition virtualPartition) {}

    private record GroupKey(String groupId, String site) {}

    private record Membership(Route route, int sessionTimeoutMs, long contactNanos) {
        boolean isExpired(long nowNanos) {
            return nowNanos - contactNanos > TimeUnit.MILLISECONDS.toNanos(sessionTimeoutMs);
        }
    }

    /** The members of one generation of a classic group, and their handover to {@code movedRoute} once that has begun. */
    private record Roster(
            Route route,
            int generationId,
            List<String> memberIds,
            @Nullable Route movedRoute,
            @Nullable MovingGroup move) {}

    private final Map<String, Roster> rosters = new ConcurrentHashMap<>();
    private final Map<MemberKey, Membership> memberships = new ConcurrentHashMap<>();
    private final Map<GroupKey, Long> groupContactNanos = new ConcurrentHashMap<>();
    private final Map<CommitKey, Long> highestPositions = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;
    private final AtomicLong sweepNanos;

    public MemberRegistry(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        sweepNanos = new AtomicLong(nanoClock.getAsLong());
    }

    /** Records that the coordinator at the site of {@code route} has accepted a request of the member. */
    public void recordMember(Route route, String groupId, String memberId, int sessionTimeoutMs) {
        long nowNanos = nanoClock.getAsLong();
        removeExpiredEntries(nowNanos);
        MemberKey key = new MemberKey(groupId, memberId);
        Membership previous = memberships.get(key);
        int knownTimeoutMs = previous == null ? DEFAULT_SESSION_TIMEOUT_MS : previous.sessionTimeoutMs();
        if (previous != null || memberships.size() < MAX_ENTRY_COUNT) {
            memberships.put(
                    key,
                    new Membership(
                            route, sessionTimeoutMs == UNKNOWN_TIMEOUT ? knownTimeoutMs : sessionTimeoutMs, nowNanos));
        }
        GroupKey groupKey = new GroupKey(groupId, route.activeSite());
        if (groupContactNanos.replace(groupKey, nowNanos) == null && groupContactNanos.size() < MAX_ENTRY_COUNT) {
            groupContactNanos.put(groupKey, nowNanos);
        }
    }

    /** Records a successful SyncGroup request. {@code memberIds} is empty unless it was the leader's. */
    public void recordGeneration(Route route, String groupId, int generationId, List<String> memberIds) {
        rosters.compute(groupId, (unused, known) -> {
            if (!memberIds.isEmpty() && rosters.size() < MAX_ENTRY_COUNT && isComplete(groupId, memberIds)) {
                return new Roster(route, generationId, memberIds, null, null);
            }
            return known != null && known.route().equals(route) && known.generationId() == generationId ? known : null;
        });
    }

    /** Returns null unless all of the group's last members have joined through this gateway, before {@code route}. */
    public @Nullable MovingGroup findMovingGroup(Route route, String groupId) {
        Roster roster = rosters.computeIfPresent(
                groupId,
                (unused, known) -> route.supersedes(known.route()) && route.supersedes(known.movedRoute())
                        ? new Roster(
                                known.route(),
                                known.generationId(),
                                known.memberIds(),
                                route,
                                new MovingGroup(known.memberIds().size()))
                        : known);
        return roster == null ? null : roster.move();
    }

    public void removeMember(String groupId, String memberId) {
        memberships.remove(new MemberKey(groupId, memberId));
    }

    /** Returns the site at which the member was accepted before {@code route} and within its session timeout, or null. */
    public @Nullable String findFormerSite(Route route, String groupId, String memberId) {
        Membership membership = memberships.get(new MemberKey(groupId, memberId));
        return membership == null
                        || !route.supersedes(membership.route())
                        || membership.isExpired(nanoClock.getAsLong())
                ? null
                : membership.route().activeSite();
    }

    /** Returns whether the group has had members at another site than that of {@code route}. */
    public boolean hasRunElsewhere(Route route, String groupId) {
        return route.slots().sites().stream()
                .anyMatch(site ->
                        !site.equals(route.activeSite()) && groupContactNanos.containsKey(new GroupKey(groupId, site)));
    }

    /** Records that a coordinator has accepted a commit of a consumer without a membership. */
    public void recordCommit(String groupId, TopicPartition virtualPartition, long position) {
        if (highestPositions.size() >= MAX_ENTRY_COUNT) {
            highestPositions.clear();
        }
        highestPositions.merge(new CommitKey(groupId, virtualPartition), position, Math::max);
    }

    /** Returns whether {@code position} is the highest one that {@link #recordCommit} has recorded. */
    public boolean isHighestCommit(String groupId, TopicPartition virtualPartition, long position) {
        return highestPositions.getOrDefault(new CommitKey(groupId, virtualPartition), -1L) == position;
    }

    private boolean isComplete(String groupId, List<String> memberIds) {
        return memberIds.stream().allMatch(memberId -> memberships.containsKey(new MemberKey(groupId, memberId)));
    }

    private void removeExpiredEntries(long nowNanos) {
        long lastNanos = sweepNanos.get();
        if (nowNanos - lastNanos > SWEEP_INTERVAL.toNanos() && sweepNanos.compareAndSet(lastNanos, nowNanos)) {
            memberships.values().removeIf(membership -> membership.isExpired(nowNanos));
            rosters.entrySet()
                    .removeIf(entry -> entry.getValue().memberIds().stream()
                            .noneMatch(memberId -> memberships.containsKey(new MemberKey(entry.getKey(), memberId))));
            groupContactNanos.values().removeIf(contactNanos -> nowNanos - contactNanos > GROUP_RETENTION.toNanos());
        }
    }
}
