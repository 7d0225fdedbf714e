package io.sitemirror.worker.position.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.sitemirror.worker.proto.CopyReaders;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedQueryTest {
    private static final List<String> GROUPS =
            IntStream.range(0, 100).mapToObj(index -> "group-" + index).toList();

    @Test
    void firstRequestMatchesOnlyASampleOfManySelectedGroups() {
        List<String> names = new AbstractList<>() {
            @Override
            public String get(int index) {
                assertThat(index).as("index of a matched name").isLessThan(GroupPage.MAX_GROUP_COUNT);
                return "group-" + index;
            }

            @Override
            public int size() {
                return 100_000;
            }
        };

        GroupPage.Selection selection =
                new GroupPage(0, 1).selectGroups("group-.*", new GroupMatcher(Duration.ofDays(1)), () -> names);

        assertThat(selection.requiredCount()).isEqualTo(34);
    }

    @Test
    void groupsOfAWorkerThatIgnoresPagesAreReportedOnce() throws Exception {
        PositionsResponse merged = queryPages(PositionsRequest.getDefaultInstance(), request -> {
            PositionsResponse.Builder response = PositionsResponse.newBuilder().addSites("north");
            GROUPS.forEach(group -> response.addGroupsBuilder().setGroup(group));
            response.addCopyReadersBuilder().setSite("north").addAllGroups(GROUPS);
            return (request.getPageCount() < 3 ? response.addRequiredPageCounts(3) : response).build();
        });

        assertThat(merged.getSitesList()).containsExactly("north");
        assertThat(merged.getGroupsList()).map(GroupSummary::getGroup).containsExactlyInAnyOrderElementsOf(GROUPS);
        assertThat(merged.getCopyReadersList())
                .flatMap(CopyReaders::getGroupsList)
                .containsExactlyInAnyOrderElementsOf(GROUPS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void siteThatMissesOnePageIsIncomplete(int missedIndex) throws Exception {
        PositionsResponse merged = queryPages(
                PositionsRequest.getDefaultInstance(),
                request -> PositionsResponse.newBuilder()
                        .addAllRequiredPageCounts(request.getPageCount() < 3 ? List.of(2, 3) : List.of())
                        .addAllCompleteSites(
                                request.getPageIndex() == missedIndex ? List.of("east") : List.of("east", "north"))
                        .build());

        assertThat(merged.getCompleteSitesList()).containsExactly("east");
    }

    @Test
    void refusesAReportBeyondThePageLimit() {
        assertThatIOException()
                .isThrownBy(() -> queryPages(
                        PositionsRequest.getDefaultInstance(),
                        request -> PositionsResponse.newBuilder()
                                .addRequiredPageCounts(5_000)
                                .build()))
                .withMessageContaining("matches fewer groups");
    }

    @Test
    void onlyOnePageWaitsForADarkSiteAndOnlyAPageWithAPendingLookupIsRepeated() throws Exception {
        List<PositionsRequest> requests = new ArrayList<>();

        PositionsResponse merged = queryPages(PositionsRequest.getDefaultInstance(), request -> {
            requests.add(request);
            PositionsResponse.Builder response = PositionsResponse.newBuilder()
                    .addAllSites(List.of("east", "north"))
                    .addCompleteSites("east");
            GROUPS.forEach(group ->
                    response.addGroupsBuilder().setSite("east").setGroup(group).setLookupPending(requests.size() == 3));
            return (request.getPageCount() < 3 ? response.addRequiredPageCounts(3) : response).build();
        });

        assertThat(requests).map(PositionsRequest::getPageIndex).containsExactly(0, 0, 1, 1, 2);
        assertThat(requests).map(PositionsRequest::getOmittedSitesCount).containsExactly(0, 0, 1, 1, 1);
        assertThat(new FailoverRun("east", MoveRequest.createPreview(".*")).needsSecondQuery(merged))
                .isFalse();
    }

    @Test
    void pagesAcceptTheLogStartsThatTheFirstRequestHasLookedUp() throws Exception {
        List<Long> agesMs = new ArrayList<>();

        queryPages(PositionsRequest.getDefaultInstance(), request -> {
            agesMs.add(request.getQueryAgeMs());
            return PositionsResponse.newBuilder()
                    .addAllRequiredPageCounts(request.getPageCount() < 2 ? List.of(2) : List.of())
                    .build();
        });

        assertThat(agesMs).hasSize(3).startsWith(0L);
        assertThat(agesMs.subList(1, 3)).allMatch(ageMs -> ageMs > 0);
    }

    private static PositionsResponse queryPages(PositionsRequest request, PagedQuery.Sender sender)
            throws IOException, InterruptedException {
        return new PagedQuery(sender, PollingClock.SYSTEM, Runnable::run).queryAllPages(request);
    }
}
