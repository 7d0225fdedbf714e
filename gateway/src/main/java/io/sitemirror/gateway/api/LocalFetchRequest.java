package io.sitemirror.gateway.api;

import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.transport.OutputMessage;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;

/** A consumer's Fetch request to a broker, without a session. It names each log's topic ID and leader epoch. */
final class LocalFetchRequest extends OutputMessage {
    /** The first version with topic IDs, and the only one that this class and {@link LocalFetchResponse} implement. */
    static final short VERSION = 13;

    private static final int FIXED_BYTES = 32;
    private static final int MAX_PARTITION_BYTES = 52;
    private static final int UNKNOWN = -1;

    interface Partition {
        PartitionLog getLog();

        long getLocalOffset();

        int getMaxBytes();
    }

    private final int maxWaitMs;
    private final int minBytes;
    private final int maxBytes;
    private final byte isolationLevel;
    private final List<? extends Partition> partitions;

    /** The order of {@code partitions} is kept, because it decides which of them get the response's bytes. */
    LocalFetchRequest(
            int maxWaitMs, int minBytes, int maxBytes, byte isolationLevel, List<? extends Partition> partitions) {
        super(ApiKeys.FETCH);
        this.maxWaitMs = maxWaitMs;
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
        this.isolationLevel = isolationLevel;
        this.partitions = partitions;
    }

    @Override
    protected int estimateSize() {
        return FIXED_BYTES + partitions.size() * MAX_PARTITION_BYTES;
    }

    @Override
    protected void writeFields(Writable output, short version) {
        output.writeInt(FetchRequest.CONSUMER_REPLICA_ID);
        output.writeInt(maxWaitMs);
        output.writeInt(minBytes);
        output.writeInt(maxBytes);
        output.writeByte(isolationLevel);
        output.writeInt(FetchMetadata.INVALID_SESSION_ID);
        output.writeInt(FetchMetadata.FINAL_EPOCH);
        int topicCount = 0;
        for (int index = 0; index < partitions.size(); index = findTopicEnd(index)) {
            topicCount++;
        }
        output.writeUnsignedVarint(topicCount + 1);
        int index = 0;
        while (index < partitions.size()) {
            int endIndex = findTopicEnd(index);
            output.writeUuid(getTopicId(index));
            output.writeUnsignedVarint(endIndex - index + 1);
            for (; index < endIndex; index++) {
                writePartition(output, partitions.get(index));
            }
            output.writeByte((byte) 0); // Tagged fields
        }
        output.writeByte((byte) 1); // No forgotten topics
        output.writeByte((byte) 1); // An empty rack ID
        output.writeByte((byte) 0); // Tagged fields
    }

    private static void writePartition(Writable output, Partition partition) {
        output.writeInt(partition.getLog().getPartition().partition());
        output.writeInt(partition.getLog().getLeaderEpoch());
        output.writeLong(partition.getLocalOffset());
        output.writeInt(UNKNOWN); // The last fetched epoch
        output.writeLong(UNKNOWN); // The log start offset
        output.writeInt(partition.getMaxBytes());
        output.writeByte((byte) 0); // Tagged fields
    }

    /** Returns the index after the consecutive partitions that have the topic of the one at {@code startIndex}. */
    private int findTopicEnd(int startIndex) {
        Uuid topicId = getTopicId(startIndex);
        int index = startIndex + 1;
        while (index < partitions.size() && getTopicId(index).equals(topicId)) {
            index++;
        }
        return index;
    }

    private Uuid getTopicId(int index) {
        return partitions.get(index).getLog().getPartition().topicId();
    }
}
