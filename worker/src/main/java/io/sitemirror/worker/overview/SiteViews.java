package io.sitemirror.worker.overview;

import static io.sitemirror.worker.status.Formats.formatAge;
import static io.sitemirror.worker.status.Formats.formatCheckpointAge;
import static io.sitemirror.worker.status.Formats.formatCount;
import static io.sitemirror.worker.status.Formats.formatTimeBefore;

import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.status.TopicStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes all sites, and one site's topics, for people. */
public final class SiteViews {
    private static final int MAX_LISTED_TOPIC_COUNT = 10;

    /** The topic at a site that reports it. */
    private record SiteTopic(String site, TopicStatus topic) {}

    private record SiteFlow(SiteSummary target, SiteStatus.Flow flow) {}

    private SiteViews() {}

    public static List<Section> describeOverview(Instant requestTime, Overview overview) {
        List<Section> sections = new ArrayList<>();
        overview.outages().forEach(outage -> sections.add(describeOutage(outage, overview.sites(), requestTime)));
        sections.add(describeSites(overview));
        sections.add(describeFlows(overview.sites()));
        List<SiteTopic> topics = overview.sites().stream()
                .flatMap(site -> site.worstTopics().stream().map(topic -> new SiteTopic(site.site(), topic)))
                .sorted(Comparator.comparing(SiteTopic::topic, TopicStatus.WORST_FIRST))
                .toList();
        if (!topics.isEmpty()) {
            sections.add(new Section("The worst topics of reachable origins", List.of(), createTopicTable(topics)));
        }
        return sections;
    }

    public static List<Section> describeTopics(String site, TopicReport report) {
        return List.of(
                new Section(
                        "Topics that " + site + " copies",
                        List.of(),
                        Table.of(
                                List.of("From", "Topics", "Lagging", "Blocked", "No topic for producers"),
                                report.origins(),
                                origin -> new Object[] {
                                    origin.origin(),
                                    formatCount(origin.topicCount()),
                                    formatCount(origin.laggingTopicCount()),
                                    formatCount(origin.blockedTopicCount()),
                                    formatCount(origin.absentTopics().size())
                                })),
                new Section(
                        "The copies that are furthest behind",
                        List.of(),
                        createTopicTable(report.streamTopics()
                                .limit(MAX_LISTED_TOPIC_COUNT)
                                .map(topic -> new SiteTopic(site, topic))
                                .toList())));
    }

    private static Section describeOutage(Overview.Outage outage, List<SiteSummary> sites, Instant requestTime) {
        String site = outage.site();
        String unreachableFrom = String.join(" and ", outage.unreachableFrom());
        if (!outage.dark()) {
            boolean running = !outage.reachedBy().isEmpty()
                    || sites.stream().anyMatch(summary -> summary.site().equals(site));
            return new Section(
                    "Site " + site + " is unreachable from " + unreachableFrom + ".",
                    List.of(
                            running
                                    ? "It is running, so only a path is down. Do not move its applications."
                                    : "No third site confirms that, so the link of " + unreachableFrom
                                            + " may be down instead."));
        }
        List<SiteSummary> survivors = sites.stream()
                .sorted(Comparator.comparingLong(summary -> summary.getLagMs(site)))
                .toList();
        List<String> targets = outage.bestTargets();
        return new Section(
                "Site " + site + " is DARK: unreachable from " + unreachableFrom + ".",
                List.of(
                        "Stranded: what was written there after "
                                + formatTimeBefore(requestTime, survivors.get(0).getLagMs(site))
                                + ". It arrives if the site returns with its disks.",
                        targets.isEmpty()
                                ? "It is unknown which survivor holds more."
                                : targets.size() == 1
                                        ? "Better target: " + targets.get(0) + "."
                                        : "Equally good targets: " + String.join(", ", targets) + ".",
                        "Next: make sure that its applications have stopped, and run 'sitemirror audit --lose " + site
                                + "' at the target."));
    }

    private static Section describeSites(Overview overview) {
        Stream<List<String>> answered = overview.sites().stream()
                .map(site -> List.of(
                        site.site(),
                        site.answeringWorkerCount() + " of " + site.workerCount(),
                        formatProblemCounts(site)));
        Stream<List<String>> silent =
                overview.silentSites().stream().map(site -> List.of(site, "no answer", "unknown"));
        return new Section(
                "Sites",
                List.of(),
                new Table(
                        List.of("Site", "Workers", "Problems"),
                        Stream.concat(answered, silent).toList()));
    }

    private static String formatProblemCounts(SiteSummary site) {
        if (site.problemCounts().isEmpty()) {
            return site.answeringWorkerCount() == site.workerCount() ? "none" : "unknown";
        }
        return site.problemCounts().entrySet().stream()
                .map(entry -> formatCount(entry.getValue()) + " " + entry.getKey())
                .collect(Collectors.joining(", "));
    }

    private static Section describeFlows(List<SiteSummary> sites) {
        return new Section(
                "Flows",
                List.of(),
                Table.of(
                        List.of("From", "To", "Partitions", "Records/s", "Backlog", "Lag", "Checkpoint age"),
                        sites.stream()
                                .flatMap(site -> site.flows().stream().map(flow -> new SiteFlow(site, flow)))
                                .sorted(Comparator.<SiteFlow, Boolean>comparing(
                                                entry -> entry.flow().lagMs() <= SiteStatus.MAX_LAG_MS)
                                        .thenComparing(entry -> entry.flow().origin())
                                        .thenComparing(entry -> entry.target().site()))
                                .toList(),
                        entry -> new Object[] {
                            entry.flow().origin(),
                            entry.target().site(),
                            formatCount(entry.flow().partitionCount()),
                            formatCount(Math.round(entry.flow().recordsPerS())),
                            formatCount(entry.flow().backlogRecords()),
                            formatAge(entry.flow().lagMs()),
                            formatCheckpointAge(
                                    entry.target()
                                            .getCheckpointAgeMs(entry.flow().origin()),
                                    entry.target().problemCounts())
                        }));
    }

    private static Table createTopicTable(List<SiteTopic> topics) {
        return Table.of(
                List.of("Topic", "At", "Partitions", "Blocked", "Backlog", "Lag"), topics, entry -> new Object[] {
                    entry.topic().topic(),
                    entry.site(),
                    entry.topic().partitionCount(),
                    entry.topic().blockedPartitionCount(),
                    formatCount(entry.topic().backlogRecords()),
                    formatAge(entry.topic().lagMs())
                });
    }
}
