package io.sitemirror.worker.kafka.produce;

import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The sizes that brokers compare with a topic's limits. */
public final class BatchSizes {
    private BatchSizes() {}

    /** Returns the size of a stock producer's batch that has only {@code record}, whose timestamp must be set. */
    public static int computeBatchSize(ProducerRecord<byte[], byte[]> record, String codec) {
        return MemoryRecords.withRecords(
                        Compression.of(codec).build(),
                        new SimpleRecord(
                                Objects.requireNonNull(record.timestamp()),
                                record.key(),
                                record.value(),
                                record.headers().toArray()))
                .sizeInBytes();
    }
}
