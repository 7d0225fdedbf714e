package io.sitemirror.worker.position.shell;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports what workers of 023d4171 send. */
class LegacyImportTest {
    private static final TopicPartition PARTITION = new TopicPartition("north.orders", 0);

    private final DetachedShard shard = new DetachedShard(
            MirrorScope.of("east", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED),
            new ManualScheduler(),
            null);

    @ParameterizedTest
    @CsvSource({"north, 96, 96", "north, 50, 79", "harbor, 96, 79"})
    void lowerRunCounterCountsOnlyForAnAdvanceFromItsOwnSite(String sender, long offset, long expectedOffset) {
        importNorthsCheckpoint("north", 1_800_000_047, 79);

        importNorthsCheckpoint(sender, 1, offset);

        assertThat(shard.engine.findPosition("billing", PARTITION).checkpoints)
                .map(checkpoint -> checkpoint.progress().position().offset())
                .containsExactly(expectedOffset);
    }

    private void importNorthsCheckpoint(String sender, long runCounter, long offset) {
        CheckpointGeneration version = CheckpointGeneration.newBuilder()
                .setSite("north")
                .putCounters("north", runCounter)
                .setStartId(7)
                .build();
        WireCheckpoint checkpoint =
                new WireCheckpoint(VersionEntry.fromProto(version), new OriginPosition(new Uuid(1, 1), 0, offset), "");
        shard.engine.importRow(sender, new CheckpointDecoder.Row("billing", PARTITION, checkpoint, List.of()));
    }
}
