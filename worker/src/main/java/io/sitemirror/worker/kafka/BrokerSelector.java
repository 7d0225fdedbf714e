package io.sitemirror.worker.kafka;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Fails only the affected connection if an address leads to another broker than the expected one.
 *
 * <p>Such a broker answers ApiVersions, a connection's first request, with {@code REBOOTSTRAP_REQUIRED}. NetworkClient then
 * closes one connection per broker while it iterates over their responses, and leaves an additional connection half open.
 * For any other error, it closes just that connection and resolves the host name again.
 */
final class BrokerSelector extends Selector {
    /** In every version of the ApiVersions response, the error code follows the correlation ID. */
    private static final int ERROR_CODE_INDEX = Integer.BYTES;

    private final Set<String> newConnectionIds = new HashSet<>();
    private final ResponseMemoryPool buffers;

    /** Only a poll can begin a reauthentication, which must precede the write. */
    private final boolean authenticatesWithSasl;

    BrokerSelector(
            AbstractConfig config,
            ChannelBuilder channels,
            Metrics metrics,
            Time time,
            ResponseMemoryPool buffers,
            LogContext logContext) {
        super(
                NetworkReceive.UNLIMITED,
                config.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                metrics,
                time,
                "sitemirror",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                channels,
                buffers,
                logContext);
        this.buffers = buffers;
        authenticatesWithSasl = config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG)
                .toUpperCase(Locale.ROOT)
                .startsWith("SASL");
    }

    /** Writes at once. Kafka would first register the socket for writing, poll it, and unregister it: three system calls. */
    @Override
    public void send(NetworkSend send) {
        super.send(send);
        KafkaChannel channel = channel(send.destinationId());
        if (channel != null && channel.ready() && !authenticatesWithSasl) {
            try {
                channel.write();
                // NetworkClient needs completedSends() only for requests without a response, which are never sent.
                channel.maybeCompleteSend();
            } catch (IOException expected) {
                // The send remains, so the next poll fails in the same way and closes the connection.
            }
        }
    }

    @Override
    public void poll(long timeoutMs) throws IOException {
        super.poll(timeoutMs);
        newConnectionIds.addAll(connected());
        for (NetworkReceive receive : completedReceives()) {
            ByteBuffer payload = receive.payload();
            buffers.completeResponse(payload);
            if (newConnectionIds.remove(receive.source())
                    && payload.limit() >= ERROR_CODE_INDEX + Short.BYTES
                    && payload.getShort(ERROR_CODE_INDEX) == Errors.REBOOTSTRAP_REQUIRED.code()) {
                payload.putShort(ERROR_CODE_INDEX, Errors.BROKER_NOT_AVAILABLE.code());
            }
        }
    }
}
