package io.sitemirror.gateway.site;

import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.log.FetchCursor;
import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.LocalPosition;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.ResponseLimit;
import io.sitemirror.gateway.log.SearchingLookup;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.testing.SimulatedLog;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.LogDescription;
import io.sitemirror.worker.proto.StoredHistory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** East numbers its own {@code orders} and its copy of North's from scripted answers of its workers. */
class WorkerProvenanceTest {
    private static final int SLOT = 1;
    private static final Uuid TOPIC_ID = SimulatedLog.getTopicId(0);
    private static final OriginHistory FIRST = OriginHistory.EMPTY.startEpoch(1, TOPIC_ID, 0, 0, HistoryEntry.NO_ID);
    private static final OriginHistory LOST = FIRST.startEpoch(3, TOPIC_ID, 1, 5, 1);
    private static final OriginHistory RESTORED = FIRST.startEpoch(5, TOPIC_ID, 1, 5, 1);

    private final HistoryWitness witness = new HistoryWitness(Set.of("north", "east"));
    private final HistoryWitness.Reader northReader = witness.createReader("north");
    private final SimulatedLog origin = new SimulatedLog(false);
    private final SimulatedLog copy = new SimulatedLog(true);
    private final LogDescription.Builder description = LogDescription.newBuilder()
            .setOriginTopicId(TopicIds.toProto(TOPIC_ID))
            .addSinkProducerIds(SimulatedLog.SINK_PRODUCER_ID);
    private OriginHistory history = FIRST;
    private LongUnaryOperator toOriginOffset = offset -> offset;
    private long recordCount;

    @Test
    void restoredOriginIsServedUnderAnIncarnationAboveThatOfItsLostEpoch() {
        storeAtNorth(1, 1, LOST);
        northReader.publishChanges();
        restoreOrigin();

        assertThat(readOffsets(origin, VirtualOffsets.encodeOffset(0, 1, 7)))
                .hasSize(5)
                .startsWith(VirtualOffsets.encodeOffset(1, 1, 5));
    }

    @Test
    void epochThatOnlyThisGatewayHasServedRaisesItsReplacement() {
        restoreOrigin();
        history = LOST;
        readOffsets(origin, toPosition(5));
        history = RESTORED;

        assertThat(readOffsets(origin, toPosition(5))).startsWith(VirtualOffsets.encodeOffset(1, 1, 5));
    }

    @Test
    void lostEpochThatAnotherSiteRevealsLaterInvalidatesTheLog() {
        restoreOrigin();
        PartitionLog log = openLog(origin);
        storeAtNorth(1, 1, RESTORED);
        northReader.publishChanges();
        assertThat(log.isValid()).isTrue();

        storeAtNorth(2, 2, LOST);
        northReader.publishChanges();
        assertThat(log.isValid()).isFalse();
    }

    @Test
    void entryOfAWriterThatLostARaceRaisesNoIncarnation() {
        storeAtNorth(1, 1, LOST);
        storeAtNorth(2, 2, RESTORED);
        storeAtNorth(3, 2, LOST);
        northReader.publishChanges();
        restoreOrigin();

        assertThat(readOffsets(origin, toPosition(5))).startsWith(VirtualOffsets.encodeOffset(0, 1, 5));
    }

    @Test
    void recordsWithoutAHistoryAreNotServed() {
        origin.appendRecords(5);
        history = OriginHistory.EMPTY;
        assertThatThrownBy(() -> readOffsets(origin, VirtualOffsets.BEGINNING)).hasMessageContaining("no history");

        history = FIRST;
        origin.electLeader();
        origin.appendRecords(5);
        assertThatThrownBy(() -> readOffsets(origin, toPosition(5))).hasMessageContaining("leader epoch 1");
    }

    @Test
    void emptySuccessorOfATopicEndsAfterItsPositions() {
        history = OriginHistory.EMPTY.startEpoch(1, new Uuid(9, 9), 0, 0, HistoryEntry.NO_ID);
        assertThat(new SearchingLookup(origin).findPosition(openLog(origin), 0).join())
                .isEqualTo(VirtualOffsets.encodeOffset(1, 0, 0));
    }

    @Test
    void adoptedRecordsHaveOffsetsOfThisSite() {
        adoptRecords();
        long first = VirtualOffsets.encodeLocalOffset(SLOT, 0);

        assertThat(readOffsets(copy, VirtualOffsets.BEGINNING))
                .containsExactly(first, first + 1, first + 2, toPosition(50));
        assertThat(readOffsets(copy, first + 2)).containsExactly(first + 2, toPosition(50));
        assertThat(readOffsets(copy, toPosition(50))).containsExactly(toPosition(50));
    }

    @Test
    void positionFromAnotherSitePassesNoAdoptedRecord() {
        adoptRecords();

        assertThat(readOffsets(copy, VirtualOffsets.encodeLocalOffset(SLOT - 1, 2)))
                .hasSize(4);
        for (long position : new long[] {toPosition(49), VirtualOffsets.encodeLocalOffset(SLOT + 1, 2)}) {
            assertThatThrownBy(() -> readOffsets(copy, position)).hasMessageContaining("among the adopted records");
        }
    }

