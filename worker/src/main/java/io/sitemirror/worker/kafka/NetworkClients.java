package io.sitemirror.worker.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.LeastLoadedNode;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** Creates clients with reusable response buffers and without metrics per connection, which Kafka's factory cannot. */
final class NetworkClients {
    private static final int MAX_IN_FLIGHT_PER_CONNECTION = 16;

    private NetworkClients() {}

    static Selector createSelector(
            AbstractConfig config, Metrics metrics, BufferRecycler buffers, LogContext logContext) {
        return new Selector(
                NetworkReceive.UNLIMITED,
                config.getLong(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG),
                metrics,
                Time.SYSTEM,
                "sitemirror",
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
                buffers,
                logContext);
    }

    static NetworkClient createClient(
            AbstractConfig config,
            Metadata metadata,
            Selector selector,
            ConnectionRouter router,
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
                Time.SYSTEM,
                /* discoverBrokerVersions= */ true,
                new ApiVersions(),
                /* throttleTimeSensor= */ null,
                logContext,
                new DefaultHostResolver(),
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
