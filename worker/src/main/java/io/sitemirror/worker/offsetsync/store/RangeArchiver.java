package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.offsetsync.map.RangeAccumulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects every range that one owner appends to a compacted copy, in blocks for the {@link RangeArchive}. */
final class RangeArchiver {
    private final List<List<OffsetRange>> fullBlocks = new ArrayList<>(0);
    private final Consumer<RangeBlock> output;
    private RangeAccumulator ranges;
    private long sequence;
    private int localLeaderEpoch;
    private int storedRangeCount;

    /** Continues {@code lastBlock} if the log still has its ranges, and adds the later ones of {@code map}. */
    RangeArchiver(OffsetMap map, @Nullable RangeBlock lastBlock, Consumer<RangeBlock> output) {
        this.output = output;
        localLeaderEpoch = map.progress().localLeaderEpoch();
        List<OffsetRange> initialRanges = new ArrayList<>();
        long continuedOffset = 0;
        if (lastBlock != null) {
            sequence = lastBlock.sequence() + 1;
            if (lastBlock.localLeaderEpoch() == localLeaderEpoch
                    && lastBlock.getLastRange().getCopyEndOffset() <= map.getRecordsEndOffset()
                    && lastBlock.ranges().size() + OffsetMap.MAX_RANGE_COUNT < RangeBlock.MAX_RANGE_COUNT) {
                sequence = lastBlock.sequence();
                // The block's last range may have grown since it was stored.
                initialRanges.addAll(
                        lastBlock.ranges().subList(0, lastBlock.ranges().size() - 1));
                continuedOffset = lastBlock.getLastRange().copyOffset();
            }
        }
        for (OffsetRange range : map.progress().ranges()) {
            if (range.copyOffset() >= continuedOffset) {
                // A range that was rebuilt from headers takes compacted offsets for empty ones.
                initialRanges.add(range.withEmptyFromOffset(range.copyOffset()));
            }
        }
        ranges = new RangeAccumulator(initialRanges, map.getRecordsEndOffset(), RangeBlock.MAX_RANGE_COUNT);
        storedRangeCount = initialRanges.size();
    }

    void addRecord(long copyOffset, int originLeaderEpoch, long originOffset) {
        ranges.addRecord(copyOffset, originLeaderEpoch, originOffset);
        if (ranges.getRangeCount() == RangeBlock.MAX_RANGE_COUNT) {
            fullBlocks.add(ranges.getRanges());
            // The last range may grow, so the next block starts with it.
            ranges = new RangeAccumulator(List.of(), copyOffset, RangeBlock.MAX_RANGE_COUNT);
            ranges.addRecord(copyOffset, originLeaderEpoch, originOffset);
            storedRangeCount = 1;
        }
    }

    void storeFullBlocks(int leaderEpoch) {
        localLeaderEpoch = Math.max(localLeaderEpoch, leaderEpoch);
        fullBlocks.forEach(block -> output.accept(new RangeBlock(sequence++, localLeaderEpoch, block)));
        fullBlocks.clear();
    }

    /** The offset map always has the last range, so its growth alone is not stored. */
    void storeOpenBlock() {
        storeFullBlocks(localLeaderEpoch);
        if (ranges.getRangeCount() > storedRangeCount) {
            storedRangeCount = ranges.getRangeCount();
            output.accept(new RangeBlock(sequence, localLeaderEpoch, ranges.getRanges()));
        }
    }
}
