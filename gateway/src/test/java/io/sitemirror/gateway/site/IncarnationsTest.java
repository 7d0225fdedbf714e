package io.sitemirror.gateway.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final Uuid NEW_TOPIC_ID = new Uuid(1, 2);
    private static final OriginHistory BACKUP = OriginHistory.EMPTY.startEpoch(1, TOPIC_ID, 0, 0, HistoryEntry.NO_ID);
    private static final OriginHistory LOST = BACKUP.startEpoch(2, TOPIC_ID, 1, 100, 1);

    @Test
    void recreatedTopicWaitsForItsNumber() {
        Incarnations before = new Incarnations(LOST, List.of());
        Incarnations after = new Incarnations(LOST.startEpoch(3, NEW_TOPIC_ID, 0, 0, HistoryEntry.NO_ID), List.of());
        assertThat(before.findIncarnation(NEW_TOPIC_ID, 0, 0, () -> 2)).isEqualTo(Provenance.UNKNOWN_INCARNATION);
        assertThat(after.findIncarnation(NEW_TOPIC_ID, 0, 0, () -> 3)).isEqualTo(1);
        assertThat(after.findIncarnation(TOPIC_ID, 1, 150, () -> 3)).isZero();
    }

    @Test
    void chainSeparatesTheRecordsOfARestoreFromThoseThatTheyReplace() {
        Incarnations incarnations = new Incarnations(LOST.startEpoch(3, TOPIC_ID, 1, 100, 1), List.of());
        assertThat(incarnations.findIncarnation(TOPIC_ID, 1, 150, () -> 2)).isZero();
        assertThat(incarnations.findIncarnation(TOPIC_ID, 1, 150, () -> 3)).isEqualTo(1);
        assertThat(incarnations.findIncarnation(TOPIC_ID, 2, 200, () -> 3)).isEqualTo(1);
        assertThat(incarnations.findIncarnation(TOPIC_ID, 0, 50, () -> 3)).isZero();
        assertThat(incarnations.findIncarnation(TOPIC_ID, 1, 150, () -> HistoryEntry.NO_ID))
                .isEqualTo(Provenance.UNKNOWN_INCARNATION);
    }

    @Test
    void replacementKeepsItsNumberAfterItsEntryIsEvicted() {
        OriginHistory history = LOST.startEpoch(3, TOPIC_ID, 1, 100, 1);
        for (int epoch = 2; epoch < 2 + OriginHistory.MAX_ENTRY_COUNT; epoch++) {
            history = history.startEpoch(2 + epoch, TOPIC_ID, epoch, 100L * epoch, history.getHeadId());
        }
        assertThat(new Incarnations(history, List.of()).findIncarnation(TOPIC_ID, 1, 150, history::getHeadId))
                .isEqualTo(1);
    }

    @Test
    void takesTheHigherNumberOfAnotherSite() {
        Incarnations incarnations = new Incarnations(
                LOST.addEntries(BACKUP.startEpoch(3, TOPIC_ID, 1, 100, 1).chain(), 3),
                LOST.startEpoch(3, TOPIC_ID, 1, 100, 1).chain());
        assertThat(incarnations.findIncarnation(TOPIC_ID, 1, 150, () -> 3)).isEqualTo(1);
    }
}
