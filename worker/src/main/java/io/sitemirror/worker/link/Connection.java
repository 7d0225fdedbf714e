package io.sitemirror.worker.link;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** One end of a message connection. Its methods are called on its handler's executor. */
public interface Connection {
    /** The largest message in bytes. */
    int MAX_MESSAGE_SIZE = 4 << 20;

    /** Throws {@link IllegalArgumentException} if {@code size} exceeds {@link #MAX_MESSAGE_SIZE}. */
    static void checkMessageSize(int size) {
        if (size > MAX_MESSAGE_SIZE) {
            throw new IllegalArgumentException("message size " + size + " exceeds " + MAX_MESSAGE_SIZE + " bytes");
        }
    }

    /** Returns the peer's site, which its certificate proves. */
    String getPeerSite();

    /**
     * Queues {@code message} and takes over its reference. Messages sent before the connection is open wait for it;
     * those sent after it closed are dropped.
     */
    void send(ByteBuf message);

    default void send(MessageLite message) {
        send(Unpooled.wrappedBuffer(message.toByteArray()));
    }

    /**
     * Returns false while the budget or the socket holds back queued messages. Bulk senders then wait for {@link
     * ConnectionHandler#onWritable}, so that data stays unencoded and subject to their own scheduling.
     */
    boolean isWritable();

    /**
     * States how many more bytes the caller would send if the connection accepted them. Workers divide a link's budget by
     * these estimates. Without one, the transport infers it from how long the connection has been busy.
     */
    default void reportBacklog(long byteCount) {}

    /** Returns the bytes that were written to the network but not confirmed by the peer, or 0 if that is unknown. */
    default long getInFlightBytes() {
        return 0;
    }

    /** Returns for how long no message has waited for the budget or the socket, or 0 if that is unknown. */
    default long getIdleNanos() {
        return 0;
    }

    /** Closes the connection after queued messages. The handler receives no further call. */
    void close();
}
