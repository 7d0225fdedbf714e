package io.sitemirror.worker.route;

import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps group members from outliving their generation. A site that served a route earlier still lists the members of that
 * time, and their groups would wait for their sessions to expire.
 */
public final class FormerMembers {
    private static final Logger LOG = LoggerFactory.getLogger(FormerMembers.class);
    private static final String TAG_PREFIX = "@sitemirror-route-";

    private FormerMembers() {}

    /** Returns the client ID under which a client joins a group, by which its member is recognized later. */
    public static String tagClientId(String clientId, Route route) {
        return clientId + TAG_PREFIX + route.name();
    }

    /**
     * Removes the members of each group at the route's new site that has only members of that route, and the route's
     * static members of any other, which would be fenced when they return with another member ID. A member that is
     * still running rejoins. A failure is logged, because it only delays the group.
     */
    public static void removeMembers(Admin admin, Route route) {
        try {
            List<String> groupIds = admin.listGroups(ListGroupsOptions.forConsumerGroups()).valid().get().stream()
                    .filter(group -> group.groupState().orElse(GroupState.UNKNOWN) != GroupState.EMPTY)
                    .map(GroupListing::groupId)
                    .toList();
            Map<String, KafkaFuture<Void>> removals = new HashMap<>();
            for (var entry :
                    admin.describeConsumerGroups(groupIds).describedGroups().entrySet()) {
                try {
                    selectRemoval(entry.getValue().get().members(), route)
                            .ifPresent(options -> removals.put(
                                    entry.getKey(),
                                    admin.removeMembersFromConsumerGroup(entry.getKey(), options)
                                            .all()));
                } catch (ExecutionException | KafkaException e) {
                    logFailure(entry.getKey(), route, e);
                }
            }
            for (var removal : removals.entrySet()) {
                try {
                    removal.getValue().get();
                } catch (ExecutionException e) {
                    logFailure(removal.getKey(), route, e);
                }
            }
        } catch (ExecutionException e) {
            throw new KafkaException("Cannot list the groups at " + route.activeSite(), e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }

    /**
     * Returns those of {@code groupIds} that have a member of the route at the site of {@code admin}.
     *
     * @throws KafkaException if that is unknown for one of them
     */
    public static List<String> selectRouteGroups(Admin admin, Route route, List<String> groupIds) {
        List<String> routeGroupIds = new ArrayList<>();
        admin.describeConsumerGroups(groupIds).describedGroups().forEach((groupId, description) -> {
            try {
                if (TopicAdmin.getResult(description).members().stream()
                        .anyMatch(member -> isRouteMember(member, route))) {
                    routeGroupIds.add(groupId);
                }
            } catch (GroupIdNotFoundException e) {
                LOG.debug("Group '{}' has no members", groupId);
            }
        });
        return routeGroupIds.stream().sorted().toList();
    }

    /** Kafka's admin client names a single member only by its instance ID. */
    private static Optional<RemoveMembersFromConsumerGroupOptions> selectRemoval(
            Collection<MemberDescription> members, Route route) {
        if (!members.isEmpty() && members.stream().allMatch(member -> isRouteMember(member, route))) {
            return Optional.of(new RemoveMembersFromConsumerGroupOptions());
        }
        List<MemberToRemove> staticMembers = members.stream()
                .filter(member -> isRouteMember(member, route))
                .flatMap(member -> member.groupInstanceId().stream())
                .map(MemberToRemove::new)
                .toList();
        return staticMembers.isEmpty()
                ? Optional.empty()
                : Optional.of(new RemoveMembersFromConsumerGroupOptions(staticMembers));
    }

    private static boolean isRouteMember(MemberDescription member, Route route) {
        return member.clientId().endsWith(tagClientId("", route));
    }

    private static void logFailure(String groupId, Route route, Exception failure) {
        LOG.warn(
                "Group '{}' may wait for its former members at {}: {}",
                groupId,
                route.activeSite(),
                failure.toString());
    }
}
