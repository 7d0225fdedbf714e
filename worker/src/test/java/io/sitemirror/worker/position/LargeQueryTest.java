package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.query.FailoverReport;
import io.sitemirror.worker.position.query.MoveRequest;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A command's query of more groups than a worker describes at once. */
class LargeQueryTest {
    private static final int GROUP_COUNT = 9_000;

    private final SimulatedMesh mesh = new SimulatedMesh(1, UnaryOperator.identity());
    private final SimulatedSite north = mesh.sites.get(0);
    private final SimulatedSite east = mesh.sites.get(1);
    private final SimulatedCommands commands = new SimulatedCommands(mesh, report -> {});

    @Test
    void everyGroupIsReportedOnceAndNoWorkerDescribesAllAtOnce() throws Exception {
        mesh.sites.forEach(site -> site.setEndOffset("north", 1_000));
        List<String> groups = IntStream.range(0, GROUP_COUNT)
                .mapToObj(index -> "group-" + index)
                .toList();
        groups.forEach(group -> north.commitPosition(group, "north", 100));
        mesh.advanceSeconds(15);

        PositionsResponse firstPage = commands.sendRequest(
                east,
                PositionsRequest.newBuilder()
                        .setGroupPattern("group-.*")
                        .setPageCount(1)
                        .build());
        FailoverReport report = commands.createClient(east)
                .planFailover(SimulatedCommands.createRequest(MoveRequest.Mode.PREVIEW, "group-.*", null));

        assertThat(firstPage.getGroupsCount()).isZero();
        assertThat(firstPage.getRequiredPageCountsList()).isNotEmpty().allMatch(count -> count > 1);
        assertThat(report.groups().stream().map(FailoverReport.Group::group).toList())
                .isEqualTo(groups.stream().sorted().toList());
        assertThat(report.groups())
                .allMatch(group -> group.positionCount() == 1 && group.sources().equals(List.of("north")));
        assertThat(report.unreachableSites()).isEmpty();
    }
}