    @Test
    void formerTopicWithoutAHistoryPrecedesItsSuccessor() {
        Uuid formerId = new Uuid(1, 7);
        copy.appendCopies(
                CompressionType.NONE, SimulatedLog.SINK_PRODUCER_ID, List.of(new OriginHeader(formerId, 3, 900)));
        copy.appendCopies(0, 0, 1);
        addSegment(0, formerId);
        addSegment(1, TOPIC_ID);

        assertThat(readOffsets(copy, VirtualOffsets.BEGINNING))
                .containsExactly(VirtualOffsets.encodeLocalOffset(SLOT, 0), toPosition(0));
    }

    @Test
    void replacementWithoutAHigherIncarnationIsNotEnteredAtTheOffsetOfTheLostTail() {
        copy.appendCopies(0, 0, 5);
        copy.appendCopies(0, 0, 20);
        addSegment(0, TOPIC_ID);
        description.addSegments(new Segment(5, new OriginPosition(TOPIC_ID, -1, 0), new LogPosition(0, 5)).toProto());

        assertThatThrownBy(() -> readOffsets(copy, toPosition(5))).hasMessageContaining("Offset 5 of north.orders-0");
    }

    @Test
    void workersSeparateAForwardedHeaderFromACopyOfAnUnlistedProducer() {
        copy.appendCopies(CompressionType.NONE, 98, List.of(new OriginHeader(TOPIC_ID, 0, 0)));
        copy.appendCopies(CompressionType.NONE, 99, List.of(new OriginHeader(TOPIC_ID, 0, 5_000)));
        copy.appendCopies(0, 1, 1);
        toOriginOffset = offset -> offset < 2 ? offset : offset - 1;

        assertThat(readOffsets(copy, VirtualOffsets.BEGINNING)).containsExactly(toPosition(0), toPosition(1));
    }

    @Test
    void positionThatOnlyMarkersSeparateFromTheLogStartIsInRange() {
        copy.appendCopies(0, 0, 10);
        copy.appendCopies(0, 13, 10);
        copy.deleteRecords(10);

        assertThat(findLocalPosition(copy, openLog(copy), toPosition(10)).kind())
                .isEqualTo(LocalPosition.Kind.WITHIN);
        assertThat(findLocalPosition(copy, openLog(copy), toPosition(9)).kind()).isEqualTo(LocalPosition.Kind.DELETED);
    }

    private void restoreOrigin() {
        origin.appendRecords(5);
        origin.electLeader();
        origin.appendRecords(5);
        history = RESTORED;
    }

    private void adoptRecords() {
        copy.appendRecords(3);
        copy.appendCopies(0, 50, 1);
        description
                .setAdoptedEndOffset(3)
                .setAdoptedOriginEnd(HistoryCodec.encodePosition(new OriginPosition(TOPIC_ID, -1, 50)));
    }

    private void addSegment(long copyOffset, Uuid topicId) {
        description.addSegments(
                new Segment(copyOffset, new OriginPosition(topicId, -1, 0), LogPosition.ofOffset(0)).toProto());
    }

    /** Appends a history of North's copy of East's topic. */
    private void storeAtNorth(long nonce, long generation, OriginHistory stored) {
        byte[] name = Utils.utf8("east.orders");
        byte[] key = ByteBuffer.allocate(13 + name.length)
                .put((byte) 1)
                .putLong(nonce)
                .putInt(0)
                .put(name)
                .array();
        byte[] value = StoredHistory.newBuilder()
                .setGeneration(generation)
                .setHistory(HistoryCodec.encodeHistory(stored))
                .build()
                .toByteArray();
        northReader.applyRecord(new ConsumerRecord<>("histories", 0, recordCount++, key, value));
    }

    private CompletableFuture<GatewayAnswer> answerQuery(GatewayQuery.Builder query) {
        LogDescription.Builder result = description
                .clone()
                .setHistory(HistoryCodec.encodeHistory(history.addEntriesAtOrigin(
                        HistoryCodec.decodeEntries(query.getLog().getKnownEntries()))));
        query.getLog()
                .getOffsetsList()
                .forEach(offset -> result.addConversionsBuilder()
                        .setExact(true)
                        .setPosition(HistoryCodec.encodePosition(
                                new OriginPosition(TOPIC_ID, 0, toOriginOffset.applyAsLong(offset)))));
        return completedFuture(GatewayAnswer.newBuilder().setLog(result).build());
    }

    private PartitionLog openLog(SimulatedLog simulated) {
        boolean isCopy = simulated.equals(copy);
        return simulated.openLog(() -> new WorkerProvenance(
                new WorkerProvenance.Source("east", SLOT, witness, this::answerQuery, this::answerQuery),
                new TopicIdPartition(TOPIC_ID, 0, isCopy ? "north.orders" : "orders"),
                isCopy,
                0));
    }

    private static LocalPosition findLocalPosition(SimulatedLog simulated, PartitionLog log, long position) {
        return new SearchingLookup(simulated).findLocalPosition(log, position).join();
    }

    private List<Long> readOffsets(SimulatedLog simulated, long position) {
        simulated.setReadBytes(10_000);
        PartitionLog log = openLog(simulated);
        FetchCursor cursor = new FetchCursor(log, position, findLocalPosition(simulated, log, position));
        FetchedPartition result = new FetchedPartition();
        cursor.rewritePartition(
                simulated.fetchPartition(cursor.getLocalOffset()), result, new ResponseLimit(Integer.MAX_VALUE));
        List<Long> offsets = new ArrayList<>();
        MemoryRecords.readableRecords(result.records).records().forEach(record -> offsets.add(record.offset()));
        offsets.removeIf(offset -> offset < position);
        return offsets;
    }
}
