package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;

class OriginGapTranslationTest extends SyncScenario {
    private final Uuid newTopicId = new Uuid(7, 7);
    private final OriginPosition newStart = new OriginPosition(newTopicId, -1, 0);
    private final OriginPosition newPosition = new OriginPosition(newTopicId, 0, 3);

    @Test
    void newIncarnationDoesNotPassRecordsThatTheCommittingSiteNeverGot() {
        copyHistory(newStart, 0);

        assertThat(translate(newPosition, new OriginGap(createPosition(104), newStart)))
                .isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
        assertThat(translate(newPosition)).isEqualTo(new LocalPosition(1, Kind.BEFORE_GAP));
        assertThat(translate(newPosition, new OriginGap(createPosition(110), newStart)))
                .isEqualTo(new LocalPosition(14, Kind.EXACT));
        assertThat(translate(newPosition, new OriginGap(createPosition(500), newStart)))
                .isEqualTo(new LocalPosition(14, Kind.EXACT));
        assertThat(convertCommit(COPY, 14, -1).gaps()).containsExactly(new OriginGap(createPosition(110), newStart));
    }

    @Test
    void restoreThatUndoesARecreationRepeatsAndSkipsNothing() {
        copyHistory(newStart, 0);
        long resumedOffset = copy.getEndOffset();
        OriginPosition formerEnd =
                recorder.findSegmentEnd(origin.getTopicId(), Long.MAX_VALUE).position();
        assertThat(formerEnd).isEqualTo(createPosition(110));
        recorder.recordStart(formerEnd);
        copyRecords(110, 115);
        site.advanceSeconds(1);

        assertThat(translateCommit(COPY, convertCommit(COPY, resumedOffset + 2, -1)))
                .isEqualTo(new LocalPosition(resumedOffset + 2, Kind.EXACT));
        // The committing site never had the second incarnation.
        assertThat(translate(createPosition(112))).isEqualTo(new LocalPosition(11, Kind.BEFORE_GAP));
    }

    @Test
    void lossJustBeforeARecreationIsNotTakenForRead() {
        copyHistory(newStart, 0);

        assertThat(translate(
                        newPosition,
                        new OriginGap(createPosition(110), newStart),
                        new OriginGap(createPosition(104), createPosition(110))))
                .isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    @Test
    void followsTheLogStartThroughAGap() {
        copyHistory(newStart, 0);
        OriginGap gap = new OriginGap(createPosition(104), newStart);

        copy.deleteRecordsBefore(8);
        assertThat(translate(newPosition, gap)).isEqualTo(new LocalPosition(8, Kind.BEFORE_GAP));
        copy.deleteRecordsBefore(12);
        assertThat(translate(newPosition, gap)).isEqualTo(new LocalPosition(14, Kind.EXACT));
    }

    @Test
    void laterEpochDoesNotPassALostTailThatTheCommittingSiteNeverGot() {
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, 108);
        OriginGap shorterTail = new OriginGap(createPosition(106), createPosition(104));
        assertThat(translate(position, shorterTail)).isEqualTo(new LocalPosition(7, Kind.BEFORE_GAP));

        copyHistory(createPosition(104), 1);

        assertThat(translate(position)).isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
        assertThat(translate(position, shorterTail)).isEqualTo(new LocalPosition(7, Kind.BEFORE_GAP));
        assertThat(translate(position, new OriginGap(createPosition(110), createPosition(104))))
                .isEqualTo(new LocalPosition(15, Kind.EXACT));
    }

    @Test
    void unknownEpochBelowTheCopyEndPassesNoRecordThatItMayHaveReplaced() {
        assertThat(translate(new OriginPosition(origin.getTopicId(), 1, 108)))
                .isEqualTo(new LocalPosition(1, Kind.BEFORE_GAP));
    }

    @Test
    void unknownEpochOfAFormerIncarnationPassesNoRecordThatItMayHaveReplaced() {
        OriginPosition position = new OriginPosition(origin.getTopicId(), 1, 500);
        assertThat(translate(position)).isEqualTo(new LocalPosition(11, Kind.CLAMPED));

        copyHistory(newStart, 0);

        assertThat(translate(position)).isEqualTo(new LocalPosition(1, Kind.BEFORE_GAP));
        assertThat(translate(newPosition, new OriginGap(position, newStart)))
                .isEqualTo(new LocalPosition(1, Kind.BEFORE_GAP));
    }

