package io.sitemirror.worker.history;

import static io.sitemirror.worker.history.HistoryEntry.NO_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sitemirror.worker.testing.Seeds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginHistoryTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final OriginHistory FIRST_EPOCH = OriginHistory.EMPTY.startEpoch(10, TOPIC_ID, 0, 0, NO_ID);

    @Test
    void orderEqualsThatOfTheExplicitRecordSets() {
        Seeds.runAll(seed -> {
            ModelOrigin origin = new ModelOrigin(seed, 12);
            for (ModelPosition first : origin.positions) {
                for (ModelPosition second : origin.positions) {
                    assertThat(origin.history.findCommonEnd(first.position(), second.position()))
                            .isEqualTo(first.countCommonRecords(second));
                    assertThat(origin.history.comparePositions(first.position(), second.position()))
                            .isEqualTo(first.compareRecords(second));
                }
            }
        });
    }

    @Test
    void siteThatKnowsOnlyTheCurrentChainNeverOverstatesTheCommonRecords() {
        Seeds.runAll(seed -> {
            ModelOrigin origin = new ModelOrigin(seed, 12);
            OriginHistory history = OriginHistory.of(origin.history.chain(), origin.history.getHeadId());
            for (ModelPosition first : origin.positions) {
                for (ModelPosition second : origin.positions) {
                    assertThat(history.findCommonEnd(first.position(), second.position()))
                            .isIn(OriginHistory.UNKNOWN_OFFSET, first.countCommonRecords(second));
                }
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreThatUndoesARecreationRaisesOnlyTheLaterEntries(boolean writesBeforeThePeerSubscribes) {
        OriginHistory backup = OriginHistory.EMPTY.startEpoch(10, TOPIC_ID, 0, 0, 2);
        OriginHistory peer = backup.startEpoch(11, TOPIC_ID, 2, 5, 10).startEpoch(12, new Uuid(2, 2), 0, 0, 2);

        OriginHistory restored = writesBeforeThePeerSubscribes ? backup.startEpoch(13, TOPIC_ID, 2, 5, 10) : backup;
        restored = restored.addChainAtOrigin(peer.chain()).addEntriesAtOrigin(peer.listEntries());
        restored = writesBeforeThePeerSubscribes ? restored : restored.startEpoch(13, TOPIC_ID, 2, 5, 10);

        assertThat(restored.addEntriesAtOrigin(List.of()).listEntries())
                .extracting(entry -> entry.id() + ":" + entry.incarnation())
                .containsExactlyInAnyOrder("10:0", "11:0", "12:1", "13:2");
    }

    @Test
    void incarnationAndEpochIncreaseFromEachHeadToTheNext() {
        Comparator<HistoryEntry> order =
                Comparator.comparingInt(HistoryEntry::incarnation).thenComparingInt(HistoryEntry::leaderEpoch);
        Seeds.runAll(seed -> {
            List<HistoryEntry> heads = new ModelOrigin(seed, 12).heads;
            for (int index = 1; index < heads.size(); index++) {
                assertThat(order.compare(heads.get(index - 1), heads.get(index)))
                        .isNegative();
            }
        });
    }

    @Test
    void mergeDoesNotDependOnOrderOrRepetition() {
        Seeds.runAll(seed -> {
            OriginHistory history = new ModelOrigin(seed, 12).history;
            List<HistoryEntry> entries = history.listEntries();
            entries.addAll(history.chain());
            Collections.shuffle(entries, new Random(seed));
            OriginHistory merged = OriginHistory.EMPTY;
            for (HistoryEntry entry : entries) {
                merged = merged.addEntries(List.of(entry), history.getHeadId());
            }
            assertThat(merged).isEqualTo(history);
        });
    }

    @Test
    void encodingPreservesEveryEntryAndTheHead() {
        Seeds.runAll(seed -> {
            OriginHistory history = new ModelOrigin(seed, 40).history;

            assertThat(HistoryCodec.decodeHistory(HistoryCodec.encodeHistory(history)))
                    .isEqualTo(history);
        });
    }

    @Test
    void cleanAndUncleanElectionsKeepTheIncarnation() {
        OriginHistory history = FIRST_EPOCH.startEpoch(11, TOPIC_ID, 1, 100, 10).startEpoch(12, TOPIC_ID, 2, 80, 10);

        assertThat(history.listEntries()).extracting(HistoryEntry::incarnation).containsOnly(0);
    }

    @Test
    void restoredOriginRaisesItsIncarnationAboveTheEntriesOfAPeer() {
        OriginHistory peer = FIRST_EPOCH.startEpoch(11, TOPIC_ID, 1, 100, 10).startEpoch(12, TOPIC_ID, 2, 200, 11);
        OriginHistory restored = FIRST_EPOCH.startEpoch(21, TOPIC_ID, 1, 100, 10);

        assertThat(restored.addEntries(peer.chain(), 21).raiseIncarnations().chain())
                .extracting(HistoryEntry::incarnation)
                .containsExactly(0, 1);
    }

    @Test
    void partitionThatWasEmptyInABackupRaisesItsIncarnation() {
        OriginHistory restored = OriginHistory.EMPTY.startEpoch(21, TOPIC_ID, 0, 0, HistoryEntry.NO_ID);

        assertThat(restored.addEntriesAtOrigin(FIRST_EPOCH.chain()).chain())
                .extracting(HistoryEntry::incarnation)
                .containsExactly(1);
    }

    @Test
    void positionOlderThanTheRetainedEntriesPrecedesTheHead() {
        OriginHistory history = FIRST_EPOCH;
        for (int epoch = 1; epoch <= 40; epoch++) {
            history = history.startEpoch(10 + epoch, TOPIC_ID, epoch, 100L * epoch, 9 + epoch);
        }
        HistoryPosition head = new HistoryPosition(TOPIC_ID, 40, 4050, 50);

        assertThat(history.listEntries()).hasSize(OriginHistory.MAX_ENTRY_COUNT);
        assertThat(history.comparePositions(new HistoryPosition(TOPIC_ID, 0, 50, 10), head))
                .isEqualTo(HistoryOrder.BEFORE);
        assertThat(history.comparePositions(new HistoryPosition(TOPIC_ID, 0, 3000, 10), head))
                .isEqualTo(HistoryOrder.DIVERGED);
    }

    @Test
    void positionsWithoutIdsAreOrderedByEpochsAndOffsets() {
        HistoryPosition later = new HistoryPosition(TOPIC_ID, 1, 150, NO_ID);

        assertThat(OriginHistory.EMPTY.comparePositions(new HistoryPosition(TOPIC_ID, 0, 120, NO_ID), later))
                .isEqualTo(HistoryOrder.BEFORE);
        assertThat(OriginHistory.EMPTY.comparePositions(new HistoryPosition(TOPIC_ID, 0, 150, NO_ID), later))
                .isEqualTo(HistoryOrder.DIVERGED);
        assertThat(OriginHistory.EMPTY.comparePositions(new HistoryPosition(TOPIC_ID, -1, 160, NO_ID), later))
                .isEqualTo(HistoryOrder.AFTER);
        assertThat(FIRST_EPOCH
                        .startEpoch(11, TOPIC_ID, 1, 100, 10)
                        .findCommonEnd(new HistoryPosition(TOPIC_ID, 0, 120, NO_ID), later))
                .isEqualTo(100);
    }

    @Test
    void unknownIdIsNotOrderedByItsCoordinates() {
        assertThat(FIRST_EPOCH.comparePositions(
                        new HistoryPosition(TOPIC_ID, 0, 50, 10), new HistoryPosition(TOPIC_ID, 0, 60, 99)))
                .isEqualTo(HistoryOrder.UNKNOWN);
    }

    @Test
    void recordOfAContinuedEpochHasTheEntryThatContainsItsOffset() {
        OriginHistory history = FIRST_EPOCH.startEpoch(11, TOPIC_ID, 0, 70, 10);

        assertThat(history.findRecordEntry(11, 0, 70)).isEqualTo(history.findEntry(10));
        assertThat(history.findRecordEntry(11, 0, 71)).isEqualTo(history.findEntry(11));
        assertThat(history.findRecordEntry(10, 0, 71)).isEqualTo(history.findEntry(10));
        assertThat(history.findRecordEntry(11, 1, 71)).isNull();
    }

    @Test
    void cyclicPredecessorsOfAMalformedInputEndTheChain() {
        OriginHistory history = OriginHistory.of(
                List.of(new HistoryEntry(1, TOPIC_ID, 0, 0, 2, 0), new HistoryEntry(2, TOPIC_ID, 1, 5, 1, 0)), 2);

        assertThat(history.listChain(1)).hasSize(2);
        assertThatIllegalArgumentException().isThrownBy(() -> new HistoryEntry(NO_ID, TOPIC_ID, 0, 0, 1, 0));
    }

    private record ModelRecord(int serialNumber, int leaderEpoch, long historyId) {}

    /** A position with the explicit list of the records before it. */
    private record ModelPosition(HistoryPosition position, List<ModelRecord> records) {
        long countCommonRecords(ModelPosition other) {
            return records.stream().filter(other.records::contains).count();
        }

        HistoryOrder compareRecords(ModelPosition other) {
            if (records.equals(other.records)) {
                return HistoryOrder.EQUAL;
            }
            if (other.records.containsAll(records)) {
                return HistoryOrder.BEFORE;
            }
            return records.containsAll(other.records) ? HistoryOrder.AFTER : HistoryOrder.DIVERGED;
        }
    }

    /** Runs random elections, restores and recreations, each of which is followed by appends. */
    private static final class ModelOrigin {
        final List<ModelPosition> positions = new ArrayList<>();
        final List<HistoryEntry> heads = new ArrayList<>();
        OriginHistory history = OriginHistory.EMPTY;
        private final List<ModelRecord> log = new ArrayList<>();
        private final Random random;
        private Uuid topicId = TOPIC_ID;
        private int leaderEpoch;

        ModelOrigin(long seed, int eventCount) {
            random = new Random(seed);
            for (int index = 0; index < eventCount; index++) {
                startEpoch();
                applyFault();
            }
        }

        private void startEpoch() {
            long id = random.nextLong() | 1;
            long predecessorId = log.isEmpty() ? NO_ID : log.get(log.size() - 1).historyId();
            history = history.startEpoch(id, topicId, leaderEpoch, log.size(), predecessorId);
            heads.add(history.getHead());
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                log.add(new ModelRecord(positions.size(), leaderEpoch, id));
                positions.add(
                        new ModelPosition(new HistoryPosition(topicId, leaderEpoch, log.size(), id), List.copyOf(log)));
            }
        }

        private void applyFault() {
            int choice = random.nextInt(8);
            if (choice == 0) {
                topicId = new Uuid(2, positions.size());
                log.clear();
                leaderEpoch = 0;
            } else if (choice < 5) {
                log.subList(1 + random.nextInt(log.size()), log.size()).clear();
                // A restore continues the leader epoch of the backup, or issues the following ones again.
                leaderEpoch = choice < 3 ? log.get(log.size() - 1).leaderEpoch() + random.nextInt(3) : leaderEpoch + 1;
            } else {
                leaderEpoch++;
            }
        }
    }
}
