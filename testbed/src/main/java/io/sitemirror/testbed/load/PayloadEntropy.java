package io.sitemirror.testbed.load;

import com.github.luben.zstd.Zstd;
import io.sitemirror.testbed.checker.EventId;
import java.io.ByteArrayOutputStream;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Measures how well zstd level 1 compresses the keys and values of a load. */
public final class PayloadEntropy {
    private static final int SAMPLE_BYTES = 4_000_000;

    private PayloadEntropy() {}

    /** Returns the compression ratio of many records in one frame. */
    public static double measureStreamRatio(LoadOptions options) {
        return measureRatio(options, SAMPLE_BYTES);
    }

    /** Returns the compression ratio of independent frames of whole records, each of at least {@code frameBytes}. */
    static double measureRatio(LoadOptions options, int frameBytes) {
        RecordGenerator generator = new RecordGenerator(options, 0);
        int[] sequences = new int[options.getPartitionCount()];
        long inputBytes = 0;
        long outputBytes = 0;
        while (inputBytes < SAMPLE_BYTES) {
            ByteArrayOutputStream frame = new ByteArrayOutputStream();
            while (frame.size() < frameBytes) {
                int keyRank = generator.drawKeyRank();
                int index = generator.selectPartitionIndex(keyRank);
                ProducerRecord<byte[], byte[]> record = generator.createRecord(
                        new TopicPartition("sample", index), new EventId(index, sequences[index]++), keyRank, 0);
                frame.writeBytes(Objects.requireNonNullElse(record.key(), new byte[0]));
                frame.writeBytes(Objects.requireNonNullElse(record.value(), new byte[0]));
            }
            inputBytes += frame.size();
            outputBytes += Zstd.compress(frame.toByteArray(), 1).length;
        }
        return (double) inputBytes / outputBytes;
    }
}
