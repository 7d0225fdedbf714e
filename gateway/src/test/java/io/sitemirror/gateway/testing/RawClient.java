package io.sitemirror.gateway.testing;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** A blocking Kafka connection on loopback that sends whatever a test gives it. */
public final class RawClient implements AutoCloseable {
    private final ArrayDeque<RequestHeader> pendingHeaders = new ArrayDeque<>();
    private final Socket socket;
    private final DataInputStream input;
    private int nextCorrelationId;

    public RawClient(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(20_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
    }

    public static RawClient connect(int port) throws IOException {
        return new RawClient(new Socket(InetAddress.getLoopbackAddress(), port));
    }

    /** Returns the request with its length. */
    public byte[] encodeRequest(ApiMessage request, int version) {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", nextCorrelationId++);
        pendingHeaders.add(header);
        ByteBuffer bytes = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        return ByteBuffer.allocate(Integer.BYTES + bytes.remaining())
                .putInt(bytes.remaining())
                .put(bytes)
                .array();
    }

    public void writeBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    public <T extends ApiMessage> T sendRequest(ApiMessage request, int version, Class<T> responseType)
            throws IOException {
        writeBytes(encodeRequest(request, version));
        return readResponse(responseType);
    }

    /** Reads the response to the oldest request, and checks its correlation ID. */
    public <T extends ApiMessage> T readResponse(Class<T> responseType) throws IOException {
        byte[] bytes = new byte[input.readInt()];
        input.readFully(bytes);
        return responseType.cast(AbstractResponse.parseResponse(ByteBuffer.wrap(bytes), pendingHeaders.remove())
                .data());
    }

    /** Sends a frame without a header, and returns the next frame. */
    public byte[] exchangeToken(byte[] token) throws IOException {
        writeBytes(ByteBuffer.allocate(Integer.BYTES + token.length)
                .putInt(token.length)
                .put(token)
                .array());
        return input.readNBytes(input.readInt());
    }

    /** Discards the input until the peer closes the connection, and returns its size. */
    public long awaitClose() throws IOException {
        long byteCount = 0;
        try {
            byte[] buffer = new byte[64 << 10];
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                byteCount += count;
            }
            return byteCount;
        } catch (SocketException e) {
            return byteCount;
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
