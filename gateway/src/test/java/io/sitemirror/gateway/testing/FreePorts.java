package io.sitemirror.gateway.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** Finds consecutive ports, which the operating system cannot be asked for. */
public final class FreePorts {
    /** Below the ephemeral range, and below the ports of testbeds. */
    private static final int FIRST_PORT = 26_000;

    private FreePorts() {}

    /** Returns the first of {@code count} ports that are free on loopback. */
    public static int findRange(int count) {
        return IntStream.iterate(FIRST_PORT, first -> first + count)
                .filter(first -> IntStream.range(first, first + count).allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException e) {
            return false;
        }
    }
}
