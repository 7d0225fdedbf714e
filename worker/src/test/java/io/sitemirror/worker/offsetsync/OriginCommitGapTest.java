package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.createCatalog;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group commits at an origin that lacks records which the copy holds. */
class OriginCommitGapTest extends SyncScenario {
    @Test
    void commitAtARebuiltOriginPassesNoRecordThatOnlyTheCopyHolds() {
        ConvertedCommit former = createOriginCommit(104);
        copyNewIncarnation(recreateOrigin());

        ConvertedCommit first = convertCommitAfter(ORIGIN, 2, 0, former);
        ConvertedCommit second = convertCommitAfter(ORIGIN, 3, 0, first);

        assertThat(translateCommit(COPY, second)).isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
        assertThat(second.gaps()).isEqualTo(first.gaps());
    }

    @Test
    void gapEndsOnceTheGroupHasReadTheFormerTopicInACopy() {
        ConvertedCommit former = createOriginCommit(104);
        copyNewIncarnation(recreateOrigin());
        ConvertedCommit atOrigin = convertCommitAfter(ORIGIN, 2, 0, former);
        ConvertedCommit atCopy = convertCommitAfter(COPY, 13, 0, atOrigin);

        assertThat(translateCommit(COPY, convertCommitAfter(ORIGIN, 3, 0, atOrigin, atCopy)))
                .isEqualTo(new LocalPosition(14, Kind.EXACT));
    }

