package io.sitemirror.testbed.launcher;

import io.sitemirror.gateway.GatewayMain;
import io.sitemirror.gateway.GatewayStatus;
import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.worker.status.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;

/** The addresses of the gateways of the route {@link Testbed#ROUTE}, and the commands that act on it. */
public record GatewayRoute(Path configFile, String consumerServers, String producerServers, URI httpUri) {
    /** Returns the route of a testbed, with the HTTP address of its first gateway. */
    public static GatewayRoute forTestbed(Testbed testbed) {
        return new GatewayRoute(
                testbed.getConfigFile(),
                testbed.getGatewayServers(ListenerRole.CONSUMERS),
                testbed.getGatewayServers(ListenerRole.PRODUCERS),
                testbed.getGatewayHttpUri(0));
    }

    /** Returns the route of a gateway that runs on this machine with its default ports. */
    public static GatewayRoute forLocalGateway(Path configFile) {
        return new GatewayRoute(configFile, "127.0.0.1:17000", "127.0.0.1:18000", URI.create("http://127.0.0.1:7402"));
    }

    /** Returns nothing if the gateway does not answer. */
    public Optional<GatewayStatus> fetchStatus() {
        return fetchStatus(httpUri);
    }

    /** Runs {@code sitemirror switch}, and throws {@link IllegalStateException} if that fails. */
    public void switchTo(String site, boolean force) {
        StringWriter output = new StringWriter();
        int exitCode = GatewayMain.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(
                        "switch",
                        "--config=" + configFile,
                        "--route=" + Testbed.ROUTE,
                        "--to=" + site,
                        "--force=" + force);
        if (exitCode != 0) {
            throw new IllegalStateException(
                    "switch to " + site + " failed: " + output.toString().strip());
        }
    }

    static Optional<GatewayStatus> fetchStatus(URI httpUri) {
        return Io.fetchPage(httpUri.resolve("/status"))
                .map(body -> Io.callUnchecked(() -> Json.decode(body, GatewayStatus.class)));
    }
}
