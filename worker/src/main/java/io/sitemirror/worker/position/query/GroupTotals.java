package io.sitemirror.worker.position.query;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The counts of a set of assessed groups.
 *
 * @param actionCounts counts each group once, and has every action
 * @param stateCounts counts a group in the state of each of its findings
 * @param skippedRecordCount the sum over the groups whose count is known
 * @param repeatedRecordCount the same
 */
public record GroupTotals(
        int groupCount,
        Map<Action, Integer> actionCounts,
        Map<FailoverReport.State, Integer> stateCounts,
        long skippedRecordCount,
        int unknownSkipGroupCount,
        long repeatedRecordCount,
        int unknownRepeatGroupCount) {
    public static GroupTotals countGroups(List<FailoverReport.Group> groups) {
        Map<Action, Integer> actionCounts = new EnumMap<>(Action.class);
        Map<FailoverReport.State, Integer> stateCounts = new EnumMap<>(FailoverReport.State.class);
        EnumSet.allOf(Action.class).forEach(action -> actionCounts.put(action, 0));
        for (FailoverReport.Group group : groups) {
            actionCounts.merge(group.action(), 1, Integer::sum);
            group.listStates().forEach(state -> stateCounts.merge(state, 1, Integer::sum));
        }
        LongSummaryStatistics skips = summarizeKnownCounts(groups, FailoverReport.Group::skippedRecordCount);
        LongSummaryStatistics repeats = summarizeKnownCounts(groups, FailoverReport.Group::repeatedRecordCount);
        return new GroupTotals(
                groups.size(),
                actionCounts,
                stateCounts,
                skips.getSum(),
                groups.size() - (int) skips.getCount(),
                repeats.getSum(),
                groups.size() - (int) repeats.getCount());
    }

    GroupTotals addTotals(GroupTotals other) {
        return new GroupTotals(
                groupCount + other.groupCount,
                addCounts(actionCounts, other.actionCounts),
                addCounts(stateCounts, other.stateCounts),
                skippedRecordCount + other.skippedRecordCount,
                unknownSkipGroupCount + other.unknownSkipGroupCount,
                repeatedRecordCount + other.repeatedRecordCount,
                unknownRepeatGroupCount + other.unknownRepeatGroupCount);
    }

    private static LongSummaryStatistics summarizeKnownCounts(
            List<FailoverReport.Group> groups, Function<FailoverReport.Group, @Nullable Long> getCount) {
        return groups.stream()
                .map(getCount)
                .filter(Objects::nonNull)
                .collect(Collectors.summarizingLong(count -> count));
    }

    private static <K> Map<K, Integer> addCounts(Map<K, Integer> first, Map<K, Integer> second) {
        Map<K, Integer> sums = new TreeMap<>(first);
        second.forEach((key, count) -> sums.merge(key, count, Integer::sum));
        return sums;
    }
}