    @Test
    void doesNotPassRecordsThatRetentionRemovedBeforeTheCommittingSiteCopiedThem() {
        recorder.recordLoss(createPosition(150));
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);
        site.advanceSeconds(1);
        takeOver();
        OriginGap ownGap = new OriginGap(createPosition(110), createPosition(200));

        assertThat(convertCommit(COPY, 16, -1))
                .isEqualTo(new ConvertedCommit(createPosition(205), true, List.of(ownGap)));
        assertThat(convertCommit(COPY, 9, -1).gaps()).isEmpty();
        assertThat(translate(createPosition(205), ownGap)).isEqualTo(new LocalPosition(16, Kind.EXACT));
        assertThat(translate(createPosition(205), new OriginGap(createPosition(107), createPosition(200))))
                .isEqualTo(new LocalPosition(8, Kind.BEFORE_GAP));
        assertThat(translate(createPosition(205), new OriginGap(createPosition(120), createPosition(202))))
                .isEqualTo(new LocalPosition(11, Kind.BEFORE_GAP));
    }

    @Test
    void takeoverKeepsTheGapsThatWereStoredWithAnOutdatedLeaderEpoch() {
        copy.electLeader();
        recorder.recordStart(createPosition(104));
        copyRecordInFormerEpoch(112);
        recorder.recordLoss(createPosition(200));
        copyRecordInFormerEpoch(200);
        site.advanceSeconds(1);
        sink.process.kill();

        takeOver();

        assertThat(convertCommit(COPY, 13, -1).gaps())
                .extracting(gap -> gap.start().offset(), gap -> gap.end().offset())
                .containsExactly(tuple(110L, 104L), tuple(113L, 200L));
    }

    @Test
    void replayOfACopysFirstRecordsAddsNoGap() {
        site.recreateTopic(COPY);
        takeOver();
        recorder.recordStart(new OriginPosition(origin.getTopicId(), -1, 0));
        site.advanceSeconds(1);
        site.cluster.getLog(COPY).electLeader();
        Header[] headers = {new RecordHeader(OriginHeader.KEY, new OriginHeader(origin.getTopicId(), 0, 0).encode())};
        site.cluster.getLog(COPY).appendRecords(site.sinkProducer, List.of(new LogRecord(0, 0, null, null, headers)));
        recorder.recordAppend(1, 0, 0);
        recorder.recordCopyEnd(2, 0);
        site.advanceSeconds(1);

        assertThat(convertCommit(COPY, 2, -1)).isEqualTo(new ConvertedCommit(createPosition(1), true, List.of()));
    }

    @Test
    void emptyGapBeforeTheFirstRecordHoldsNoPosition() {
        OriginPosition start = new OriginPosition(origin.getTopicId(), -1, 0);

        assertThat(translate(createPosition(105), new OriginGap(start, start)))
                .isEqualTo(new LocalPosition(6, Kind.EXACT));
    }

    private void copyRecordInFormerEpoch(long originOffset) {
        Header[] headers = {
            new RecordHeader(OriginHeader.KEY, new OriginHeader(origin.getTopicId(), 1, originOffset).encode())
        };
        long offset = copy.appendRecords(site.sinkProducer, List.of(new LogRecord(0, 0, null, null, headers)));
        recorder.recordAppend(offset, 1, originOffset);
        recorder.recordCopyEnd(offset + 1, 0);
    }

    private void copyHistory(OriginPosition start, int leaderEpoch) {
        recorder.recordStart(start);
        for (int index = 0; index < 10; index++) {
            site.copyRecord(recorder, new OriginHeader(start.topicId(), leaderEpoch, start.offset() + index));
        }
    }

    private LocalPosition translate(OriginPosition position, OriginGap... gaps) {
        return site.translate(translator -> translator.toLocal(COPY, position, List.of(gaps)));
    }
}
