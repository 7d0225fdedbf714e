package io.sitemirror.gateway.transport;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * A client's request. It is valid until its {@link Reply} is complete.
 *
 * @param body null if kafka-clients does not know the request's version
 */
public record Request(RequestHeader header, @Nullable ApiMessage body) {
    /** Parses a frame's content. Malformed or oversized input causes a {@link RuntimeException}. */
    public static Request parse(ByteBuffer buffer) {
        RequestHeader header = RequestHeader.parse(buffer);
        if (header.apiKey() != ApiKeys.PRODUCE && buffer.remaining() > Limits.MAX_CONTROL_REQUEST_BYTES) {
            throw new InvalidRequestException("The %s request has %d bytes, but the limit is %d"
                    .formatted(header.apiKey(), buffer.remaining(), Limits.MAX_CONTROL_REQUEST_BYTES));
        }
        if (!header.isApiVersionSupported()) {
            return new Request(header, null);
        }
        ApiMessage body = header.apiKey().messageType.newRequest();
        body.read(new ByteBufferAccessor(buffer), header.apiVersion());
        return new Request(header, body);
    }

    public ApiKeys getApi() {
        return header.apiKey();
    }

    public short getVersion() {
        return header.apiVersion();
    }

    public Reply createReply(ApiMessage response) {
        return new Reply(response, getVersion(), null);
    }
}
