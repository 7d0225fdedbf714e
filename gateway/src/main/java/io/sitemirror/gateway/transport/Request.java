package io.sitemirror.gateway.transport;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * A client's request. It is valid until its {@link Reply} is complete.
 *
 * @param body null if kafka-clients does not know the request's version
 */
public record Request(RequestHeader header, @Nullable ApiMessage body) {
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