    /** The copy has the origin offsets 100 to 109, another topic, and the records from 104 on that replace the former after a restore. */
    @ParameterizedTest
    @CsvSource({"false, 25, EXACT", "true, 7, BEFORE_GAP"})
    void commitAfterARestoreThatUndoesARecreationPassesOnlyTheReadPartOfTheLostTail(
            boolean hasLoss, long expectedOffset, Kind kind) {
        copyNewIncarnation(Uuid.ONE_UUID);
        ConvertedCommit atCopy = convertCommitAfter(COPY, 21, 0);
        if (hasLoss) {
            atCopy = atCopy.prependGap(new OriginGap(createPosition(106), createPosition(108)));
        }
        produceRecords(104);
        origin.electLeader();
        produceRecords(10);
        recorder.recordStart(createPosition(110));
        recorder.recordStart(createPosition(104));
        for (int offset = 104; offset < 114; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, offset));
        }

        ConvertedCommit first = convertCommitAfter(ORIGIN, 106, 1, atCopy);
        ConvertedCommit second = convertCommitAfter(ORIGIN, 108, 1, first);

        assertThat(translateCommit(COPY, second)).isEqualTo(new LocalPosition(expectedOffset, kind));
    }

    @Test
    void groupThatStartedInTheNewTopicHasNoGap() {
        copyNewIncarnation(recreateOrigin());

        assertThat(translateCommit(COPY, convertCommitAfter(ORIGIN, 3, 0)))
                .isEqualTo(new LocalPosition(14, Kind.EXACT));
    }

    @Test
    void copyThatHasNotHeardOfTheRecreationKeepsThePositionInTheFormerTopic() {
        TopicIdPartition formerOrigin = site.getIdPartition(ORIGIN);
        recreateOrigin();
        ConvertedCommit finished = convertCommitAfter(ORIGIN, 3, 0, createOriginCommit(110));
        ConvertedCommit unfinished = convertCommitAfter(ORIGIN, 3, 0, createOriginCommit(104));
        site.catalog.set(createCatalog(formerOrigin, site.getIdPartition(COPY)));

        assertThat(translateCommit(COPY, finished)).isEqualTo(new LocalPosition(11, Kind.CLAMPED));
        assertThat(translateCommit(COPY, unfinished)).isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    @Test
    void originKeepsAnotherCopysLossOnlyBelowItsLogStart() {
        produceRecords(120);
        ConvertedCommit afterLoss = new ConvertedCommit(
                createPosition(108), true, List.of(new OriginGap(createPosition(102), createPosition(106))));
        ConvertedCommit reread = convertCommitAfter(ORIGIN, 109, 0, afterLoss);
        assertThat(reread.gaps()).isNull();

        origin.deleteRecordsBefore(106);
        assertThat(convertCommitAfter(ORIGIN, 110, 0, afterLoss, reread).gaps()).isNull();
        assertThat(translateCommit(COPY, convertCommitAfter(ORIGIN, 110, 0, afterLoss)))
                .isEqualTo(new LocalPosition(3, Kind.BEFORE_GAP));
    }

    @Test
    void originKeepsTheEndOfAnotherCopysLostTail() {
        produceRecords(110);
        origin.truncate(104);
        produceRecords(10);
        recorder.recordStart(createPosition(104));
        for (long offset = 104; offset < 114; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, offset));
        }
        ConvertedCommit afterShorterTail = new ConvertedCommit(
                new OriginPosition(origin.getTopicId(), 1, 108),
                true,
                List.of(new OriginGap(createPosition(106), createPosition(104))));

        assertThat(translateCommit(COPY, convertCommitAfter(ORIGIN, 112, 1, afterShorterTail)))
                .isEqualTo(new LocalPosition(7, Kind.BEFORE_GAP));
    }

    @ParameterizedTest
    @CsvSource({"110, 14, EXACT", "104, 5, BEFORE_GAP"})
    void copyWithoutTheFormerTopicKeepsWhatTheGroupHasReadOfIt(long formerOffset, long expectedOffset, Kind kind) {
        ConvertedCommit commit = createOriginCommit(formerOffset);
        Uuid topicId = recreateOrigin();
        copyNewIncarnation(topicId);
        SimulatedSyncSite otherSite = new SimulatedSyncSite(new Random(1));
        otherSite.catalog.set(createCatalog(site.getIdPartition(ORIGIN), otherSite.getIdPartition(COPY)));
        otherSite.startWorker().takeOver(opened -> {
            opened.recordStart(new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0));
            for (int offset = 0; offset < 10; offset++) {
                otherSite.copyRecord(opened, new OriginHeader(topicId, 0, offset));
            }
        });
        otherSite.advanceSeconds(2);

        for (long offset : List.of(3L, 4L)) {
            List<ConvertedCommit> previous = List.of(commit);
            commit =
                    otherSite.translate(translator -> translator.convertCommit(COPY, offset, 0, 1, -1, () -> previous));
        }

        assertThat(translateCommit(COPY, commit)).isEqualTo(new LocalPosition(expectedOffset, kind));
    }

    @Test
    void commitAtTheOriginPassesNoUnreadRecordOfAnEvictedSegment() {
        ConvertedCommit former = createOriginCommit(104);
        for (int count = 0; count < 17; count++) {
            copyNewIncarnation(recreateOrigin());
        }
        ConvertedCommit commit = convertCommitAfter(ORIGIN, 3, 0, former);

        LocalPosition translation =
                site.translate(translator -> translator.toLocal(COPY, commit.position(), commit.gaps(), 5));

        assertThat(translation).isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    /** The group is at offset 104 of the former topic. The new topic starts at offset 11 of the copy. */
    @ParameterizedTest
    @CsvSource({
        "true, 3, ''",
        "true, 8, 104-107",
        "true, 11, 104-110",
        "true, 15, 104-110 0-4",
        "false, 4, 0-4",
        "false, 0, ''"
    })
    void raisedStartInAFormerTopicHasALossInEachIncarnation(
            boolean inCopy, long logStartOffset, String expectedLosses) {
        ConvertedCommit former = createOriginCommit(104);
        copyNewIncarnation(recreateOrigin());
        TopicPartition partition = inCopy ? COPY : ORIGIN;
        site.cluster.getLog(partition).deleteRecordsBefore(logStartOffset);
        long offset = inCopy ? 18 : 7;

        ConvertedCommit result = site.convertGroupCommit(partition, offset, 0, former);

        assertThat(result.gaps().stream()
                        .filter(OriginGap::isRetentionLoss)
                        .map(gap -> gap.start().offset() + "-" + gap.end().offset())
                        .collect(Collectors.joining(" ")))
                .isEqualTo(expectedLosses);
    }

    @Test
    void positionInAnEvictedSegmentRepeatsNoRecord() {
        ConvertedCommit commit = createOriginCommit(104);
        for (int count = 0; count < 16; count++) {
            copyNewIncarnation(recreateOrigin());
        }

        long offset = translateCommit(COPY, commit).offset();

        assertThat(offset).isEqualTo(5);
        ConvertedCommit next = convertCommitAfter(ORIGIN, 3, 0, commit);
        LocalPosition translation = site.translate(
                translator -> translator.toLocal(COPY, next.position(), next.gaps(), OffsetTranslator.NOTHING_REACHED));
        assertThat(translation).isEqualTo(new LocalPosition(5, Kind.BEFORE_GAP));
    }

    /** The origin was rebuilt, and its commit has inherited no gap. The new topic starts at offset 11 of the copy. */
    @ParameterizedTest
    @CsvSource({"5, 5, BEFORE_GAP", "11, 14, EXACT", "-2, 14, EXACT"})
    void commitWithoutGapsPassesNoFormerRecordAfterTheGroupsOffset(long groupOffset, long expectedOffset, Kind kind) {
        copyNewIncarnation(recreateOrigin());
        ConvertedCommit commit = convertCommitAfter(ORIGIN, 3, 0);

        LocalPosition translation =
                site.translate(translator -> translator.toLocal(COPY, commit.position(), commit.gaps(), groupOffset));

        assertThat(translation).isEqualTo(new LocalPosition(expectedOffset, kind));
    }

    /** The committing copy of the former topic ends at offset 105. The group had left that topic here at {@code readEndOffset}. */
    @ParameterizedTest
    @CsvSource({"103, 6, BEFORE_GAP", "108, 9, BEFORE_GAP", "110, 16, EXACT"})
    void shorterCopyOfAFormerTopicHoldsNoGroupThatHasReadTheRest(long readEndOffset, long expectedOffset, Kind kind) {
        ConvertedCommit former = createOriginCommit(readEndOffset);
        ConvertedCommit shorterEnd = createOriginCommit(105);
        copyNewIncarnation(recreateOrigin());
        ConvertedCommit earlier = convertCommitAfter(ORIGIN, 2, 0, former);
        ConvertedCommit commit = convertCommitAfter(ORIGIN, 5, 0, shorterEnd);

        for (ConvertedCommit other : List.of(former, earlier)) {
            long otherOffset = translateCommit(COPY, other).offset();
            LocalPosition translation = site.translate(
                    translator -> translator.toLocal(COPY, commit.position(), commit.gaps(), -1, otherOffset));
            assertThat(translation).isEqualTo(new LocalPosition(expectedOffset, kind));
        }
    }

    @Test
    void lastOfSeventyPositionsInAnEvictedSegmentRepeatsNoRecord() {
        copyRecords(110, 180);
        List<OriginPosition> positions =
                LongStream.range(101, 171).mapToObj(this::createPosition).toList();
        for (int count = 0; count < 16; count++) {
            copyNewIncarnation(recreateOrigin());
        }

        long offset = site.translate(translator -> positions.stream()
                        .map(position -> translator.toLocal(COPY, position))
                        .toList())
                .get(69)
                .offset();

        KnownBug.expectFailure(
                "evicted-segments-are-skipped",
                "but was: 0L",
                () -> assertThat(offset).isEqualTo(71));
    }

    @Test
    void positionInAnEvictedSegmentPassesNoLostTail() {
        recorder.recordStart(createPosition(104));
        for (long offset = 104; offset < 115; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 1, offset));
        }
        ConvertedCommit commit = new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 112), true, null);
        for (int count = 0; count < 16; count++) {
            copyNewIncarnation(recreateOrigin());
        }

        assertThat(translateCommit(COPY, commit).offset()).isLessThanOrEqualTo(5);
    }

    @Test
    void raisedStartKeepsTheUnreadFormerTopicOfACommitAtTheOrigin() {
        OriginPosition formerEnd = createPosition(104);
        ConvertedCommit former = createOriginCommit(104);
        copyNewIncarnation(recreateOrigin());
        ConvertedCommit atOrigin = convertCommitAfter(ORIGIN, 3, 0, former);
        copy.deleteRecordsBefore(12);

        ConvertedCommit result = site.convertGroupCommit(COPY, 18, 0, atOrigin);

        assertThat(result.gaps())
                .filteredOn(OriginGap::isRetentionLoss)
                .containsExactly(new OriginGap(
                        formerEnd, new OriginPosition(formerEnd.topicId(), OriginPosition.UNKNOWN_EPOCH, 110)));
    }

    private Uuid recreateOrigin() {
        site.recreateTopic(ORIGIN);
        SimulatedLog log = site.cluster.getLog(ORIGIN);
        for (int index = 0; index < 10; index++) {
            log.appendRecords(List.of(new LogRecord(0, 0, null, null, new Header[0])));
        }
        return log.getTopicId();
    }

    private void copyNewIncarnation(Uuid topicId) {
        recorder.recordStart(new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0));
        for (int offset = 0; offset < 10; offset++) {
            site.copyRecord(recorder, new OriginHeader(topicId, 0, offset));
        }
    }
}
