package io.sitemirror.testbed.shaper;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;

/**
 * The links of a shaper, by name, and the TCP routes across them.
 *
 * @param budgetLink the link whose traffic series must be precise enough to check a budget
 */
public record ShaperConfig(int controlPort, Map<String, LinkShape> links, String budgetLink, List<Route> routes) {
    /** The address of the control port and of every route's target. */
    public static final String LOOPBACK = "127.0.0.1";

    @SuppressWarnings("AddressSelection") // LOOPBACK is an IP literal.
    public static InetSocketAddress createLoopbackAddress(int port) {
        return new InetSocketAddress(LOOPBACK, port);
    }

    /** Forwards connections that endpoint {@code from} opens to a port of endpoint {@code to}. */
    public record Route(String link, String from, String to, String listenHost, int listenPort, int targetPort) {}
}
