package io.sitemirror.worker.verify;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.proto.RecordDigest;
import io.sitemirror.worker.topic.AdoptedPrefix;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Checks that the adopted records of one partition include those that its origin retains below the progress. They have no
 * origin offsets, and may include duplicates and aborted records. The origin's records must therefore be a subsequence of
 * them; for a compacted origin, its last record of each key must be among them.
 */
final class AdoptedComparison {
    private final Queue<RecordDigest> expectedRecords = new ArrayDeque<>();
    private final Long2ObjectMap<RecordDigest> expectedByKeyHash = new Long2ObjectOpenHashMap<>();
    private final DigestRange.Builder range;
    private final AdoptedPrefix prefix;
    private final CompactedKeys compactedKeys;
    private final LongConsumer onMissing;
    private long copyOffset;
    private long partSize;

    /**
     * @param range names the origin's partition
     * @param compactedKeys receives the absent records that a later one may supersede
     * @param onMissing receives the first missing offset of an origin that is not compacted
     */
    AdoptedComparison(
            DigestRange.Builder range,
            AdoptedPrefix prefix,
            long partSize,
            CompactedKeys compactedKeys,
            LongConsumer onMissing) {
        this.range = range;
        this.prefix = prefix;
        this.partSize = partSize;
        this.compactedKeys = compactedKeys;
        this.onMissing = onMissing;
    }

    boolean isComplete() {
        return range.getFirstOffset() >= prefix.originEnd().offset();
    }

    /** The origin lists the records of this range, because only an empty one has its digest of 0. */
    DigestRange createNextRange() {
        long remainingCount = prefix.originEnd().offset() - range.getFirstOffset();
        return range.setEndOffset(range.getFirstOffset() + Math.min(partSize, remainingCount))
                .build();
    }

    /** Applies the answer for {@link #createNextRange}. */
    void addOriginRecords(DigestResult result) {
        if (!result.getTopicId().equals(prefix.originEnd().topicId().toString())) {
            range.setFirstOffset(Long.MAX_VALUE);
            return;
        }
        for (RecordDigest record : result.getRecordsList()) {
            if (result.getCompactionDisabled()) {
                expectedRecords.add(record);
            } else {
                compactedKeys.addOriginRecord(record);
                expectedByKeyHash.put(record.getKeyHash(), record);
            }
        }
        long listedEndOffset = Math.min(range.getEndOffset(), result.getListedEndOffset());
        partSize =
                listedEndOffset < range.getEndOffset() ? partSize / 2 + 1 : 2 * Math.min(partSize, Integer.MAX_VALUE);
        range.setFirstOffset(Math.max(listedEndOffset, result.getLogStartOffset()));
    }

    int getPendingKeyCount() {
        return expectedByKeyHash.size();
    }

    /** Returns the copy's offsets to pass to {@link #matchRecord}. A search for keys reads all, so it waits for {@code searchesKeys}. */
    OffsetRange getSearchRange(boolean searchesKeys) {
        boolean searches = !expectedRecords.isEmpty() || (searchesKeys && !expectedByKeyHash.isEmpty());
        return new OffsetRange(copyOffset, searches ? prefix.copyEndOffset() : copyOffset);
    }

    /** Returns whether further records are needed. */
    boolean matchRecord(LogRecord record, RecordHasher hasher) {
        RecordDigest digest = hasher.hashPayload(record);
        RecordDigest next = expectedRecords.peek();
        if (next != null && next.getContentHash() == digest.getContentHash()) {
            expectedRecords.remove();
            copyOffset = record.offset() + 1;
        }
        RecordDigest sameKey = expectedByKeyHash.get(digest.getKeyHash());
        if (sameKey != null && sameKey.getContentHash() == digest.getContentHash()) {
            expectedByKeyHash.remove(digest.getKeyHash());
        }
        return !expectedRecords.isEmpty() || !expectedByKeyHash.isEmpty();
    }

    void finishSearch(boolean searchedKeys) {
        RecordDigest missing = expectedRecords.peek();
        if (missing != null) {
            onMissing.accept(missing.getOffset());
            expectedRecords.clear();
            range.setFirstOffset(Long.MAX_VALUE);
        }
        if (searchedKeys) {
            expectedByKeyHash.values().forEach(compactedKeys::addRecordAbsentFromCopy);
            expectedByKeyHash.clear();
        }
    }
}
