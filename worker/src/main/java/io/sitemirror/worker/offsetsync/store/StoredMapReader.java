package io.sitemirror.worker.offsetsync.store;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the offset maps once, for a command. */
public final class StoredMapReader {
    private StoredMapReader() {}

    public static SyncIndex readMaps(RangeReader reader) {
        SyncIndex index = new SyncIndex();
        List<TopicPartition> shards = IntStream.range(0, SyncTopic.PARTITION_COUNT)
                .mapToObj(shard -> new TopicPartition(SyncTopic.NAME, shard))
                .toList();
        reader.readRanges(reader.getLogRanges(shards), (shard, record) -> {
            try {
                applyRecord(index, record.key(), record.value());
            } catch (InvalidProtocolBufferException e) {
                throw new KafkaException("The record at offset " + record.offset() + " of " + shard + " is invalid", e);
            }
            return true;
        });
        return index;
    }

    private static void applyRecord(SyncIndex index, @Nullable ByteBuffer key, @Nullable ByteBuffer value)
            throws InvalidProtocolBufferException {
        if (key == null || key.remaining() == 1) {
            if (value != null) {
                SyncCodec.decodeBatch(value).forEach(entry -> index.applyProgress(entry.getKey(), entry.getValue()));
            }
        } else if (key.remaining() != SyncCodec.BLOCK_KEY_SIZE) {
            if (value == null) {
                index.removeCopy(SyncCodec.decodeKey(key));
            } else {
                index.applySnapshot(SyncCodec.decodeKey(key), SyncCodec.decodeSnapshot(value));
            }
        }
    }
}
