package io.sitemirror.gateway.transport;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * A client's request. It is valid until its {@link Reply} is complete.
 *
 * @param api that of {@code header}, which looks it up in a map at each call
 * @param body null if kafka-clients does not know the request's version
 * @param heapBytes an estimate of the heap that the request needs until then, apart from its records
 */
public record Request(
        RequestHeader header, ApiKeys api, @Nullable ApiMessage body, long heapBytes) {
    /** It fits the longest client ID. */
    private static final int MAX_HEADER_BYTES = 33 << 10;

    /** Parses a frame's content. Malformed or oversized input causes a {@link RuntimeException}. */
    public static Request parse(ByteBuffer buffer) {
        ByteBuffer headerBuffer = buffer.slice().limit(Math.min(buffer.remaining(), MAX_HEADER_BYTES));
        RequestHeader header = RequestHeader.parse(headerBuffer);
        long headerBytes = headerBuffer.position()
                + (long) header.data().unknownTaggedFields().size() * MeteredReader.FIELD_BYTES;
        ApiKeys api = header.apiKey();
        if (!api.isVersionSupported(header.apiVersion())) {
            return new Request(header, api, null, headerBytes);
        }
        ApiMessage body = api.messageType.newRequest();
        MeteredReader reader = new MeteredReader(buffer.position(buffer.position() + headerBuffer.position()));
        body.read(reader, header.apiVersion());
        return new Request(header, api, body, headerBytes + reader.getHeapBytes());
    }

    /** Returns the request that stands for a bare SASL token. */
    static Request wrapToken(byte[] token) {
        return new Request(
                new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0),
                ApiKeys.SASL_AUTHENTICATE,
                new SaslAuthenticateRequestData().setAuthBytes(token),
                token.length);
    }

    public ApiKeys getApi() {
        return api;
    }

    public short getVersion() {
        return header.apiVersion();
    }

    public Reply createReply(ApiMessage response) {
        return new Reply(response, getVersion(), null);
    }
}
