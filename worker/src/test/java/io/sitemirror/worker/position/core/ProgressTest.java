package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/**
 * Compares the operations of {@link Progress} with explicit sets of records. It covers every set of processed records in a
 * partition with six records, and every pair of such sets.
 */
class ProgressTest {
    private static final int RECORD_COUNT = 6;
    private static final int SET_COUNT = 1 << RECORD_COUNT;
    private static final Uuid TOPIC_ID = new Uuid(1, 1);

    @Test
    void firstUnreadOffsetIsThatOfTheSet() {
        for (int records = 0; records < SET_COUNT; records++) {
            assertThat(toProgress(records).findFirstUnreadOffset(gap -> false))
                    .isEqualTo(Integer.numberOfTrailingZeros(~records));
        }
    }

    @Test
    void advanceOverDeletedRecordsKeepsEveryUnreadOne() {
        for (int records = 0; records < SET_COUNT; records++) {
            Progress previous = toProgress(records);
            long start = previous.position().offset();
            for (long logStart = start; logStart <= RECORD_COUNT; logStart++) {
                Progress advanced = previous.withOffset(RECORD_COUNT);
                OriginGap loss = ConvertedCommit.findUnreadPart(
                        OriginGap.createLoss(previous.position(), logStart), List.of(previous.toCommit()));

                assertThat(toRecords(loss == null ? advanced : advanced.addLoss(loss)))
                        .isEqualTo(records | createRange(logStart, RECORD_COUNT));
            }
        }
    }

    @Test
    void unreadPartOfALossCoversEveryRecordThatNoCommitHasRead() {
        for (int start = 0; start < RECORD_COUNT; start++) {
            for (int end = start + 1; end <= RECORD_COUNT; end++) {
                OriginGap loss = OriginGap.createLoss(createPosition(TOPIC_ID, 0, start), end);
                for (int pair = 0; pair < SET_COUNT * SET_COUNT; pair++) {
                    int first = pair / SET_COUNT;
                    int second = pair % SET_COUNT;
                    OriginGap unread = ConvertedCommit.findUnreadPart(
                            loss,
                            List.of(
                                    toProgress(first).toCommit(),
                                    toProgress(second).toCommit()));
                    int covered = unread == null
                            ? 0
                            : createRange(unread.start().offset(), unread.end().offset());

                    assertThat(createRange(start, end) & ~(first | second | covered))
                            .isZero();
                }
            }
        }
    }

    @Test
    void lostTailClaimsNoUnreadRecordAndNoneOfItsReplacement() {
        for (int records = 0; records < SET_COUNT; records++) {
            Progress progress = toProgress(records);
            for (int offset = 0; offset < progress.position().offset(); offset++) {
                Progress moved = progress.toLostTail(createPosition(TOPIC_ID, 0, offset), 0);
                int shared = createRange(0, offset);
                long tailEndOffset = Integer.numberOfTrailingZeros(~(records | shared));

                assertThat(toRecords(moved)).isEqualTo((records & shared) | createRange(offset, tailEndOffset));
                assertThat(moved.position().offset()).isEqualTo(offset);
                for (OriginGap gap : moved.listGaps()) {
                    assertThat(gap.end().offset()).isLessThanOrEqualTo(offset);
                }
            }
        }
    }

    /** Returns the progress of a consumer that has processed the records whose bits are set in {@code records}. */
    private static Progress toProgress(int records) {
        int end = Integer.SIZE - Integer.numberOfLeadingZeros(records);
        List<OriginGap> gaps = new ArrayList<>();
        BitSet bits = BitSet.valueOf(new long[] {records});
        for (int start = bits.nextClearBit(0); start < end; start = bits.nextClearBit(bits.nextSetBit(start))) {
            gaps.add(OriginGap.createLoss(createPosition(TOPIC_ID, 0, start), bits.nextSetBit(start)));
        }
        return new Progress(createPosition(TOPIC_ID, 0, end), 0, true, gaps, -1);
    }

    /** Returns the processed records of the first topic's first history. */
    private static int toRecords(Progress progress) {
        long end = progress.listGaps().stream()
                .filter(gap -> !gap.isRetentionLoss())
                .map(OriginGap::start)
                .findFirst()
                .orElse(progress.position())
                .offset();
        return progress.listGaps().stream()
                .filter(OriginGap::isRetentionLoss)
                .mapToInt(gap -> ~createRange(gap.start().offset(), gap.end().offset()))
                .reduce(createRange(0, end), (first, second) -> first & second);
    }

    private static int createRange(long start, long end) {
        return (1 << end) - (1 << start);
    }

    private static OriginPosition createPosition(Uuid topicId, int leaderEpoch, long offset) {
        return new OriginPosition(topicId, leaderEpoch, offset);
    }
}
