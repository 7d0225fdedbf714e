package io.sitemirror.gateway.api;

import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.transport.OutputMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;

/** The answer to a client's Fetch request of version 4 to 12. It opens no session. */
final class VirtualFetchResponse extends OutputMessage {
    private static final short LOG_START_VERSION = 5;
    private static final short SESSION_VERSION = 7;
    private static final short READ_REPLICA_VERSION = 11;
    private static final short FLEXIBLE_VERSION = 12;

    private static final int FIXED_BYTES = 16;
    private static final int TOPIC_BYTES = 64;
    private static final int PARTITION_BYTES = 42;

    private final List<FetchTopic> topics;
    private final List<FetchedPartition> results;
    private final int throttleTimeMs;

    /** {@code results} has one element for each partition of the requested {@code topics}, in their order. */
    VirtualFetchResponse(List<FetchTopic> topics, List<FetchedPartition> results, int throttleTimeMs) {
        super(ApiKeys.FETCH);
        this.topics = topics;
        this.results = results;
        this.throttleTimeMs = throttleTimeMs;
    }

    @Override
    protected int estimateSize() {
        int size = FIXED_BYTES + topics.size() * TOPIC_BYTES;
        for (FetchedPartition result : results) {
            size += PARTITION_BYTES + result.records.limit();
        }
        return size;
    }

    @Override
    protected void writeFields(Writable output, short version) {
        output.writeInt(throttleTimeMs);
        if (version >= SESSION_VERSION) {
            output.writeShort(Errors.NONE.code());
            output.writeInt(FetchMetadata.INVALID_SESSION_ID);
        }
        writeLength(output, version, topics.size());
        int resultIndex = 0;
        for (FetchTopic topic : topics) {
            writeName(output, version, topic.topic());
            writeLength(output, version, topic.partitions().size());
            for (FetchPartition partition : topic.partitions()) {
                output.writeInt(partition.partition());
                writeResult(output, version, results.get(resultIndex++));
            }
            endStruct(output, version);
        }
        endStruct(output, version);
    }

    private static void writeName(Writable output, short version, String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        if (bytes.length > Short.MAX_VALUE) {
            throw new IllegalArgumentException("A topic name has " + bytes.length + " bytes");
        }
        if (version >= FLEXIBLE_VERSION) {
            output.writeUnsignedVarint(bytes.length + 1);
        } else {
            output.writeShort((short) bytes.length);
        }
        output.writeByteArray(bytes);
    }

    private static void writeResult(Writable output, short version, FetchedPartition result) {
        output.writeShort(result.errorCode);
        output.writeLong(result.highWatermark);
        output.writeLong(result.lastStableOffset);
        if (version >= LOG_START_VERSION) {
            output.writeLong(result.logStartOffset);
        }
        List<AbortedTransaction> transactions = result.abortedTransactions;
        writeLength(output, version, transactions == null ? -1 : transactions.size());
        for (int index = 0; transactions != null && index < transactions.size(); index++) {
            output.writeLong(transactions.get(index).producerId());
            output.writeLong(transactions.get(index).firstOffset());
            endStruct(output, version);
        }
        if (version >= READ_REPLICA_VERSION) {
            output.writeInt(FetchResponse.INVALID_PREFERRED_REPLICA_ID);
        }
        writeLength(output, version, result.records.limit());
        if (result.records.limit() > 0) {
            output.writeByteBuffer(result.records);
        }
        endStruct(output, version);
    }

    /** {@code length} is -1 for null. */
    private static void writeLength(Writable output, short version, int length) {
        if (version >= FLEXIBLE_VERSION) {
            output.writeUnsignedVarint(length + 1);
        } else {
            output.writeInt(length);
        }
    }

    private static void endStruct(Writable output, short version) {
        if (version >= FLEXIBLE_VERSION) {
            output.writeByte((byte) 0); // Tagged fields
        }
    }
}
