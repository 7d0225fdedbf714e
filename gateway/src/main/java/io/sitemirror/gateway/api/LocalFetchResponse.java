package io.sitemirror.gateway.api;

import io.sitemirror.gateway.log.FetchedPartition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Iterates over the partitions of the answer to a {@link LocalFetchRequest}. Malformed input causes a {@link RuntimeException}. */
final class LocalFetchResponse {
    private final FetchedPartition partition = new FetchedPartition();
    private final ByteBuffer input;
    private final int throttleTimeMs;
    private int remainingTopicCount;
    private int remainingPartitionCount;
    private boolean inTopic;
    private Uuid topicId = Uuid.ZERO_UUID;
    private int partitionIndex;

    /** Throws the error of the whole response, if it has one. */
    LocalFetchResponse(ByteBuffer input) {
        this.input = input;
        throttleTimeMs = input.getInt();
        short errorCode = input.getShort();
        if (errorCode != Errors.NONE.code()) {
            throw Errors.forCode(errorCode).exception();
        }
        input.getInt(); // The session ID
        remainingTopicCount = readLength();
    }

    int getThrottleTimeMs() {
        return throttleTimeMs;
    }

    Uuid getTopicId() {
        return topicId;
    }

    int getPartitionIndex() {
        return partitionIndex;
    }

    /** {@link #advance} overwrites the result. Its records refer to the input. */
    FetchedPartition getPartition() {
        return partition;
    }

    /** Reads the next partition, and returns false if there is none. */
    boolean advance() {
        while (remainingPartitionCount <= 0) {
            if (remainingTopicCount <= 0) {
                return false;
            }
            if (inTopic) {
                skipTaggedFields();
            }
            inTopic = true;
            remainingTopicCount--;
            topicId = new Uuid(input.getLong(), input.getLong());
            remainingPartitionCount = readLength();
        }
        remainingPartitionCount--;
        partitionIndex = input.getInt();
        partition.errorCode = input.getShort();
        partition.highWatermark = input.getLong();
        partition.lastStableOffset = input.getLong();
        partition.logStartOffset = input.getLong();
        partition.abortedTransactions = readAbortedTransactions();
        input.getInt(); // The preferred read replica
        int recordBytes = readLength();
        partition.records = recordBytes <= 0 ? FetchedPartition.NO_RECORDS : readSlice(recordBytes);
        skipTaggedFields();
        return true;
    }

    private @Nullable List<AbortedTransaction> readAbortedTransactions() {
        int count = readLength();
        if (count <= 0) {
            return count < 0 ? null : List.of();
        }
        List<AbortedTransaction> transactions = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            transactions.add(
                    new AbortedTransaction().setProducerId(input.getLong()).setFirstOffset(input.getLong()));
            skipTaggedFields();
        }
        return transactions;
    }

    private void skipTaggedFields() {
        for (int count = ByteUtils.readUnsignedVarint(input); count > 0; count--) {
            ByteUtils.readUnsignedVarint(input); // The tag
            readSlice(ByteUtils.readUnsignedVarint(input));
        }
    }

    private ByteBuffer readSlice(int length) {
        ByteBuffer slice = input.slice(input.position(), length);
        input.position(input.position() + length);
        return slice;
    }

    /** Returns -1 for null. */
    private int readLength() {
        return ByteUtils.readUnsignedVarint(input) - 1;
    }
}
