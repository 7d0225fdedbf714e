package io.sitemirror.testbed.launcher;

import io.sitemirror.testbed.shaper.ShaperConfig;
import java.net.URI;

/**
 * Assigns consecutive ports from {@code basePort}. Each node has a main port, a second port, and per remote site the
 * shaper's proxy port. A broker has the latter, and a listener behind it, only with MirrorMaker 2.
 */
record PortLayout(TestbedOptions options, int basePort) {
    private static final int SHARED_PORT_COUNT = 2;
    private static final int PORTS_PER_WORKER = 4;

    static String formatAddress(int port) {
        return ShaperConfig.LOOPBACK + ":" + port;
    }

    int getPortCount() {
        return getGatewayPortIndex(options.gatewayCount());
    }

    /** Returns a broker's client port, the HTTP port of a worker or a gateway, or the shaper's control port. */
    int getMainPort(Node node) {
        int siteBasePort = basePort + SHARED_PORT_COUNT + Testbed.SITES.indexOf(node.site()) * getPortsPerSite();
        return switch (node.role()) {
            case SHAPER -> basePort + 1;
            case GATEWAY -> basePort + getGatewayPortIndex(node.index());
            case BROKER, CONTROLLER -> siteBasePort + node.index() * getPortsPerBroker();
            case WORKER -> siteBasePort + options.brokerCount() * getPortsPerBroker() + node.index() * PORTS_PER_WORKER;
            case CHECKPOINT_WORKER -> siteBasePort + getPortsPerSite() - 1;
        };
    }

    URI getHttpUri(Node node) {
        return URI.create("http://" + formatAddress(getMainPort(node)));
    }

    int getConsumerPort(Node gateway) {
        return getMainPort(gateway) + 1;
    }

    int getProducerPort(Node gateway) {
        return getConsumerPort(gateway) + getPortsPerGatewayListener();
    }

    /** Returns a broker's controller port or a worker's link port. */
    int getPeerPort(Node node) {
        return getMainPort(node) + 1;
    }

    /** Returns the port of the shaper through which {@code remoteSite} reaches {@code node}. */
    int getProxyPort(Node node, String remoteSite) {
        return getMainPort(node) + 2 + node.getRemoteSites().indexOf(remoteSite);
    }

    /** Returns the port of the listener that advertises {@link #getProxyPort}. */
    int getRemoteListenerPort(Node broker, String remoteSite) {
        return getProxyPort(broker, remoteSite) + 2;
    }

    boolean hasSecureListener() {
        return options.brokerProperties().keySet().stream().anyMatch(name -> name.startsWith("listener.name.secure."));
    }

    int getSecureListenerPort(Node broker) {
        return getMainPort(broker) + getPortsPerBroker() - 1;
    }

    private int getGatewayPortIndex(int gatewayIndex) {
        return SHARED_PORT_COUNT
                + Testbed.SITES.size() * getPortsPerSite()
                + gatewayIndex * (1 + 2 * getPortsPerGatewayListener());
    }

    private int getPortsPerGatewayListener() {
        return 2 + Testbed.SITES.size() * options.brokerCount();
    }

    private int getPortsPerBroker() {
        return (options.replicator().isMirrorMaker() ? 6 : 2) + (hasSecureListener() ? 1 : 0);
    }

    private int getPortsPerSite() {
        return options.brokerCount() * getPortsPerBroker() + options.workerCount() * PORTS_PER_WORKER + 1;
    }
}
