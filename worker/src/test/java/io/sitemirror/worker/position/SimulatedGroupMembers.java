package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The members of the groups of a {@link SimulatedGroupCoordinator}. Each change appends the broker's records. */
final class SimulatedGroupMembers {
    /**
     * One consumer.
     *
     * @param pattern the pattern of a KIP-848 member, which the broker resolves; null for a classic member
     */
    record Member(String group, String id, @Nullable String pattern) {}

    private final Map<Member, List<String>> topicsByMember = new LinkedHashMap<>();
    private final SimulatedGroupCoordinator coordinator;

    SimulatedGroupMembers(SimulatedGroupCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    boolean hasMembers(String group) {
        return topicsByMember.keySet().stream()
                .anyMatch(member -> member.group().equals(group));
    }

    /** Adds or updates {@code member}, whose subscription matches {@code topics}, and returns the log offset. */
    long subscribe(Member member, List<String> topics) {
        topicsByMember.put(member, topics);
        if (member.pattern() == null) {
            return appendClassicGroup(member.group());
        }
        appendRecord(
                member.group(), CoordinatorRecords.createPatternMember(member.group(), member.id(), member.pattern()));
        return appendRecord(
                member.group(), CoordinatorRecords.createPatternMatches(member.group(), member.pattern(), topics));
    }

    /** Removes a member that has left, or whose session has expired. */
    void removeMember(Member member) {
        if (topicsByMember.remove(member) == null) {
            return;
        }
        if (member.pattern() == null) {
            appendClassicGroup(member.group());
            return;
        }
        appendRecord(member.group(), CoordinatorRecords.createPatternMember(member.group(), member.id(), null));
        if (!hasMembers(member.group())) {
            appendRecord(
                    member.group(), CoordinatorRecords.createPatternMatches(member.group(), member.pattern(), null));
        }
    }

    private long appendClassicGroup(String group) {
        return coordinator.setSubscribedTopics(
                group,
                topicsByMember.entrySet().stream()
                        .filter(entry -> entry.getKey().group().equals(group))
                        .flatMap(entry -> entry.getValue().stream())
                        .toList());
    }

    private long appendRecord(String group, LogRecord record) {
        return coordinator.getLog(GroupRecord.TOPIC, group).appendRecords(List.of(record));
    }
}
