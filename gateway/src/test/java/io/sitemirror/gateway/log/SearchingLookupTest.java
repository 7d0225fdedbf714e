package io.sitemirror.gateway.log;

import static io.sitemirror.gateway.testing.SimulatedLog.toPosition;
import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.testing.SimulatedLog;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.Test;

class SearchingLookupTest {
    @Property(tries = 300)
    void conversionsPassExactlyTheRecordsBeforeThem(@ForAll long seed) {
        Random random = new Random(seed);
        SimulatedLog simulated = RandomLogs.createLog(random);
        OffsetLookup lookup = new SearchingLookup(simulated);
        PartitionLog log = simulated.openLog();
        for (int count = 0; count < 20; count++) {
            log = random.nextBoolean() ? log : simulated.openLog();
            long position = RandomLogs.selectPosition(random, simulated);
            assertEquivalent(
                    simulated,
                    position,
                    lookup.findLocalPosition(log, position).join().offset());
            long localOffset = random.nextLong(simulated.getEndOffset() + 1);
            assertEquivalent(simulated, lookup.findPosition(log, localOffset).join(), localOffset);
        }
    }

    @Test
    void positionBeforeAGapPassesNoRecordThatAnotherSiteHolds() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.appendCopies(0, 0, 10);
        simulated.appendCopies(1, 10, 10);
        assertThat(new SearchingLookup(simulated)
                        .findPosition(simulated.openLog(), 10)
                        .join())
                .isEqualTo(toPosition(10));
    }

    @Test
    void positionBeyondACopyIsAtItsEnd() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.appendCopies(0, 100, 10);
        simulated.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        assertThat(findLocalPosition(simulated, toPosition(110)).kind()).isEqualTo(LocalPosition.Kind.WITHIN);
        assertThat(findLocalPosition(simulated, toPosition(111)))
                .isEqualTo(new LocalPosition(LocalPosition.Kind.BEYOND, 11, 0, toPosition(110)));
    }

    @Test
    void positionIsDeletedOnlyIfOffsetsAreMissing() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.appendCopies(0, 100, 10);
        simulated.appendCopies(4, 110, 10);
        assertThat(findLocalPosition(simulated, toPosition(50)).kind()).isEqualTo(LocalPosition.Kind.WITHIN);
        simulated.deleteRecords(10);
        assertThat(findLocalPosition(simulated, toPosition(109)).kind()).isEqualTo(LocalPosition.Kind.DELETED);
        assertThat(findLocalPosition(simulated, toPosition(110)).kind()).isEqualTo(LocalPosition.Kind.WITHIN);
        assertThat(findLocalPosition(simulated, VirtualOffsets.BEGINNING).kind())
                .isEqualTo(LocalPosition.Kind.WITHIN);
        long committed = new SearchingLookup(simulated)
                .findCommittedPosition(simulated.openLog(), 9, 0)
                .join();
        assertThat(findLocalPosition(simulated, committed).kind()).isEqualTo(LocalPosition.Kind.DELETED);
    }

    @Test
    void compactedOffsetAboveTheLogStartIsNotDeleted() {
        SimulatedLog simulated = new SimulatedLog(false);
        simulated.appendRecords(10);
        simulated.appendRecords(50);
        simulated.appendRecords(10);
        simulated.compactBatch(1);
        simulated.deleteRecords(10);

        assertThat(findLocalPosition(simulated, toPosition(9)).kind()).isEqualTo(LocalPosition.Kind.DELETED);
        expectFailure(
                "gateway-compacted-offset-is-out-of-range",
                "compacted offset",
                () -> assertThat(findLocalPosition(simulated, toPosition(30)).kind())
                        .as("compacted offset")
                        .isEqualTo(LocalPosition.Kind.WITHIN));
    }

    @Test
    void commitInALostTailPassesNoneOfItsReplacement() {
        SimulatedLog simulated = new SimulatedLog(false);
        simulated.appendRecords(10);
        simulated.appendRecords(10);
        simulated.truncateBatches(1);
        simulated.electLeader();
        simulated.appendRecords(30);
        assertThat(new SearchingLookup(simulated)
                        .findCommittedPosition(simulated.openLog(), 15, 0)
                        .join())
                .isEqualTo(toPosition(10));
    }

    @Test
    void commitOfADeletedTopicIsTheLogStart() {
        SimulatedLog simulated = new SimulatedLog(false);
        simulated.appendRecords(10);
        OffsetLookup lookup = new SearchingLookup(simulated);
        assertThat(lookup.findCommittedPosition(simulated.openLog(), 500, 0).join())
                .isEqualTo(toPosition(0));
        assertThat(lookup.findCommittedPosition(simulated.openLog(), 5, 3).join())
                .isEqualTo(toPosition(0));
    }

    @Test
    void committedOffsetAfterMarkersIsCommittedAgain() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.appendCopies(0, 100, 10);
        simulated.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
        OffsetLookup lookup = new SearchingLookup(simulated);
        PartitionLog log = simulated.openLog();
        assertThat(lookup.findLocalPosition(
                                log, lookup.findCommittedPosition(log, 11, 0).join())
                        .join()
                        .offset())
                .isEqualTo(11);
    }

    @Test
    void forwardedHeaderDoesNotMisleadTheSearch() {
        SimulatedLog simulated = new SimulatedLog(true);
        simulated.appendCopies(0, 0, 10);
        simulated.appendCopies(
                CompressionType.NONE, 99, List.of(new OriginHeader(SimulatedLog.getTopicId(0), 0, 5_000)));
        assertThat(new SearchingLookup(simulated)
                        .findPosition(simulated.openLog(), 11)
                        .join())
                .isEqualTo(toPosition(10));
        assertThat(findLocalPosition(simulated, toPosition(20)).offset()).isEqualTo(10);
    }

    @Test
    void readCountIsLogarithmic() {
        SimulatedLog simulated = new SimulatedLog(true);
        for (int index = 0; index < 2_000; index++) {
            simulated.appendCopies(index / 100, index, 1);
        }
        assertThat(findLocalPosition(simulated, VirtualOffsets.encodeOffset(0, 3, 333))
                        .offset())
                .isEqualTo(333);
        assertThat(simulated.getReadCount()).isEqualTo(2);
        for (int index = 2_000; index < 4_000; index++) {
            simulated.appendCopies(20, 1_000L * index, 1);
        }
        assertThat(findLocalPosition(simulated, VirtualOffsets.encodeOffset(0, 20, 3_000_000))
                        .offset())
                .isEqualTo(3_000);
        assertThat(simulated.getReadCount()).isLessThan(30);
    }

    private static LocalPosition findLocalPosition(SimulatedLog simulated, long position) {
        return new SearchingLookup(simulated)
                .findLocalPosition(simulated.openLog(), position)
                .join();
    }

    private static void assertEquivalent(SimulatedLog simulated, long position, long localOffset) {
        assertThat(simulated.listEntries())
                .as("the records that only one of position %d and local offset %d passes", position, localOffset)
                .noneMatch(entry -> entry.virtualOffset() < position != entry.localOffset() < localOffset);
    }
}
