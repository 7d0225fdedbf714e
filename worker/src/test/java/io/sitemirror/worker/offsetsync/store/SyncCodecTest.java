package io.sitemirror.worker.offsetsync.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.proto.StoredSyncSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.Uuid;

class SyncCodecTest {
    private static final CopyId COPY = new CopyId(new Uuid(1, 2), 3);

    @Property
    void decodesWhatItEncodes(@ForAll Random random) throws Exception {
        OffsetMap map = createMap(random);
        List<Map.Entry<CopyId, SyncProgress>> batch =
                List.of(Map.entry(COPY, map.getProgressSince(random.nextInt(400))));

        assertThat(SyncCodec.decodeKey(ByteBuffer.wrap(SyncCodec.encodeKey(COPY))))
                .isEqualTo(COPY);
        assertThat(SyncCodec.decodeSnapshot(ByteBuffer.wrap(SyncCodec.encodeSnapshot(map))))
                .isEqualTo(map);
        assertThat(SyncCodec.decodeBatch(ByteBuffer.wrap(SyncCodec.encodeBatch(batch))))
                .isEqualTo(batch);
    }

    @Property(tries = 10_000)
    void corruptRecordIsRejectedOrYieldsAValidMap(@ForAll Random random) {
        OffsetMap map = createMap(random);
        byte[] snapshot = SyncCodec.encodeSnapshot(map);
        byte[] batch = SyncCodec.encodeBatch(List.of(
                Map.entry(COPY, new OffsetMapBuilder(map, 0).build(0, 0, 2).getProgressSince(100))));
        byte[] corrupted = random.nextBoolean() ? snapshot : batch;
        for (int count = random.nextInt(3); count >= 0; count--) {
            corrupted[random.nextInt(corrupted.length)] = (byte) random.nextInt();
        }

        OffsetMap decoded;
        try {
            decoded = SyncCodec.decodeSnapshot(ByteBuffer.wrap(snapshot));
            for (Map.Entry<CopyId, SyncProgress> entry : SyncCodec.decodeBatch(ByteBuffer.wrap(batch))) {
                decoded = decoded.applyProgress(entry.getValue());
            }
        } catch (InvalidProtocolBufferException e) {
            return;
        }
        assertValid(decoded);
        assertValid(decoded.truncateTo(random.nextInt(400)));
    }

    @Example
    void namesAnUnknownFormatVersion() {
        byte[] value =
                StoredSyncSnapshot.newBuilder().setFormatVersion(2).build().toByteArray();

        assertThatThrownBy(() -> SyncCodec.decodeSnapshot(ByteBuffer.wrap(value)))
                .hasMessageContaining("format version is 2");
    }

    @Example
    void snapshotStaysSmallWithAGapAfterEveryRecord() {
        OffsetMapBuilder builder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
        for (long offset = 0; offset < 1_000_000; offset++) {
            builder.replayRecord(offset, new OriginHeader(COPY.topicId(), 0, 2 * offset));
        }

        assertThat(SyncCodec.encodeSnapshot(builder.build(0, 0, 1))).hasSizeLessThan(400);
    }

    private static void assertValid(OffsetMap map) {
        assertThat(map.progress().ranges()).hasSizeLessThanOrEqualTo(OffsetMap.MAX_RANGE_COUNT);
        long previousEnd = 0;
        for (OffsetRange range : map.progress().ranges()) {
            assertThat(new long[] {
                        previousEnd, range.emptyFromOffset(), range.copyOffset(), range.getCopyEndOffset() - 1
                    })
                    .isSorted();
            previousEnd = range.getCopyEndOffset();
        }
        assertThat(previousEnd).isLessThanOrEqualTo(map.progress().copyEndOffset());
    }

    private static OffsetMap createMap(Random random) {
        OffsetMapBuilder builder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
        long copyOffset = 0;
        long originOffset = random.nextLong(1_000, 1L << 50);
        for (int index = 0, count = random.nextInt(200); index < count; index++) {
            copyOffset += random.nextInt(1, 3);
            originOffset += random.nextInt(8) == 0 ? -3 : random.nextInt(1, 3);
            builder.replayRecord(copyOffset, new OriginHeader(COPY.topicId(), index / 20, originOffset));
            if (random.nextInt(6) == 0) {
                originOffset += 5;
                builder.advanceOriginEnd(new OriginPosition(COPY.topicId(), index / 20, originOffset), true);
            }
        }
        return builder.build(0, 0, 1);
    }
}
