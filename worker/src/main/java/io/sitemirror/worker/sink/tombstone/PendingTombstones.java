package io.sitemirror.worker.sink.tombstone;

import io.sitemirror.worker.feed.InferredTombstone;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tombstones that a copy may miss, which take the offsets at which its origin has no record. There are enough of those,
 * because each removed tombstone has left one.
 */
final class PendingTombstones {
    /** The objects that hold one key. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    /** The copy has a value of these keys, and the origin no record. */
    private final Set<ByteBuffer> deletedKeys = new LinkedHashSet<>();

    /** The origin has these tombstones, but may remove them before copying reaches them. */
    private final NavigableMap<Long, ByteBuffer> keysByOffset = new TreeMap<>();

    private long sizeInBytes;

    void addDeletedKey(ByteBuffer key) {
        if (deletedKeys.add(copyKey(key))) {
            sizeInBytes += getEntrySize(key);
        }
    }

    void removeDeletedKey(ByteBuffer key) {
        if (deletedKeys.remove(key)) {
            sizeInBytes -= getEntrySize(key);
        }
    }

    void addOriginTombstone(long offset, ByteBuffer key) {
        keysByOffset.put(offset, copyKey(key));
        sizeInBytes += getEntrySize(key);
    }

    int getDeletedKeyCount() {
        return deletedKeys.size();
    }

    long getSizeInBytes() {
        return sizeInBytes;
    }

    /** Returns {@code block}, which starts at {@code startOffset}, with tombstones at the offsets that it skips. */
    RecordBlock fillGaps(RecordBlock block, long startOffset, long timestamp) {
        if (deletedKeys.isEmpty() && keysByOffset.isEmpty()) {
            return block;
        }
        List<OriginRecord> records = new ArrayList<>();
        long offset = startOffset;
        for (OriginRecord record : block.records()) {
            fillGap(offset, record.offset(), record.leaderEpoch(), timestamp, records);
            records.add(record);
            offset = record.offset() + 1;
            ByteBuffer key = record.key();
            if (key != null) {
                removeDeletedKey(key);
            }
        }
        long endOffset = block.nextPosition().offset();
        fillGap(offset, endOffset, block.nextPosition().leaderEpoch(), timestamp, records);
        NavigableMap<Long, ByteBuffer> passed = keysByOffset.headMap(endOffset, false);
        passed.values().forEach(key -> sizeInBytes -= getEntrySize(key));
        passed.clear();
        return records.size() == block.records().size()
                ? block
                : new RecordBlock(
                        PackedRecords.packRecords(records),
                        block.codec(),
                        block.nextPosition(),
                        block.endOffset(),
                        block.size());
    }

    /**
     * The tombstones get the leader epoch of the entry after the gap, because an earlier one may have ended before their
     * offsets, which the origin would report as a lost tail. So they also get the gap's last offsets.
     */
    private void fillGap(
            long startOffset, long endOffset, int leaderEpoch, long timestamp, List<OriginRecord> records) {
        if (startOffset >= endOffset || leaderEpoch < 0) {
            return;
        }
        NavigableMap<Long, ByteBuffer> keys = new TreeMap<>(keysByOffset.subMap(startOffset, endOffset));
        Iterator<ByteBuffer> iterator = deletedKeys.iterator();
        for (long offset = endOffset - 1; offset >= startOffset && iterator.hasNext(); offset--) {
            if (!keys.containsKey(offset)) {
                ByteBuffer key = iterator.next();
                iterator.remove();
                sizeInBytes -= getEntrySize(key);
                keys.put(offset, key);
            }
        }
        keys.forEach((offset, key) -> records.add(InferredTombstone.createRecord(offset, leaderEpoch, timestamp, key)));
    }

    private static int getEntrySize(ByteBuffer key) {
        return ENTRY_OVERHEAD_BYTES + key.remaining();
    }

    /** A key shares the bytes of its whole batch. */
    private static ByteBuffer copyKey(ByteBuffer key) {
        return ByteBuffer.allocate(key.remaining()).put(key.duplicate()).flip();
    }
}
