package io.sitemirror.worker.position.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.shell.DetachedShard;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.CheckpointUpdate;
import io.sitemirror.worker.proto.UnionVersion;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CheckpointCodecTest {
    private static final List<String> SITE_NAMES = List.of("north", "east", "harbor");

    private final CheckpointEncoder encoder = new CheckpointEncoder();
    private final CheckpointDecoder decoder = new CheckpointDecoder("east", "north", DetachedShard::decodeVersion);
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
        WireVersion version = addRandomRow(encoder).checkpoint().version();
        Uuid topicId = new Uuid(1, 1);
        OriginPartition partition = new OriginPartition("north", "other", 0);
        encoder.addCheckpoint(
                "billing", partition, new WireCheckpoint(version, new OriginPosition(topicId, 0, 1_000_000), ""));
        encoder.finishUpdate();
        encoder.addCheckpoint(
                "billing", partition, new WireCheckpoint(version, new OriginPosition(topicId, 0, 1_000_025), ""));

        assertThat(encoder.finishUpdate().build())
                .isEqualTo(CheckpointUpdate.newBuilder()
                        .addPositionIndexDeltas(1)
                        .addOffsetDeltas(25)
                        .build());
    }

    /** Workers of 0.3.0 declare field 80 as a {@code map<uint32, fixed64>}, whose entries include a key of 0. */
    @Test
    void historyIdsHaveTheEncodingOfAMap() throws IOException {
        byte[] firstEntry = HexFormat.of().parseHex("82050b" + "0800" + "110700000000000000");
        byte[] secondEntry = HexFormat.of().parseHex("82050b" + "0801" + "110700000000000000");
        addRandomRow(encoder);
        CheckpointUpdate update =
                encoder.finishUpdate().clearHistoryIds().mergeFrom(firstEntry).build();

        assertThat(decoder.decodeUpdate(update).get(0).checkpoint().historyId()).isEqualTo(7);
        assertThat(CheckpointUpdate.newBuilder()
                        .addHistoryIds(CheckpointUpdate.HistoryId.newBuilder()
                                .setMetadataIndex(1)
                                .setId(7))
                        .build()
                        .toByteArray())
                .isEqualTo(secondEntry);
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
        CheckpointGeneration.Builder version = CheckpointGeneration.newBuilder()
                .setSite("north")
                .putCounters("north", 1)
                .putRewinds("east", 1L + variant)
                .setSeed(variant == 1)
                .setUnionVersion(UnionVersion.newBuilder().addStarts(variant + 1));
        if (variant == 2) {
            version.setOnCopy(true)
                    .setInexact(true)
                    .addGapsBuilder()
                    .getStartBuilder()
                    .setOffset(90);
        }
        OriginPosition position = new OriginPosition(
                new Uuid(1, random.nextInt(9) / 8), random.nextInt(9) / 8 - 1, random.nextLong(Long.MAX_VALUE));
        String group = "group\n" + random.nextInt(5);
        OriginPartition partition = new OriginPartition(SITE_NAMES.get(random.nextInt(3)), "orders", random.nextInt(4));
        WireCheckpoint sent = new WireCheckpoint(
                DetachedShard.decodeVersion(version.build()),
                position,
                "é".repeat(random.nextInt(9) / 8),
                random.nextInt(9) / 8,
                random.nextBoolean() ? 0 : random.nextLong());
        target.addCheckpoint(group, partition, sent);
        return new CheckpointDecoder.Row(group, partition.toLocalPartition("east"), sent, List.of());
    }
}
