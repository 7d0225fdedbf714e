package io.sitemirror.worker.http;

import static io.sitemirror.worker.testing.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.config.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "Reads /proc/net")
class ConnectionBurstTest {
    private static final int CLIENT_COUNT = 900;

    @Test
    void excessRequestsWaitWithoutADescriptorAndAreAnswered() throws IOException {
        CompletableFuture<Response> response = new CompletableFuture<>();
        AtomicInteger startedCount = new AtomicInteger();
        List<Socket> clients = new ArrayList<>();
        try (HttpEndpoints endpoints = HttpEndpoints.bind(new HostPort("127.0.0.1", 0))) {
            endpoints.serve(uri -> {
                startedCount.incrementAndGet();
                return response.join();
            });
            for (int index = 0; index < CLIENT_COUNT; index++) {
                clients.add(new Socket(InetAddress.getLoopbackAddress(), endpoints.getPort()));
                clients.get(index).getOutputStream().write("GET /ready HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            }
            waitUntil(() -> assertThat(startedCount).hasValueGreaterThan(HttpRoutes.MAX_GROUP_QUERY_COUNT));

            assertThat(countAcceptedConnections(endpoints.getPort())).isBetween(1L, 600L);

            response.complete(Response.ofText(200, "ready"));
            assertThat(clients.get(CLIENT_COUNT - 1).getInputStream())
                    .asString(UTF_8)
                    .startsWith("HTTP/1.1 200");
        } finally {
            response.complete(Response.ofText(503, "stopped"));
            for (Socket client : clients) {
                client.close();
            }
        }
    }

    /** A connection in the kernel's backlog has the inode 0. */
    private static long countAcceptedConnections(int port) throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
        Path secondTable = Path.of("/proc/net/tcp6");
        lines.addAll(Files.exists(secondTable) ? Files.readAllLines(secondTable) : List.of());
        return lines.stream()
                .map(line -> List.of(line.strip().split(" +", -1)))
                .filter(fields -> fields.get(1).endsWith(":%04X".formatted(port)))
                .map(fields -> fields.get(9))
                .filter(inode -> !inode.equals("0"))
                .distinct()
                .count();
    }
}
