package io.sitemirror.gateway.transport;

import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Request}.
 *
 * @param body null if the protocol has no response, as for {@code acks=0}
 * @param source the frame to whose memory {@code body} refers. The transport releases it.
 */
public record Reply(
        @Nullable ApiMessage body, short version, @Nullable Frame source) {
    public static final Reply NONE = new Reply(null, (short) 0, null);

    void releaseSource() {
        if (source != null) {
            source.release();
        }
    }
}
