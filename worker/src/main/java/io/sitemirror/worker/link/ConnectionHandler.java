package io.sitemirror.worker.link;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Receives the events of one connection. */
public interface ConnectionHandler {
    /** A dialed connection has reached {@code stage}. A transport need not report any stage. */
    default void onHandshakeStage(HandshakeStage stage) {}

    /** Both ends are authenticated. */
    default void onOpen() {}

    /**
     * Handles one message, which is released when this method returns.
     *
     * @throws IOException if the message is malformed or not allowed, which closes the connection
     */
    void onMessage(ByteBuf message) throws IOException;

    /** {@link Connection#isWritable} changed to true. */
    default void onWritable() {}

    /** Connecting failed, or the peer closed the connection, violated the protocol or was silent for the idle timeout. */
    void onClose(Throwable cause);
}
