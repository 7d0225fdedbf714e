package io.sitemirror.worker.kafka;

import java.nio.channels.SelectionKey;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.LoggerFactory;

/** Opens each broker connection with the current credentials. Open connections keep the credentials that they began with. */
final class RenewedChannelBuilder implements ChannelBuilder {
    private final Supplier<Map<String, Object>> clientProperties;
    private Map<String, Object> delegateProperties;
    private ChannelBuilder delegate;

    RenewedChannelBuilder(Supplier<Map<String, Object>> clientProperties) {
        this.clientProperties = clientProperties;
        delegateProperties = clientProperties.get();
        delegate = createDelegate(delegateProperties);
    }

    @Override
    public KafkaChannel buildChannel(
            String id, SelectionKey key, int maxReceiveSize, MemoryPool buffers, ChannelMetadataRegistry registry) {
        Map<String, Object> properties = clientProperties.get();
        if (!properties.equals(delegateProperties)) {
            replaceDelegate(properties);
        }
        return delegate.buildChannel(id, key, maxReceiveSize, buffers, registry);
    }

    @Override
    public void configure(Map<String, ?> configs) {
        delegate.configure(configs);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private void replaceDelegate(Map<String, Object> properties) {
        try {
            ChannelBuilder previous = delegate;
            delegate = createDelegate(properties);
            delegateProperties = properties;
            previous.close();
        } catch (KafkaException e) {
            LoggerFactory.getLogger(RenewedChannelBuilder.class)
                    .warn(
                            "Cannot load the renewed credentials; this connection uses the previous ones: {}",
                            e.toString());
        }
    }

    /** SASL compares its clock with the expiry of credentials, so it needs the wall clock. */
    private static ChannelBuilder createDelegate(Map<String, Object> properties) {
        return ClientUtils.createChannelBuilder(new AdminClientConfig(properties), Time.SYSTEM, new LogContext());
    }
}
