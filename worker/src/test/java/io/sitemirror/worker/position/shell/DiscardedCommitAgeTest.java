package io.sitemirror.worker.position.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.core.VersionVector;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** North has lost a rewind with its stored state, so East discards its later commit until North has got the rewind back. */
class DiscardedCommitAgeTest {
    private static final TopicPartition PARTITION = new TopicPartition("north.orders", 0);

    private final ManualScheduler clock = new ManualScheduler();
    private final DetachedShard shard = new DetachedShard(
            MirrorScope.of("east", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED), clock, null);

    @Test
    void groupsAgeIncludesTheDiscardedCommitUntilItIsSentAgain() {
        List<Long> starts = List.of(1L);
        Lineage started = new Lineage(0, starts, VersionVector.EMPTY);
        Lineage rewound = new Lineage(0, starts, VersionVector.of(Map.of("north", 2L)));
        importCheckpoint(rewound, 35);
        importCheckpoint(started, 43);

        assertThat(queryAgeAfter(Duration.ofMinutes(2))).isEqualTo(120_000);

        importCheckpoint(rewound, 43);
        assertThat(queryAgeAfter(Duration.ofSeconds(1))).isZero();
    }

    private void importCheckpoint(Lineage lineage, long offset) {
        OriginPosition position = new OriginPosition(new Uuid(1, 1), 0, offset);
        Checkpoint checkpoint = new Checkpoint(Version.of("north", lineage), Progress.of(position), "", 0);
        WireCheckpoint wire =
                new WireCheckpoint(VersionEntry.of(checkpoint, VersionEntry.LegacyDetails.NONE), position, "");
        shard.engine.importRow("north", new CheckpointDecoder.Row("billing", PARTITION, wire, List.of()));
    }

    /** The imports from North remain complete. */
    private long queryAgeAfter(Duration delay) {
        clock.advanceTime(delay);
        shard.progress.setReceived(Map.of("north", clock.getNanoTime()));
        shard.progress.beginTransaction(0, 0);
        shard.progress.finishTransaction(true);
        PositionsResponse.Builder response = PositionsResponse.newBuilder();
        PositionsRequest request =
                PositionsRequest.newBuilder().setGroup("billing").build();
        shard.engine.describeGroups(
                new ShardEngine.GroupQuery("east", request, group -> true, TopicCatalog.NOT_LOADED), response);
        return response.getGroups(0).getAgeMsOrThrow("north");
    }
}
