package io.sitemirror.worker.position.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/**
 * Compares the operations of {@link Progress} with explicit sets of records. It covers every set of processed records in a
 * partition with six records, and every pair of sets in a recreated topic and in a log with a lost tail.
 */
class ProgressTest {
    private static final int RECORD_COUNT = 6;
    private static final int SET_COUNT = 1 << RECORD_COUNT;
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final Uuid NEXT_TOPIC_ID = new Uuid(2, 2);

    @Test
    void firstUnreadOffsetIsThatOfTheSet() {
        for (int records = 0; records < SET_COUNT; records++) {
            assertThat(toProgress(records).findFirstUnreadOffset(gap -> false))
                    .isEqualTo(Integer.numberOfTrailingZeros(~records));
        }
    }

    @Test
    void unionPassesNoUnreadRecordAndDropsEveryLossThatAGaplessCommitHasRead() {
        for (int records = 0; records < SET_COUNT; records++) {
            for (int other = 0; other < SET_COUNT; other++) {
                Progress union = toProgress(records).unite(List.of(toProgress(other)), true);

                assertThat(toRecords(union) & ~(records | other))
                        .as("%d and %d", records, other)
                        .isZero();
                assertThat(records & ~toRecords(union)).isZero();
                if (toProgress(other).listGaps().isEmpty()) {
                    assertThat(union.listGaps()).allMatch(createEndsAfter(Integer.bitCount(other)));
                }
            }
        }
    }

    @Test
    void advanceOverDeletedRecordsKeepsEveryUnreadOne() {
        for (int records = 0; records < SET_COUNT; records++) {
            Progress previous = toProgress(records);
            long start = previous.position().offset();
            for (long logStart = start; logStart <= RECORD_COUNT; logStart++) {
                Progress advanced = previous.withOffset(RECORD_COUNT);
                OriginGap loss =
                        advanced.findUnreadLoss(Progress.createLoss(previous.position(), logStart), List.of(previous));

                assertThat(toRecords(loss == null ? advanced : advanced.addLoss(loss)))
                        .isEqualTo(records | createRange(logStart, RECORD_COUNT));
            }
        }
    }

    @Test
    void unreadPartOfALossCoversEveryRecordThatNoCommitHasRead() {
        Progress current = toProgress(SET_COUNT - 1);
        for (int start = 0; start < RECORD_COUNT; start++) {
            for (int end = start + 1; end <= RECORD_COUNT; end++) {
                OriginGap loss = Progress.createLoss(createPosition(TOPIC_ID, 0, start), end);
                for (int pair = 0; pair < SET_COUNT * SET_COUNT; pair++) {
                    int first = pair / SET_COUNT;
                    int second = pair % SET_COUNT;
                    OriginGap unread = current.findUnreadLoss(loss, List.of(toProgress(first), toProgress(second)));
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
    void unionPassesNoUnreadRecordOfAFormerTopic() {
        for (int records = 0; records < SET_COUNT; records++) {
            for (int other = 0; other < SET_COUNT; other++) {
                for (Progress second : List.of(toProgress(other), continueInNextTopic(toProgress(other)))) {
                    Progress union = continueInNextTopic(toProgress(records)).unite(List.of(second), true);

                    assertThat(toRecords(union) & ~(records | other))
                            .as("%d and %d", records, other)
                            .isZero();
                }
            }
        }
    }

    /** Records from offset 2 on are lost. Both consumers have continued with their replacement, or the second is in the tail. */
    @Test
    void unionPassesNoUnreadRecordOfALostTail() {
        for (int records = 1 << 2; records < SET_COUNT; records++) {
            for (int other = 1 << 2; other < SET_COUNT; other++) {
                for (Progress second : List.of(toProgress(other), continueAfterTail(toProgress(other)))) {
                    Progress union = continueAfterTail(toProgress(records)).unite(List.of(second), true);

                    assertThat(toRecords(union) & ~(records | other))
                            .as("%d and %d", records, other)
                            .isZero();
                }
            }
        }
    }

    private static Predicate<OriginGap> createEndsAfter(int offset) {
        return gap -> gap.end().offset() > offset;
    }

    /** Returns the progress of a consumer that has processed the records whose bits are set in {@code records}. */
    private static Progress toProgress(int records) {
        int end = Integer.SIZE - Integer.numberOfLeadingZeros(records);
        List<OriginGap> gaps = new ArrayList<>();
        BitSet bits = BitSet.valueOf(new long[] {records});
        for (int start = bits.nextClearBit(0); start < end; start = bits.nextClearBit(bits.nextSetBit(start))) {
            gaps.add(Progress.createLoss(createPosition(TOPIC_ID, 0, start), bits.nextSetBit(start)));
        }
        return new Progress(createPosition(TOPIC_ID, 0, end), 0, true, gaps, -1);
    }

    private static Progress continueInNextTopic(Progress progress) {
        return appendGap(progress, createPosition(NEXT_TOPIC_ID, -1, 0), createPosition(NEXT_TOPIC_ID, 0, 9));
    }

    private static Progress continueAfterTail(Progress progress) {
        return appendGap(progress, createPosition(TOPIC_ID, 0, 2), createPosition(TOPIC_ID, 1, 9));
    }

    private static Progress appendGap(Progress progress, OriginPosition gapEnd, OriginPosition position) {
        List<OriginGap> gaps = new ArrayList<>(progress.listGaps());
        gaps.add(new OriginGap(progress.position(), gapEnd));
        return new Progress(position, 0, true, gaps, -1);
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
