package io.sitemirror.worker.position.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.model.VersionVector;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.CheckpointUpdate;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CheckpointCodecTest {
    private static final List<String> SITE_NAMES = List.of("north", "east", "harbor");

    private final CheckpointEncoder encoder = new CheckpointEncoder();
    private final CheckpointDecoder decoder = new CheckpointDecoder("east", "north", CheckpointVersion::fromProto);
    private final Random random = new Random(1);

    @Test
    void roundTripsRandomUpdatesAcrossTableResets() throws IOException {
        for (CheckpointEncoder currentEncoder : List.of(encoder, new CheckpointEncoder())) {
            for (int updateIndex = 0; updateIndex < 200; updateIndex++) {
                List<CheckpointDecoder.Row> expected = Stream.generate(() -> addRandomRow(currentEncoder))
                        .limit(random.nextInt(50))
                        .toList();
                byte[] frame = MessageCompression.compress(
                        currentEncoder.finishUpdate().build());

                assertThat(decoder.decodeUpdate(CheckpointUpdate.parseFrom(MessageCompression.decompress(frame))))
                        .isEqualTo(expected);
            }
        }
    }

    @Test
    void encodesAnAdvanceAsTwoDeltas() {
        Checkpoint checkpoint = Checkpoint.fromWire(addRandomRow(encoder).checkpoint());
        OriginPartition partition = new OriginPartition("north", "other", 0);
        encoder.addCheckpoint(
                "billing", partition, checkpoint.withOffset(1_000_000).toWire());
        encoder.finishUpdate();
        encoder.addCheckpoint(
                "billing", partition, checkpoint.withOffset(1_000_025).toWire());

        assertThat(encoder.finishUpdate().build())
                .isEqualTo(CheckpointUpdate.newBuilder()
                        .addPositionIndexDeltas(1)
                        .addOffsetDeltas(25)
                        .build());
    }

    @Test
    void rejectsInvalidUpdates() {
        addRandomRow(encoder);
        CheckpointUpdate valid = encoder.finishUpdate().build();
        Stream.of(
                        valid.toBuilder()
                                .setGenerations(
                                        0, CheckpointGeneration.newBuilder().setSite("harbor")),
                        valid.toBuilder().setPositionIndexDeltas(0, 5),
                        valid.toBuilder().setOffsetDeltas(0, -1),
                        valid.toBuilder().setPartitionDeltas(0, -1),
                        valid.toBuilder().setGroups(0, "x".repeat(40_000)),
                        valid.toBuilder().setMetadata(0, "x".repeat(5_000)),
                        valid.toBuilder().clearDetailRowDeltas(),
                        valid.toBuilder().clearLeaderEpochs())
                .forEach(update -> assertThatThrownBy(() -> decoder.decodeUpdate(update.build()))
                        .isInstanceOf(IOException.class));
    }

    @Test
    void rejectsMalformedAndOversizedFrames() {
        byte[] oversized = MessageCompression.compress(CheckpointUpdate.newBuilder()
                .addGroups("x".repeat(MessageCompression.MAX_DECOMPRESSED_SIZE))
                .build());
        byte[] valid = MessageCompression.compress(encoder.finishUpdate().build());

        for (byte[] frame : List.of(new byte[0], new byte[20], Arrays.copyOf(valid, valid.length - 1), oversized)) {
            assertThatThrownBy(() -> MessageCompression.decompress(frame)).isInstanceOf(IOException.class);
        }
    }

    private CheckpointDecoder.Row addRandomRow(CheckpointEncoder target) {
        int variant = random.nextInt(4) == 0 ? random.nextInt(3) : 0;
        CheckpointVersion generation = CheckpointVersion.createRewind(
                        List.of(), "north", new Lineage(variant, VersionVector.of(Map.of("east", 1L + variant))), 0)
                .withKind(List.of(CheckpointVersion.Kind.values()).get(variant), variant == 1)
                .withDetails(
                        variant < 2
                                ? CommitDetails.UNKNOWN
                                : new CommitDetails(
                                        List.of("orders.*"),
                                        false,
                                        List.of(new OriginGap(
                                                new OriginPosition(new Uuid(1, 1), 3, 90),
                                                new OriginPosition(new Uuid(2, 2), -1, 0)))));
        Checkpoint checkpoint = new Checkpoint(
                generation,
                new OriginPosition(
                        new Uuid(1, random.nextInt(9) / 8), random.nextInt(9) / 8 - 1, random.nextLong(Long.MAX_VALUE)),
                "é".repeat(random.nextInt(9) / 8));
        String group = "group\n" + random.nextInt(5);
        OriginPartition partition = new OriginPartition(SITE_NAMES.get(random.nextInt(3)), "orders", random.nextInt(4));
        WireCheckpoint sent = new WireCheckpoint(
                generation,
                checkpoint.position(),
                checkpoint.metadata(),
                random.nextInt(9) / 8,
                random.nextBoolean() ? 0 : random.nextLong());
        target.addCheckpoint(group, partition, sent);
        return new CheckpointDecoder.Row(group, partition.toLocalPartition("east"), sent, List.of());
    }
}
