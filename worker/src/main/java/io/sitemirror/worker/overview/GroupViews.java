package io.sitemirror.worker.overview;

import static io.sitemirror.worker.status.Formats.formatAge;
import static io.sitemirror.worker.status.Formats.formatCount;
import static io.sitemirror.worker.status.Formats.formatDuration;
import static io.sitemirror.worker.status.Formats.formatNames;
import static io.sitemirror.worker.status.Formats.formatState;
import static io.sitemirror.worker.status.Formats.formatTimeBefore;

import io.sitemirror.worker.position.query.Action;
import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.Verdict;
import io.sitemirror.worker.status.Formats;
import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.status.TopicStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Describes assessed groups and audits for people: the totals first, and then the worst groups. */
public final class GroupViews {
    /** With the totals and the causes, these fit on one screen. */
    public static final int MAX_LISTED_GROUP_COUNT = 10;

    private GroupViews() {}

    /** Returns the verdict of {@code audit}, without its groups. */
    public static Section describeAudit(Audit audit) {
        List<String> lines = new ArrayList<>(audit.failures());
        lines.add("Records: " + audit.target() + " has those of " + audit.lostSite() + " until "
                + formatTimeBefore(Instant.ofEpochMilli(audit.requestTimeMs()), audit.lagMs()) + " (lag "
                + formatAge(audit.lagMs()) + "). Stranded after that: "
                + formatCount(audit.strandedRecordCount()) + "."
                + (audit.laggingTopics().isEmpty()
                        ? ""
                        : " Furthest behind: "
                                + formatNames(audit.laggingTopics().stream()
                                        .map(TopicStatus::topic)
                                        .toList())
                                + "."));
        lines.add("Positions: " + formatAge(audit.checkpointAgeMs())
                + " old. A running group repeats what it processed after its last checkpoint.");
        return new Section(
                audit.target() + (audit.failures().isEmpty() ? " is" : " is NOT") + " prepared for the loss of "
                        + audit.lostSite() + ".",
                lines);
    }

    /** Describes the groups of each audit, starting with the audit that has the most urgent group. */
    public static List<Section> describeAffectedGroups(List<Audit> audits) {
        return audits.stream()
                .sorted(Comparator.comparing(
                        audit -> audit.groups().stream().findFirst().orElse(null),
                        Comparator.nullsLast(FailoverReport.Group.WORST_FIRST)))
                .flatMap(audit -> describeAffectedGroups(audit).stream())
                .toList();
    }

    private static List<Section> describeAffectedGroups(Audit audit) {
        return describeGroups(
                "Groups of " + audit.lostSite() + ", if they had started at " + audit.target() + " at "
                        + formatTimeBefore(Instant.ofEpochMilli(audit.requestTimeMs()), 0) + ": "
                        + formatCount(audit.totals().groupCount()),
                audit.totals(),
                audit.groups().stream()
                        .filter(group -> group.state() != FailoverReport.State.READY)
                        .toList());
    }

    /** The {@code groups} are in the order of {@link FailoverReport.Group#WORST_FIRST}, and may be fewer than the totals count. */
    public static List<Section> describeGroups(String title, GroupTotals totals, List<FailoverReport.Group> groups) {
        if (totals.groupCount() == 0) {
            return List.of(new Section(title, List.of()));
        }
        Section summary = new Section(
                title,
                List.of("Records skipped: " + formatSum(totals.skippedRecordCount(), totals.unknownSkipGroupCount())
                        + ". Repeated: " + formatSum(totals.repeatedRecordCount(), totals.unknownRepeatGroupCount())
                        + "."),
                Table.of(
                        List.of("Action", "Groups", "Meaning"),
                        totals.actionCounts().entrySet().stream()
                                .filter(entry -> entry.getValue() > 0)
                                .toList(),
                        entry -> new Object[] {
                            formatState(entry.getKey()),
                            formatCount(entry.getValue()),
                            entry.getKey().getInstruction()
                        }));
        List<FailoverReport.Group> listed = groups.subList(0, Math.min(MAX_LISTED_GROUP_COUNT, groups.size()));
        if (listed.isEmpty()) {
            return List.of(summary);
        }
        Section worst = new Section(
                listed.size() < totals.groupCount()
                        ? "The worst " + listed.size() + " of " + formatCount(totals.groupCount())
                                + "; --json lists all"
                        : "Each group",
                List.of(),
                createGroupTable(listed));
        List<String> causes = describeFindings(listed);
        return causes.isEmpty() ? List.of(summary, worst) : List.of(summary, worst, new Section("Causes", causes));
    }

    /** Describes each cause once, for the first of {@code groups} that has it, and names the others. */
    public static List<String> describeFindings(List<FailoverReport.Group> groups) {
        Map<Verdict.Cause, String> descriptions = new LinkedHashMap<>();
        Map<Verdict.Cause, List<String>> otherGroups = new EnumMap<>(Verdict.Cause.class);
        for (FailoverReport.Group group : groups) {
            for (Verdict.Finding finding : group.findings()) {
                if (finding.cause().getState().getAction() == Action.START && group.action() != Action.START) {
                    // Its description says that the group can start.
                    continue;
                }
                if (descriptions.putIfAbsent(finding.cause(), "Group " + group.group() + ": " + finding.describe())
                        != null) {
                    otherGroups
                            .computeIfAbsent(finding.cause(), unused -> new ArrayList<>())
                            .add(group.group());
                }
            }
        }
        otherGroups.forEach(
                (cause, names) -> descriptions.merge(cause, " Likewise " + formatNames(names) + ".", String::concat));
        return List.copyOf(descriptions.values());
    }

    private static Table createGroupTable(List<FailoverReport.Group> groups) {
        return Table.of(
                List.of(
                        "Group",
                        "Action",
                        "State",
                        "From",
                        "Active at",
                        "Checkpoint age",
                        "Clamped",
                        "Skips",
                        "Repeats"),
                groups,
                group -> new Object[] {
                    group.group(),
                    formatState(group.action()),
                    group.listStates().stream().map(Formats::formatState).collect(Collectors.joining(", ")),
                    String.join(",", group.sources()),
                    String.join(",", group.activeSites()),
                    formatDuration(group.checkpointAgeMs()),
                    group.clampedPositionCount() + "/" + group.positionCount(),
                    formatCount(group.skippedRecordCount()),
                    formatCount(group.repeatedRecordCount())
                });
    }

    private static String formatSum(long knownCount, int unknownGroupCount) {
        String unknown =
                "unknown for " + formatCount(unknownGroupCount) + (unknownGroupCount == 1 ? " group" : " groups");
        if (unknownGroupCount == 0) {
            return formatCount(knownCount);
        }
        return knownCount == 0 ? unknown : formatCount(knownCount) + ", and " + unknown;
    }
}
