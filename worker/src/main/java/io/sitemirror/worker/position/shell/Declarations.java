package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.config.GroupSubscription;
import io.sitemirror.worker.config.LinearPatterns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds what groups are declared to read in one scope. It matches each pattern with the topics only once. */
final class Declarations {
    /** The sorted {@code localTopics} are the mirrored topics that {@code originNames} accepts. With {@code hasExcludedTopic}, it also accepts one of this site that is not mirrored. */
    record Declaration(Predicate<String> originNames, List<String> localTopics, boolean hasExcludedTopic) {}

    private final Map<GroupSubscription, Declaration> configured = new HashMap<>();
    private final MirrorScope scope;
    private final @Nullable Declaration requested;

    /** A {@code topicPattern} that is not empty replaces {@code groups.subscriptions} for all groups. */
    Declarations(MirrorScope scope, String topicPattern) {
        this.scope = scope;
        requested = topicPattern.isEmpty()
                ? null
                : matchTopics(scope, LinearPatterns.compilePattern(topicPattern)::matches);
    }

    Optional<Declaration> findDeclaration(String group) {
        return requested != null
                ? Optional.of(requested)
                : scope.groups()
                        .findSubscription(group)
                        .map(subscription -> configured.computeIfAbsent(
                                subscription, unused -> matchTopics(scope, subscription.topics()::matches)));
    }

    private static Declaration matchTopics(MirrorScope scope, Predicate<String> originNames) {
        return new Declaration(
                originNames,
                scope.topics().entrySet().stream()
                        .filter(entry -> originNames.test(entry.getValue().originName()))
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList(),
                scope.excludedTopics().stream()
                        .anyMatch(name -> !name.startsWith("__") && !scope.isCopyName(name) && originNames.test(name)));
    }
}
