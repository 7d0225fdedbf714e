package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.apache.kafka.common.utils.Utils;

/**
 * Compares {@code security.protocol} with the listeners of the bootstrap servers. Kafka's clients report a mismatch as a
 * timeout, and read a TLS alert as the size of a response of 352 MB, which each of them then allocates.
 *
 * <p>A listener with the configured protocol receives one valid request. The probe sends no password or token.
 */
public final class ListenerProbe {
    private static final int TIMEOUT_MS = 2_000;
    private static final int CORRELATION_ID = 0x534D;
    private static final int MAX_RESPONSE_SIZE = 1 << 20;

    /** The content type and major version with which a TLS alert begins. */
    private static final int TLS_ALERT_PREFIX = 0x1503;

    /** The outcome of a probe. */
    public sealed interface Result {
        /** No listener contradicts the setting, or one confirms it. */
        record Match() implements Result {}

        /** No listener has answered. */
        record Unreachable() implements Result {}

        /** Every listener that has answered uses another protocol. */
        record Mismatch(String message) implements Result {}
    }

    private static final class TlsAlertException extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final AdminClientConfig config;
    private final SecurityProtocol protocol;

    public ListenerProbe(Map<String, ?> clientProperties) {
        config = new AdminClientConfig(clientProperties);
        protocol = SecurityProtocol.forName(config.getString(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG));
    }

    /** Blocks until one listener confirms the setting or all have answered, but for at most 2 s. */
    public Result probeListeners() {
        if (config.getClass(SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG) != null) {
            // Only that plug-in can complete a TLS handshake.
            return new Result.Match();
        }
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        List<CompletableFuture<Result>> results = config.getList(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG).stream()
                .map(server -> CompletableFuture.supplyAsync(
                        () -> probeListener(server),
                        task -> DaemonThreads.createThread("listener-probe", task)
                                .start()))
                .toList();
        results.forEach(future -> future.thenAccept(result -> {
            if (result instanceof Result.Match || results.stream().allMatch(CompletableFuture::isDone)) {
                finished.complete(true);
            }
        }));
        finished.completeOnTimeout(false, TIMEOUT_MS, TimeUnit.MILLISECONDS).join();
        return results.stream()
                .map(future -> future.getNow(new Result.Unreachable()))
                .reduce((first, second) ->
                        first instanceof Result.Unreachable || second instanceof Result.Match ? second : first)
                .orElseGet(Result.Unreachable::new);
    }

    private Result probeListener(String server) {
        boolean tls = protocol == SecurityProtocol.SSL || protocol == SecurityProtocol.SASL_SSL;
        boolean sasl = protocol == SecurityProtocol.SASL_PLAINTEXT || protocol == SecurityProtocol.SASL_SSL;
        try {
            try {
                return compareProtocol(
                        server, tls, (sasl || isMetadataRefused(server, tls)) && offersSasl(server, tls));
            } catch (SSLException | EOFException | SocketException e) {
                return tls ? compareProtocol(server, false, offersSasl(server, false)) : new Result.Unreachable();
            }
        } catch (TlsAlertException e) {
            // After a failed TLS handshake, the clients name the certificate's defect.
            return tls ? new Result.Match() : createMismatch(server, "SSL or SASL_SSL");
        } catch (IOException e) {
            return new Result.Unreachable();
        } catch (RuntimeException e) {
            // The clients name the invalid address or TLS setting.
            return new Result.Match();
        }
    }

    private Result compareProtocol(String server, boolean tls, boolean sasl) {
        String listenerProtocol = (sasl ? "SASL_" : "") + (tls ? "SSL" : "PLAINTEXT");
        return listenerProtocol.equals(protocol.name) ? new Result.Match() : createMismatch(server, listenerProtocol);
    }

    private Result createMismatch(String server, String listenerProtocol) {
        return new Result.Mismatch(
                "security.protocol is %s, but the listener at %s expects %s. Set security.protocol, or use the port of another listener in bootstrap.servers."
                        .formatted(protocol.name, server, listenerProtocol));
    }

    /** A SASL listener closes a connection that sends a request before its login. */
    private boolean isMetadataRefused(String server, boolean tls) throws IOException {
        try {
            sendRequest(server, tls, new MetadataRequest.Builder(List.of(), false).build((short) 4));
            return false;
        } catch (EOFException e) {
            return true;
        }
    }

    private boolean offersSasl(String server, boolean tls) throws IOException {
        SaslHandshakeRequestData handshake =
                new SaslHandshakeRequestData().setMechanism(config.getString(SaslConfigs.SASL_MECHANISM));
        return sendRequest(server, tls, new SaslHandshakeRequest(handshake, (short) 1))
                != Errors.ILLEGAL_SASL_STATE.code();
    }

    /** Returns the first two bytes of the response body, which are the error code of a handshake. */
    private short sendRequest(String server, boolean tls, AbstractRequest request) throws IOException {
        byte[] bytes = Utils.toArray(request.serializeWithHeader(
                new RequestHeader(request.apiKey(), request.version(), "sitemirror-probe", CORRELATION_ID)));
        try (Socket tcpSocket = new Socket()) {
            String host = Utils.getHost(server);
            tcpSocket.connect(new InetSocketAddress(host, Utils.getPort(server)), TIMEOUT_MS);
            tcpSocket.setSoTimeout(TIMEOUT_MS);
            tcpSocket.setTcpNoDelay(true);
            try (Socket socket = tls ? startTls(tcpSocket, host) : tcpSocket) {
                DataOutputStream output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
                output.writeInt(bytes.length);
                output.write(bytes);
                output.flush();
                return readResponse(new DataInputStream(socket.getInputStream()));
            }
        }
    }

    private static short readResponse(DataInputStream input) throws IOException {
        int size = input.readInt();
        if (size >>> Short.SIZE == TLS_ALERT_PREFIX) {
            throw new TlsAlertException();
        }
        if (size < Integer.BYTES + Short.BYTES || size > MAX_RESPONSE_SIZE || input.readInt() != CORRELATION_ID) {
            throw new IOException("The answer is no Kafka response");
        }
        short firstField = input.readShort();
        input.skipNBytes(size - Integer.BYTES - Short.BYTES);
        return firstField;
    }

    private Socket startTls(Socket tcpSocket, String host) throws IOException {
        try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
            factory.configure(config.values());
            return factory.sslContext().getSocketFactory().createSocket(tcpSocket, host, tcpSocket.getPort(), true);
        }
    }
}
