package io.sitemirror.testbed.shaper;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** An in-process shaper with one link, across which North and East connect to a server at Harbor. */
final class ShaperFixture implements AutoCloseable {
    static final Flow FROM_NORTH = new Flow("north", "harbor");
    static final Flow FROM_EAST = new Flow("east", "harbor");
    static final int TIMEOUT_MILLIS = 60_000;
    private static final InetAddress LOOPBACK =
            ShaperConfig.createLoopbackAddress(0).getAddress();

    final Shaper shaper;
    final ServerSocket listener = new ServerSocket(0, 50, LOOPBACK);
    private final Map<Flow, Integer> proxyPorts;
    private final List<Socket> sockets = new ArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool();

    ShaperFixture(LinkShape shape) throws IOException {
        listener.setSoTimeout(TIMEOUT_MILLIS);
        try (ServerSocket first = new ServerSocket(0, 1, LOOPBACK);
                ServerSocket second = new ServerSocket(0, 1, LOOPBACK)) {
            proxyPorts = Map.of(FROM_NORTH, first.getLocalPort(), FROM_EAST, second.getLocalPort());
        }
        List<ShaperConfig.Route> routes = new ArrayList<>();
        proxyPorts.forEach((flow, port) -> routes.add(new ShaperConfig.Route(
                "harbor", flow.from(), flow.to(), ShaperConfig.LOOPBACK, port, listener.getLocalPort())));
        shaper = new Shaper(new ShaperConfig(0, Map.of("harbor", shape), "harbor", routes));
    }

    Socket connectClient(Flow flow) throws IOException {
        return registerSocket(new Socket(LOOPBACK, proxyPorts.get(flow)));
    }

    Socket acceptConnection() throws IOException {
        return registerSocket(listener.accept());
    }

    /** Returns a stream whose bytes the server reads and discards. */
    OutputStream connectToDiscardingServer(Flow flow) throws IOException {
        Socket client = connectClient(flow);
        Socket server = acceptConnection();
        submitTask(() -> server.getInputStream().transferTo(OutputStream.nullOutputStream()));
        return client.getOutputStream();
    }

    /** Writes {@code bytes} and the end of the stream from another thread. */
    void sendInBackground(Socket socket, byte[] bytes) {
        submitTask(() -> {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            return null;
        });
    }

    <T> Future<T> submitTask(Callable<T> task) {
        return executor.submit(task);
    }

    private Socket registerSocket(Socket socket) throws IOException {
        sockets.add(socket);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        return socket;
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        listener.close();
        executor.shutdownNow();
        shaper.close();
    }
}
