package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.HostPort;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The addresses of one worker process. */
record WorkerAddresses(HostPort listen, HostPort advertised, HostPort http) {
    /** Derives the addresses that the command line omits from {@code seed}, the site's first seed address. */
    static WorkerAddresses resolve(
            HostPort seed, @Nullable HostPort listen, @Nullable HostPort advertised, HostPort http) throws IOException {
        HostPort listenAddress =
                listen != null ? listen : new HostPort("0.0.0.0", (advertised != null ? advertised : seed).port());
        if (advertised != null) {
            return new WorkerAddresses(listenAddress, advertised, http);
        }
        String host = InetAddress.getByName(listenAddress.host()).isAnyLocalAddress()
                ? findLocalAddress(seed)
                : listenAddress.host();
        return new WorkerAddresses(listenAddress, new HostPort(host, listenAddress.port()), http);
    }

    /** Connecting a UDP socket selects a route and a source address, and sends nothing. */
    private static String findLocalAddress(HostPort seed) throws IOException {
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(seed.host(), seed.port()));
            return socket.getLocalAddress().getHostAddress();
        } catch (IOException e) {
            throw new IOException(
                    "Cannot find the local address that reaches " + seed + " (" + e.getMessage() + "); set --advertise",
                    e);
        }
    }
}
