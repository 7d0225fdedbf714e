package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.SeedSelector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the groups to which a new topic or partition can give a seed. A group keeps its entries until it is removed. */
final class TopicInterests {
    private final Map<String, List<TrackedGroup>> groupsByPrefix = new HashMap<>();
    private final Map<String, List<TrackedGroup>> groupsByPattern = new HashMap<>();
    private final Set<TrackedGroup> declaredGroups = new HashSet<>();
    private final GroupTable table;
    private int groupCount;

    TopicInterests(GroupTable table) {
        this.table = table;
    }

    /** {@code prefixes} is the result of {@link SeedSelector#listTopicPrefixes}. */
    void addGroup(TrackedGroup group, Set<String> prefixes, boolean declared) {
        groupCount += group.indexedPrefixes.isEmpty() && group.indexedPatterns.isEmpty() ? 1 : 0;
        group.indexedPrefixes = addKeys(groupsByPrefix, group, group.indexedPrefixes, prefixes);
        group.indexedPatterns = addKeys(
                groupsByPattern, group, group.indexedPatterns, group.getFacts().patterns());
        if (declared) {
            declaredGroups.add(group);
        }
        if (groupCount > 2 * table.groups.size()) {
            groupCount = table.groups.size();
            for (Map<String, List<TrackedGroup>> index : List.of(groupsByPrefix, groupsByPattern)) {
                index.values().forEach(groups -> groups.removeIf(this::isRemoved));
                index.values().removeIf(List::isEmpty);
            }
            declaredGroups.removeIf(this::isRemoved);
        }
    }

    /** Passes each group that may read the topic {@code localName} to {@code action}, at least once. */
    void forEachGroup(String localName, String originName, Consumer<TrackedGroup> action) {
        List<TrackedGroup> groups = new ArrayList<>();
        for (int length = 1; length <= originName.length(); length++) {
            groups.addAll(groupsByPrefix.getOrDefault(originName.substring(0, length), List.of()));
        }
        groupsByPattern.forEach((expression, matching) -> {
            if (SeedRunner.compilePatterns(List.of(expression)).stream()
                    .anyMatch(pattern -> pattern.matches(localName))) {
                groups.addAll(matching);
            }
        });
        if (table.getScope().groups().subscriptions().stream()
                .anyMatch(declared -> declared.topics().matches(originName))) {
            groups.addAll(declaredGroups);
        }
        groups.stream().filter(group -> !isRemoved(group)).forEach(action);
    }

    private boolean isRemoved(TrackedGroup group) {
        return !group.equals(table.groups.get(group.getName()));
    }

    private static Set<String> addKeys(
            Map<String, List<TrackedGroup>> index, TrackedGroup group, Set<String> knownKeys, Set<String> keys) {
        if (knownKeys.containsAll(keys)) {
            return knownKeys;
        }
        Set<String> allKeys = new HashSet<>(knownKeys);
        for (String key : keys) {
            if (allKeys.add(key.intern())) {
                index.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(group);
            }
        }
        return Set.copyOf(allKeys);
    }
}
