package io.sitemirror.gateway.transport;

import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * A message that is only sent, and serializes itself in one pass. Kafka's generated classes need two passes and several
 * objects per partition, which is too slow for Fetch.
 */
public abstract class OutputMessage implements ApiMessage {
    private final ApiKeys api;

    protected OutputMessage(ApiKeys api) {
        this.api = api;
    }

    /** Returns the initial capacity of the output buffer, which grows if needed. */
    protected abstract int estimateSize();

    protected abstract void writeFields(Writable output, short version);

    @Override
    public final short apiKey() {
        return api.id;
    }

    @Override
    public final short lowestSupportedVersion() {
        return api.oldestVersion();
    }

    @Override
    public final short highestSupportedVersion() {
        return api.latestVersion();
    }

    @Override
    public final void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        size.addBytes(FrameWriter.computeSize(this, version));
    }

    @Override
    public final void write(Writable output, ObjectSerializationCache cache, short version) {
        writeFields(output, version);
    }

    @Override
    public final void read(Readable input, short version) {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot be parsed");
    }

    @Override
    public final List<RawTaggedField> unknownTaggedFields() {
        return List.of();
    }

    @Override
    public final Message duplicate() {
        throw new UnsupportedOperationException(getClass().getSimpleName() + " cannot be copied");
    }
}
