package io.sitemirror.worker.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.status.TopicStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverviewTest {
    private static final TopicReport NO_TOPICS = new TopicReport(List.of());

    @ParameterizedTest
    @CsvSource({
        "60000, 90000, Better target: east.",
        "90000, 60000, Better target: harbor.",
        "60000, 61000, 'Equally good targets: east, harbor.'"
    })
    void survivorWithTheLaterRecordsIsTheBetterTarget(long eastLagMs, long harborLagMs, String expected) {
        Section outage = describeFirstSection(
                summarize("east", Map.of("north", eastLagMs, "harbor", 0L), "north"),
                summarize("harbor", Map.of("north", harborLagMs, "east", 0L), "north"));

        assertThat(outage.title()).isEqualTo("Site north is DARK: unreachable from east and harbor.");
        assertThat(outage.lines()).contains(expected);
    }

    @Test
    void noTargetIsBetterWhileALagIsUnknown() {
        Section outage = describeFirstSection(
                summarize("east", Map.of("north", SiteStatus.Flow.UNKNOWN_LAG_MS, "harbor", 0L), "north"),
                summarize("harbor", Map.of("north", 60_000L, "east", 0L), "north"));

        assertThat(outage.lines()).contains("It is unknown which survivor holds more.");
    }

    @Test
    void siteThatAThirdOneReachesIsNotDark() {
        Section outage = describeFirstSection(
                summarize("east", Map.of("north", 60_000L, "harbor", 0L), "north"),
                summarize("harbor", Map.of("north", 0L, "east", 0L)));

        assertThat(outage.title()).isEqualTo("Site north is unreachable from east.");
        assertThat(outage.lines()).singleElement().asString().contains("It is running");
    }

    @Test
    void isolatedSiteCallsNoOtherOneDark() {
        Section outage =
                describeFirstSection(summarize("east", Map.of("north", 60_000L, "harbor", 60_000L), "north", "harbor"));

        assertThat(outage.title()).doesNotContain("DARK");
        assertThat(outage.lines()).singleElement().asString().contains("the link of east may be down");
    }

    @Test
    void summaryNamesOnlyTheLaggingTopicsThatItsReceiverMaySee() {
        List<TopicStatus> topics = List.of(
                new TopicStatus("north.current", "north", 1, 0, 0L, 100),
                new TopicStatus("north.secret", "north", 1, 0, 5L, 60_000),
                new TopicStatus("north.orders", "north", 1, 0, 5L, 60_000));

        SiteSummary summary = SiteSummary.summarizeSite(
                Statuses.createStatus("east", Map.of("north", 60_000L)),
                new TopicReport(List.of(new TopicReport.Origin("north", 3, 2, 0, topics, List.of()))),
                topic -> !topic.topic().equals("north.secret"));

        assertThat(summary.worstTopics()).map(TopicStatus::topic).containsExactly("north.orders");
    }

    @ParameterizedTest
    @CsvSource({"0, 8.1 s", "1, 8.1 s (unknown for 1 rewound group)", "2, 8.1 s (unknown for 2 rewound groups)"})
    void checkpointAgeOfAFlowExcludesRewoundGroups(int groupCount, String expected) {
        SiteStatus status =
                Statuses.createStatus("east", Map.of("north", 8_100L), Map.of("position_rewound", groupCount));
        Overview overview = Overview.combineSummaries(
                List.of(SiteSummary.summarizeSite(status, NO_TOPICS, topic -> true)), List.of(), List.of());

        assertThat(SiteViews.describeOverview(Instant.EPOCH, overview))
                .filteredOn(section -> section.title().equals("Flows"))
                .flatMap(section -> section.table().rows())
                .singleElement()
                .satisfies(row -> assertThat(row).endsWith(expected));
    }

    private static SiteSummary summarize(String site, Map<String, Long> lagsMs, String... unreachableSites) {
        return SiteSummary.summarizeSite(
                Statuses.createStatus(site, lagsMs, unreachableSites), NO_TOPICS, topic -> true);
    }

    private static Section describeFirstSection(SiteSummary... sites) {
        return SiteViews.describeOverview(
                        Instant.EPOCH, Overview.combineSummaries(List.of(sites), List.of("north"), List.of()))
                .get(0);
    }
}
