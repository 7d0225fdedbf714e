package io.sitemirror.testbed.launcher;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/** A KRaft broker. The first one, or the first three, of each site are also its controllers. */
record BrokerProgram(TestbedOptions options, PortLayout ports, TestbedDirectory directory) implements NodeProgram {
    @Override
    public JavaCommand prepareCommand(Node node) {
        List<Node> controllers = listControllers(node.site());
        Map<String, Object> properties = new HashMap<>();
        properties.put("process.roles", controllers.contains(node) ? "broker,controller" : "broker");
        properties.put(
                "controller.quorum.voters",
                controllers.stream()
                        .map(controller ->
                                controller.index() + "@" + PortLayout.formatAddress(ports.getPeerPort(controller)))
                        .collect(Collectors.joining(",")));
        putListeners(properties, node, controllers.contains(node));
        return prepareServer(options, directory, node, options.directory() + "/" + node.site(), properties);
    }

    /** Prepares a server whose roles, quorum and listeners are in {@code topology}; its cluster ID is a hash of {@code clusterName}. */
    static JavaCommand prepareServer(
            TestbedOptions options,
            TestbedDirectory directory,
            Node node,
            String clusterName,
            Map<String, ?> topology) {
        Map<String, Object> properties = Resources.readProperties(
                "broker",
                Map.of(
                        "REPLICATION_FACTOR",
                        options.getReplicationFactor(node.site()),
                        "MIN_ISR",
                        options.getReplicationFactor(node.site()) / 2 + 1));
        if (options.jvmProfile() == JvmProfile.SMALL) {
            properties.putAll(Resources.readProperties("broker-small", Map.of()));
        }
        properties.put("node.id", node.index());
        properties.put("log.dirs", directory.getDataDirectory(node).getFileName());
        properties.putAll(topology);
        properties.putAll(options.brokerProperties());
        UUID siteId = UUID.nameUUIDFromBytes(clusterName.getBytes(StandardCharsets.UTF_8));
        Uuid clusterId = new Uuid(siteId.getMostSignificantBits(), siteId.getLeastSignificantBits());
        return JavaCommand.forKafka(
                options.jvmProfile(),
                "4g",
                Classpaths.getBrokerClasspath(options.getBrokerVersion(node.site())),
                BrokerMain.class.getName(),
                List.of(directory.writeProperties(node, "server.properties", properties), clusterId.toString()));
    }

    List<Node> listControllers(String site) {
        return Node.listNodes(options, Role.BROKER, site).subList(0, options.getReplicationFactor(site));
    }

    /** Returns the addresses at which a client at {@code clientSite} reaches the brokers of {@code site}. */
    String getBootstrapServers(String site, String clientSite) {
        return Node.listNodes(options, Role.BROKER, site).stream()
                .map(broker -> getAdvertisedAddress(broker, clientSite))
                .collect(Collectors.joining(","));
    }

    private String getAdvertisedAddress(Node broker, String clientSite) {
        if (!clientSite.equals(broker.site())) {
            return PortLayout.formatAddress(ports.getProxyPort(broker, clientSite));
        }
        int port = ports.getMainPort(broker);
        return options.workerIsolation() ? "localhost:" + port : PortLayout.formatAddress(port);
    }

    private void putListeners(Map<String, Object> properties, Node node, boolean controller) {
        List<String> listeners = new ArrayList<>();
        List<String> advertisedListeners = new ArrayList<>();
        for (String clientSite : options.replicator().isMirrorMaker() ? Testbed.SITES : List.of(node.site())) {
            boolean local = clientSite.equals(node.site());
            String prefix = (local ? "LOCAL" : clientSite.toUpperCase(Locale.ROOT)) + "://";
            listeners.add(prefix
                    + PortLayout.formatAddress(
                            local ? ports.getMainPort(node) : ports.getRemoteListenerPort(node, clientSite)));
            advertisedListeners.add(prefix + getAdvertisedAddress(node, clientSite));
        }
        List<String> directListeners = new ArrayList<>();
        if (controller) {
            directListeners.add("CONTROLLER://" + PortLayout.formatAddress(ports.getPeerPort(node)));
        }
        if (ports.hasSecureListener()) {
            directListeners.add("SECURE://" + PortLayout.formatAddress(ports.getSecureListenerPort(node)));
        }
        listeners.addAll(directListeners);
        advertisedListeners.addAll(directListeners);
        properties.put("listeners", String.join(",", listeners));
        properties.put("advertised.listeners", String.join(",", advertisedListeners));
    }
}
