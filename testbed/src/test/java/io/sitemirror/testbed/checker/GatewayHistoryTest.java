package io.sitemirror.testbed.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewayHistoryTest {
    private final Violations violations = new Violations();
    private final GatewayHistory history = new GatewayHistory(violations, 2);
    private final GatewayHistory.Group group = history.addGroup("billing");

    @Test
    void writeAtTwoOriginsIsNoRepeat() {
        acknowledgeWrites(0, 1, 2);
        deliverRecords(0, 0, 1, 2, 2);
        deliverRecords(1, 2);

        assertThat(history.finish(List.of(createSet(0, 1, 2), createSet(2)), 0))
                .isEqualTo(new GatewayHistory.Result(3, 0, 1, 0, 1, 1));
        assertThat(violations.getTotalCount()).isZero();
    }

    @Test
    void findsASkipALostWriteAndAMisplacedRecord() {
        history.startChecking(1);
        acknowledgeWrites(0, 1, 2, 3);
        deliverRecords(0, 2);
        group.recordDelivery(0, 0, 1, 0);

        assertThat(history.finish(List.of(createSet(0, 1, 2)), 0))
                .isEqualTo(new GatewayHistory.Result(4, 1, 0, 1, 0, 0));
        assertThat(violations.drainRecentExamples())
                .map(example -> example.split(" ", 2)[0])
                .containsExactlyInAnyOrder("WRITE_LOST", "CONSUMER_SKIPPED_RECORDS", "RECORD_IN_WRONG_PARTITION");
    }

    @Test
    void pauseOfOnePartitionIsHiddenNeitherByOthersNorByRepeats() {
        deliverRecords(0, 0, 1);
        group.recordDelivery(0, 0, 2, 4_000);
        group.recordDelivery(0, 1, 1, 4_000);

        assertThat(history.hasProgressedSince(1)).isFalse();
        assertThat(history.takeMaxPauseMs(5_000)).isEqualTo(5_000);
    }

    private void acknowledgeWrites(int... sequences) {
        IntStream.of(sequences).forEach(sequence -> history.recordWrite(sequence, null, 0));
    }

    private void deliverRecords(int slot, int... sequences) {
        IntStream.of(sequences).forEach(sequence -> group.recordDelivery(slot, sequence % 2, sequence, 0));
    }

    private static BitSet createSet(int... sequences) {
        return IntStream.of(sequences).collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
