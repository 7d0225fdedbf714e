package io.sitemirror.testbed.launcher;

import io.sitemirror.testbed.shaper.ShaperConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A range of free ports. It keeps the first port bound, so that a concurrent launcher chooses another range until this
 * testbed's processes have bound theirs.
 */
record PortReservation(int basePort, ServerSocket socket) implements AutoCloseable {
    /** The ranges end below 32768, where Linux begins to assign the source ports of outgoing connections. */
    private static final int FIRST_RANGE_PORT = 28_000;

    /** For hosts that assign source ports from a lower range, one of which could take the port of a stopped process. */
    private static final int FIRST_LOW_RANGE_PORT = 10_000;

    private static final int RANGE_COUNT = 45;
    private static final int RANGE_SPACING = 100;

    static PortReservation reservePorts(TestbedOptions options) {
        int portCount = new PortLayout(options, 0).getPortCount();
        int firstIndex = ThreadLocalRandom.current().nextInt(RANGE_COUNT);
        for (int attempt = 1; ; attempt++) {
            int basePort = options.basePort() != 0
                    ? options.basePort()
                    : findFirstRangePort() + (firstIndex + attempt) % RANGE_COUNT * RANGE_SPACING;
            try {
                return reserveRange(basePort, portCount);
            } catch (IOException e) {
                if (options.basePort() != 0 || attempt == RANGE_COUNT) {
                    throw new IllegalArgumentException(
                            "ports " + basePort + " to " + (basePort + portCount - 1) + " are not all free ("
                                    + e.getMessage() + "); choose another --base-port",
                            e);
                }
            }
        }
    }

    private static int findFirstRangePort() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .get(0);
            int firstSourcePort = Integer.parseInt(range.replaceFirst("\\s.*", ""));
            return firstSourcePort < FIRST_RANGE_PORT + RANGE_COUNT * RANGE_SPACING
                    ? FIRST_LOW_RANGE_PORT
                    : FIRST_RANGE_PORT;
        } catch (IOException notLinux) {
            return FIRST_RANGE_PORT;
        }
    }

    private static PortReservation reserveRange(int basePort, int portCount) throws IOException {
        InetAddress loopback = ShaperConfig.createLoopbackAddress(basePort).getAddress();
        ServerSocket socket = new ServerSocket(basePort, 1, loopback);
        try {
            for (int port = basePort + 1; port < basePort + portCount; port++) {
                new ServerSocket(port, 1, loopback).close();
            }
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return new PortReservation(basePort, socket);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
