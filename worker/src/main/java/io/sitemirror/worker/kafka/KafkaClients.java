package io.sitemirror.worker.kafka;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;

/** Creates clients for one site from its pass-through properties. The caller closes them. */
public final class KafkaClients {
    private static final Map<String, String> DEFAULT_PROPERTIES = Map.of(
            CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, "500",
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, "3000",
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, "10000",
            CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, "10000",
            // -1 leaves the socket buffers to the kernel's autotuning.
            CommonClientConfigs.SEND_BUFFER_CONFIG, "-1",
            CommonClientConfigs.RECEIVE_BUFFER_CONFIG, "-1");

    private final Map<String, ?> siteProperties;

    public KafkaClients(Map<String, ?> siteProperties) {
        this.siteProperties = Map.copyOf(siteProperties);
    }

    /** Returns a mutable copy of the client properties, with the client ID {@code sitemirror-<name>} by default. */
    public Map<String, Object> createProperties(String name) {
        Map<String, Object> properties = new HashMap<>(DEFAULT_PROPERTIES);
        properties.put(CommonClientConfigs.CLIENT_ID_CONFIG, "sitemirror-" + name);
        properties.putAll(siteProperties);
        return properties;
    }

    public Admin createAdmin(String name) {
        return Admin.create(createProperties(name));
    }

    /** Starts a thread named {@code name} with its own broker connections. */
    public KafkaEventLoop startEventLoop(String name) {
        KafkaEventLoop eventLoop = new KafkaEventLoop(name, createProperties(name));
        eventLoop.start();
        return eventLoop;
    }
}
