package io.sitemirror.worker.offsetsync.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored ranges of compacted copies, which outlive the headers that compaction removes. Blocks stay encoded, and
 * the least recently written are evicted first. Thread-safe.
 */
public final class RangeArchive {
    private static final int MAX_BYTES = 48 << 20;
    private static final int BLOCK_OVERHEAD_BYTES = 200;

    /** A range that the copy's log had in {@code localLeaderEpoch} or a later epoch. */
    public record Match(OffsetRange range, int localLeaderEpoch) {}

    private record Slot(CopyId copy, int index) {}

    private record EncodedBlock(long sequence, long startOffset, long endOffset, ByteString value) {}

    private final Map<CopyId, Map<Integer, EncodedBlock>> blocksByCopy = new HashMap<>();
    private final Set<Slot> writeOrder = new LinkedHashSet<>();
    private long sizeBytes;

    /** Returns the range with the last record that was ever appended below {@code offset}, or null. */
    public synchronized @Nullable Match findRangeBefore(CopyId copy, long offset) {
        return getBlocks(copy).values().stream()
                .filter(block -> block.startOffset() < offset && offset <= block.endOffset())
                .sorted(Comparator.comparingLong(EncodedBlock::sequence).reversed())
                .map(block -> searchBlock(block, offset))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns the last range that has at most {@code maxLeaderEpoch} and ends within the given copy offsets, or null. */
    synchronized @Nullable Match findEpochEnd(CopyId copy, int maxLeaderEpoch, long startOffset, long endOffset) {
        return getBlocks(copy).values().stream()
                .filter(block -> block.startOffset() < endOffset && startOffset < block.endOffset())
                .sorted(Comparator.comparingLong(EncodedBlock::sequence).reversed())
                .map(RangeArchive::decodeBlock)
                .flatMap(block -> block.ranges().stream()
                        .filter(range -> range.originLeaderEpoch() <= maxLeaderEpoch
                                && startOffset < range.getCopyEndOffset()
                                && range.getCopyEndOffset() <= endOffset)
                        .max(Comparator.comparingLong(OffsetRange::copyOffset))
                        .map(range -> new Match(range, block.localLeaderEpoch()))
                        .stream())
                .findFirst()
                .orElse(null);
    }

    /** Returns the copy's newest block, or null. */
    synchronized @Nullable RangeBlock findLastBlock(CopyId copy) {
        return getBlocks(copy).values().stream()
                .max(Comparator.comparingLong(EncodedBlock::sequence))
                .map(RangeArchive::decodeBlock)
                .orElse(null);
    }

    synchronized List<Integer> getSlots(CopyId copy) {
        return List.copyOf(getBlocks(copy).keySet());
    }

    synchronized void putBlock(CopyId copy, int slot, ByteBuffer value) throws InvalidProtocolBufferException {
        ByteString bytes = ByteString.copyFrom(value.duplicate());
        RangeBlock block = SyncCodec.decodeBlock(bytes);
        removeBlock(copy, slot);
        blocksByCopy
                .computeIfAbsent(copy, unused -> new HashMap<>())
                .put(
                        slot,
                        new EncodedBlock(
                                block.sequence(),
                                block.ranges().get(0).copyOffset(),
                                block.getLastRange().getCopyEndOffset(),
                                bytes));
        writeOrder.add(new Slot(copy, slot));
        sizeBytes += bytes.size() + BLOCK_OVERHEAD_BYTES;
        while (sizeBytes > MAX_BYTES) {
            Slot oldest = writeOrder.iterator().next();
            removeBlock(oldest.copy(), oldest.index());
        }
    }

    synchronized void removeBlock(CopyId copy, int slot) {
        writeOrder.remove(new Slot(copy, slot));
        blocksByCopy.computeIfPresent(copy, (unused, blocks) -> {
            EncodedBlock removed = blocks.remove(slot);
            sizeBytes -= removed == null ? 0 : removed.value().size() + BLOCK_OVERHEAD_BYTES;
            return blocks.isEmpty() ? null : blocks;
        });
    }

    private Map<Integer, EncodedBlock> getBlocks(CopyId copy) {
        return blocksByCopy.getOrDefault(copy, Map.of());
    }

    private static @Nullable Match searchBlock(EncodedBlock encoded, long offset) {
        RangeBlock block = decodeBlock(encoded);
        OffsetRange previous = block.ranges().get(0);
        for (OffsetRange range : block.ranges()) {
            if (range.copyOffset() >= offset) {
                if (Math.min(offset, range.emptyFromOffset()) > previous.getCopyEndOffset()) {
                    return null;
                }
                break;
            }
            previous = range;
        }
        return new Match(previous, block.localLeaderEpoch());
    }

    private static RangeBlock decodeBlock(EncodedBlock block) {
        try {
            return SyncCodec.decodeBlock(block.value());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("Block " + block.sequence() + " was valid when it was added", e);
        }
    }
}
