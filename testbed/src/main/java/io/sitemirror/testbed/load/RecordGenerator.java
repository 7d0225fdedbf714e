package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.EventId;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** Generates one site's records. A few have headers, a null key, or a null or empty value. */
final class RecordGenerator {
    private static final double LOG_KEY_COUNT = Math.log(10_000_000);
    private static final double HOT_PARTITION_SHARE = 0.9;
    private static final int SPECIAL_RECORD_PERIOD = 1_000;
    private static final int HEADER_RECORD_PERIOD = 20;
    private static final byte[] CONTENT_TYPE = "application/json".getBytes(StandardCharsets.US_ASCII);

    private final LoadOptions options;
    private final SplittableRandom random;
    private final int partitionCount;
    private final boolean randomPayload;

    RecordGenerator(LoadOptions options, int site) {
        this.options = options;
        random = options.createRandom("records", site);
        partitionCount = options.getPartitionCount();
        randomPayload = options.getPayload().equals("random");
    }

    /** Returns a key's rank from the log-uniform distribution, the continuous form of Zipf's with exponent 1. */
    int drawKeyRank() {
        return (int) Math.exp(random.nextDouble() * LOG_KEY_COUNT);
    }

    int selectPartitionIndex(int keyRank) {
        return options.hasHotPartition() && random.nextDouble() < HOT_PARTITION_SHARE
                ? 0
                : Math.floorMod(HashCommon.murmurHash3(keyRank), partitionCount);
    }

    ProducerRecord<byte[], byte[]> createRecord(TopicPartition partition, EventId id, int keyRank, long epochMillis) {
        byte[] key = createKey(id, keyRank);
        byte[] value = createValue(id);
        long timestamp = Math.max(0, epochMillis - options.getTimestampAge().toMillis());
        ProducerRecord<byte[], byte[]> record =
                new ProducerRecord<>(partition.topic(), partition.partition(), timestamp, key, value);
        Headers headers = record.headers();
        if (value == null || value.length == 0) {
            headers.add("event-id", new byte[EventId.SIZE]);
        }
        if (random.nextInt(HEADER_RECORD_PERIOD) == 0) {
            headers.add("content-type", CONTENT_TYPE).add("flag", null).add("flag", new byte[0]);
        }
        id.writeTo(timestamp, key, value, headers.toArray());
        return record;
    }

    /** Returns the bytes of key, value and headers. */
    static int getPayloadSize(ProducerRecord<byte[], byte[]> record) {
        int size = getLength(record.key()) + getLength(record.value());
        for (Header header : record.headers()) {
            size += header.key().length() + getLength(header.value());
        }
        return size;
    }

    private byte @Nullable [] createKey(EventId id, int keyRank) {
        String key = "BX" + keyRank;
        if (options.isCompacted()) {
            key = EventId.isCompactable(id.sequence())
                    ? "DOCK" + id.sequence() % EventId.KEY_PERIOD / 2
                    : "BX" + id.sequence();
        } else if (random.nextInt(SPECIAL_RECORD_PERIOD) == 0) {
            return random.nextBoolean() ? null : new byte[0];
        }
        return key.getBytes(StandardCharsets.US_ASCII);
    }

    private byte @Nullable [] createValue(EventId id) {
        if (random.nextInt(SPECIAL_RECORD_PERIOD) == 0) {
            boolean tombstoneAllowed = !options.isCompacted() || EventId.isCompactable(id.sequence());
            return tombstoneAllowed && random.nextBoolean() ? null : new byte[0];
        }
        if (!randomPayload) {
            return ParcelEvents.generate(options.getRecordSize(), random);
        }
        byte[] value = new byte[options.getRecordSize()];
        random.nextBytes(value);
        return value;
    }

    private static int getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
