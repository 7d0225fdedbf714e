package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.position.shell.DetachedShard;
import io.sitemirror.worker.position.wire.CheckpointEncoder;
import io.sitemirror.worker.position.wire.MessageCompression;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.CheckpointRequest;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.proto.PositionsRequest;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** No message of North may end East's workers or stop the positions that they import from Harbor. */
public class PositionMessageFuzzTest extends PositionScenario {
    /** A checkpoint of the scenario's group. Encoding it yields consistent columns, which mutation rarely does. */
    public record Row(
            int siteIndex,
            @NotNull CheckpointGeneration generation,
            long counter,
            int partition,
            int leaderEpoch,
            long offset) {}

    public static void fuzzerTestOneInput(
            @NotNull @WithSize(max = 4) List<@NotNull Row> rows,
            CheckpointUpdate additionalFields,
            @NotNull @WithSize(max = 4) List<@NotNull CheckpointRequest> requests,
            @NotNull String groupPattern,
            boolean resolvesConflict) {
        PositionsRequest query = PositionsRequest.newBuilder()
                .setGroupPattern(groupPattern)
                .addAllResolveGroups(resolvesConflict ? List.of(GROUP) : List.of())
                .build();
        PositionMessageFuzzTest scenario = new PositionMessageFuzzTest();
        scenario.startGroupAtNorth();
        scenario.injectUpdate(
                rows, Objects.requireNonNullElse(additionalFields, CheckpointUpdate.getDefaultInstance()));
        requests.forEach(request ->
                scenario.mesh.network.injectRequest("east", "north", Service.CHECKPOINTS, request.toByteArray()));
        scenario.harbor.commitPosition("other", ORIGIN, 7);
        scenario.mesh.advanceSeconds(3);
        scenario.sendQuery(query);
        scenario.sendQuery(query.toBuilder().setGroup(GROUP).build());
        assertThat(scenario.east.fetchPosition("other", ORIGIN)).isEqualTo(7);
    }

    @Test
    void targetReachesTheTranslation() {
        injectUpdate(
                List.of(new Row(0, CheckpointGeneration.getDefaultInstance(), Long.MAX_VALUE, 0, 0, 42)),
                CheckpointUpdate.getDefaultInstance());
        mesh.advanceSeconds(1);

        assertPositions(42, 42, 42);
    }

    private void injectUpdate(List<Row> rows, CheckpointUpdate additionalFields) {
        CheckpointEncoder encoder = new CheckpointEncoder();
        for (Row row : rows) {
            String site = SimulatedMesh.SITE_NAMES.get(Math.floorMod(row.siteIndex(), SimulatedMesh.SITE_NAMES.size()));
            WireVersion version = DetachedShard.decodeVersion(row.generation().toBuilder()
                    .setSite(site)
                    .putCounters(site, row.counter())
                    .build());
            encoder.addCheckpoint(
                    GROUP,
                    new OriginPartition(ORIGIN, "orders", row.partition() % 2),
                    new WireCheckpoint(
                            version, new OriginPosition(new Uuid(1, 1), row.leaderEpoch(), row.offset()), ""));
        }
        mesh.network.injectResponse(
                "east",
                "north",
                Service.CHECKPOINTS,
                MessageCompression.compress(
                        encoder.finishUpdate().mergeFrom(additionalFields).build()));
    }

    /** Sends {@code query} as a command at East and as a worker of North. */
    private void sendQuery(PositionsRequest query) {
        for (String site : List.of("east", "north")) {
            for (AbstractSite.Worker worker : east.workers) {
                mesh.network
                        .connectClient(site, "east", worker.membership.getSelf().address(), Service.POSITIONS)
                        .send(query.toBuilder().setForwarded(true).build());
            }
        }
        mesh.simulation.advanceTime(Duration.ofMillis(10));
    }
}
