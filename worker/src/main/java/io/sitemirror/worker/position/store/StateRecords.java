package io.sitemirror.worker.position.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The key spaces of a state partition. The codec's keys have a prefix. Without it, they are the transactional records of
 * the first release, which an owner copies and then deletes.
 */
final class StateRecords {
    static final ByteString CLAIM_KEY = ByteString.copyFrom(new byte[] {3, 0});

    private static final ByteString KEY_PREFIX = ByteString.copyFrom(new byte[] {2});

    /** The value is the offset before which all legacy records have been copied. */
    private static final ByteString MIGRATION_KEY = ByteString.copyFrom(new byte[] {3, 1});

    /** The value repeats the producer IDs of the claim, which can expire or be deleted while no worker runs. */
    private static final ByteString PRODUCERS_KEY = ByteString.copyFrom(new byte[] {3, 2});

    /** The value is the state partition's leader epoch before the last snapshot. */
    private static final ByteString LEADER_EPOCH_KEY = ByteString.copyFrom(new byte[] {3, 3});

    private StateRecords() {}

    static void putLeaderEpoch(FencedPartition partition) {
        partition.putValue(LEADER_EPOCH_KEY, encodeLeaderEpoch(partition.getLeaderEpoch()));
    }

    static boolean hasLeaderEpoch(FencedPartition.Content content, int leaderEpoch) {
        return encodeLeaderEpoch(leaderEpoch).equals(content.values().get(LEADER_EPOCH_KEY));
    }

    private static ByteString encodeLeaderEpoch(int leaderEpoch) {
        return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, leaderEpoch));
    }

    static void putProducerIds(FencedPartition partition, Set<Long> producerIds) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES * producerIds.size());
        producerIds.forEach(value::putLong);
        partition.putValue(PRODUCERS_KEY, ByteString.copyFrom(value.flip()));
    }

    static List<Long> readProducerIds(FencedPartition.Content content) {
        ByteBuffer value =
                content.values().getOrDefault(PRODUCERS_KEY, ByteString.EMPTY).asReadOnlyByteBuffer();
        return Stream.generate(value::getLong)
                .limit(value.remaining() / Long.BYTES)
                .toList();
    }

    static void putRecord(FencedPartition partition, KeyValue record) {
        partition.putValue(
                KEY_PREFIX.concat(ByteString.copyFrom(record.key())),
                record.value() == null ? null : UnsafeByteOperations.unsafeWrap(record.value()));
    }

    /** Returns whether the last owner that stored anything was a legacy worker. */
    static boolean isLegacyState(FencedPartition.Content content) {
        ByteString migrated = content.values().get(MIGRATION_KEY);
        return content.lastTransactionOffset()
                >= (migrated == null ? 0 : migrated.asReadOnlyByteBuffer().getLong());
    }

    /** Returns the last owner's records, with the codec's keys. */
    static Map<ByteBuffer, ByteBuffer> selectRecords(FencedPartition.Content content) {
        boolean legacy = isLegacyState(content);
        Map<ByteBuffer, ByteBuffer> records = new LinkedHashMap<>();
        content.values().forEach((key, value) -> {
            if (legacy ? isLegacyKey(key) : key.startsWith(KEY_PREFIX)) {
                records.put(
                        key.substring(legacy ? 0 : KEY_PREFIX.size()).asReadOnlyByteBuffer(),
                        value.asReadOnlyByteBuffer());
            }
        });
        return records;
    }

    /** Replaces the current records with copies of the legacy ones. The next owner repeats an incomplete copy. */
    static void copyLegacyRecords(FencedPartition.Content content, FencedPartition partition) {
        partition.deleteKeys(key -> key.startsWith(KEY_PREFIX));
        content.values().forEach((key, value) -> {
            if (isLegacyKey(key)) {
                partition.putValue(KEY_PREFIX.concat(key), value);
            }
        });
        partition.putValue(
                MIGRATION_KEY,
                ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, content.endOffset())));
    }

    static boolean isLegacyKey(ByteString key) {
        return !key.isEmpty() && key.byteAt(0) == 1;
    }
}
