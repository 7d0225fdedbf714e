package io.sitemirror.worker.overview;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.FailoverRun;
import io.sitemirror.worker.position.query.GroupTotals;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.status.Section;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupViewsTest {
    /** North is dark, and each group but the last reads a topic of its own without a declaration. */
    @Test
    void totalsAndTheWorstGroupFitOnOneScreen() {
        PositionsResponse.Builder response = PositionsResponse.newBuilder()
                .addAllSites(List.of("east", "north"))
                .addCompleteSites("east");
        for (int index = 0; index <= 2_000; index++) {
            response.addGroupsBuilder()
                    .setSite("east")
                    .setGroup(index < 2_000 ? "group-" + index : "zulu")
                    .addSources("north")
                    .putAgeMs("north", 60_000)
                    .putPositionCounts(index < 2_000 ? "EXACT" : "RAISED", 1)
                    .addUnverifiedTopics("north.topic-" + index);
        }
        List<FailoverReport.Group> groups = new FailoverRun("east", MoveRequest.createPreview(".*"))
                .applyResponse(response.build(), 0, Long.MAX_VALUE)
                .groups();

        List<Section> sections = GroupViews.describeGroups(
                "Title",
                GroupTotals.countGroups(groups),
                groups.stream().sorted(FailoverReport.Group.WORST_FIRST).toList());

        assertThat(sections.get(0).table().rows())
                .map(row -> row.subList(0, 2))
                .containsExactly(List.of("decide", "1"), List.of("declare", "2,000"));
        assertThat(sections.get(1).table().rows())
                .hasSize(10)
                .first()
                .matches(row -> row.get(0).equals("zulu"));
        assertThat(sections.get(2).lines())
                .hasSize(2)
                .allMatch(line -> line.startsWith("Group zulu: ") && !line.contains("can start"));
    }
}
