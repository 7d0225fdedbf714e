package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The offset maps are deleted, and a takeover rebuilds one from the copy's headers. */
class RebuiltMapTest extends SyncScenario {
    private static final long DIVERGENCE_OFFSET = 3_000;

    /** The group has read the first {@code readCount} records that replaced a tail of 30 at the origin. */
    @ParameterizedTest
    @CsvSource({"1, 1500, 100", "1, 40, 20", "0, 1500, 100", "0, 1500, 20", "0, 40, 20"})
    void groupStaysBeforeALostTail(int replacementEpoch, int replacementCount, int readCount) {
        copyRecords(110, DIVERGENCE_OFFSET);
        long tailOffset = copy.getEndOffset();
        copyRecords(DIVERGENCE_OFFSET, DIVERGENCE_OFFSET + 30);
        recorder.recordStart(createPosition(DIVERGENCE_OFFSET));
        copyEpoch(replacementEpoch, DIVERGENCE_OFFSET, replacementCount);
        sink.histories.start();
        sink.recorder.storeHistory(
                COPY,
                OriginHistory.EMPTY
                        .startEpoch(1, origin.getTopicId(), 0, 0, HistoryEntry.NO_ID)
                        .startEpoch(2, origin.getTopicId(), replacementEpoch, DIVERGENCE_OFFSET, 1));
        site.advanceSeconds(1);

        site.workers.forEach(worker -> worker.process.kill());
        site.cluster.createTopic(SyncTopic.GAPS.topic(), 1);
        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);
        sink = site.startWorker();
        sink.histories.start();
        sink.takeOver(opened -> recorder = opened);
        site.advanceSeconds(5);

        OriginPosition position =
                new OriginPosition(origin.getTopicId(), replacementEpoch, DIVERGENCE_OFFSET + readCount);
        assertThat(site.<LocalPosition>translate(translator -> translator.toLocal(COPY, position, null, tailOffset)))
                .isEqualTo(new LocalPosition(tailOffset, LocalPosition.Kind.BEFORE_GAP));
    }

    @ParameterizedTest
    @CsvSource({"1, 2200", "3, 6200"})
    void electionsWithoutALostTailHoldNoGroup(int leaderEpoch, long offset) {
        for (int epoch = 1; epoch <= 3; epoch++) {
            copyEpoch(epoch, 110 + (epoch - 1) * 2_500, 2_500);
        }

        loseSyncs();
        site.advanceSeconds(5);

        OriginPosition position = new OriginPosition(origin.getTopicId(), leaderEpoch, offset);
        assertThat(site.<LocalPosition>translate(translator -> translator.toLocal(COPY, position, null, 5)))
                .isEqualTo(new LocalPosition(offset - 99, LocalPosition.Kind.EXACT));
    }

    private void copyEpoch(int leaderEpoch, long startOffset, int recordCount) {
        for (long offset = startOffset; offset < startOffset + recordCount; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), leaderEpoch, offset));
        }
    }
}
