package io.sitemirror.worker.kafka;

import java.util.List;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.LeastLoadedNode;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Creates clients with reusable response buffers and without metrics per connection, which Kafka's factory cannot. */
final class NetworkClients {
    private static final int MAX_IN_FLIGHT_PER_CONNECTION = 16;

    private NetworkClients() {}

    static NetworkClient createClient(
            AbstractConfig config,
            Metadata metadata,
            Selector selector,
            ConnectionRouter router,
            Time time,
            HostResolver resolver,
            LogContext logContext) {
        List<String> bootstrapServers = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG);
        ClientUtils.maybeBootstrapMetadataSynchronously(config, bootstrapServers, metadata);
        return new NetworkClient(
                /* metadataUpdater= */ null,
                metadata,
                selector,
                config.getString(CommonClientConfigs.CLIENT_ID_CONFIG),
                MAX_IN_FLIGHT_PER_CONNECTION,
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MS_CONFIG),
                config.getLong(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG),
                config.getInt(CommonClientConfigs.SEND_BUFFER_CONFIG),
                config.getInt(CommonClientConfigs.RECEIVE_BUFFER_CONFIG),
                config.getInt(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG),
                config.getLong(CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG),
                time,
                /* discoverBrokerVersions= */ true,
                new ApiVersions(),
                /* throttleTimeSensor= */ null,
                logContext,
                resolver,
                /* clientTelemetrySender= */ null,
                config.getLong(CommonClientConfigs.METADATA_RECOVERY_REBOOTSTRAP_TRIGGER_MS_CONFIG),
                MetadataRecoveryStrategy.forName(
                        config.getString(CommonClientConfigs.METADATA_RECOVERY_STRATEGY_CONFIG)),
                ClientUtils.bootstrapConfiguration(config, bootstrapServers),
                config.getBoolean(CommonClientConfigs.METADATA_CLUSTER_CHECK_ENABLE_CONFIG)) {
            @Override
            public LeastLoadedNode leastLoadedNode(long nowMs) {
                return router.selectAnyBroker(this, super.leastLoadedNode(nowMs), nowMs);
            }
        };
    }
}
