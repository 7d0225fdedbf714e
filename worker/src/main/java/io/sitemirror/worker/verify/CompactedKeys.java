package io.sitemirror.worker.verify;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.RecordDigest;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.Consumer;

/** The keys of a compacted partition whose last record so far is at only one of the two sites. */
final class CompactedKeys {
    private static final long NULL_KEY_HASH = new RecordHasher().hashKey(null);

    /** Values that the copy lacks. */
    private final Long2LongMap absentOffsetsByKeyHash = new Long2LongOpenHashMap();

    /** Keys that have no value at the origin as of an offset, while the copy may have one. */
    private final Long2LongMap deletedOffsetsByKeyHash = new Long2LongOpenHashMap();

    /** Those of the deleted keys whose last record in the copy is such a value, with its local offset. */
    private final Long2LongMap staleOffsetsByKeyHash = new Long2LongOpenHashMap();

    int getKeyCount() {
        return absentOffsetsByKeyHash.size() + deletedOffsetsByKeyHash.size();
    }

    /** Notes that the origin has {@code record}, which supersedes the earlier ones with its key. */
    void addOriginRecord(RecordDigest record) {
        absentOffsetsByKeyHash.remove(record.getKeyHash());
        deletedOffsetsByKeyHash.remove(record.getKeyHash());
    }

    void addRecordAbsentFromCopy(RecordDigest record) {
        (record.getTombstone() ? deletedOffsetsByKeyHash : absentOffsetsByKeyHash)
                .put(record.getKeyHash(), record.getOffset());
    }

    /** Compaction also removes every record without a key. */
    void addRecordAbsentFromOrigin(RecordDigest record) {
        if (record.getTombstone() || record.getKeyHash() == NULL_KEY_HASH) {
            deletedOffsetsByKeyHash.remove(record.getKeyHash());
        } else {
            deletedOffsetsByKeyHash.put(record.getKeyHash(), record.getOffset());
        }
    }

    void discardDeletionsFrom(long offset) {
        deletedOffsetsByKeyHash.values().removeIf((long deletedOffset) -> deletedOffset >= offset);
    }

    boolean hasDeletedKeys() {
        return !deletedOffsetsByKeyHash.isEmpty();
    }

    /** Applies the next record of a second pass over the copy. */
    void checkDeletion(LogRecord record, RecordHasher hasher) {
        long keyHash = hasher.hashKey(record.key());
        if (!deletedOffsetsByKeyHash.containsKey(keyHash)) {
            return;
        }
        long originOffset =
                OriginHeader.find(record.headers()).map(OriginHeader::offset).orElse(0L);
        if (record.value() == null || originOffset > deletedOffsetsByKeyHash.get(keyHash)) {
            staleOffsetsByKeyHash.remove(keyHash);
        } else {
            staleOffsetsByKeyHash.put(keyHash, record.offset());
        }
    }

    void reportDifferences(Consumer<String> causes) {
        absentOffsetsByKeyHash
                .values()
                .longStream()
                .sorted()
                .forEach(offset -> causes.accept("origin offset " + offset + " is missing from the copy"));
        staleOffsetsByKeyHash
                .values()
                .longStream()
                .sorted()
                .forEach(offset -> causes.accept("the record at local offset " + offset
                        + " is the last of its key, but the origin has deleted or lost it"));
    }
}
