package io.sitemirror.worker.link.striping;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.HandshakeStage;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** Dials the stripes that the server asks for, and delivers their messages in sequence. */
final class StripedClientConnection implements Connection {
    /** Above the data lane's credit plus its largest record, which bound what can overtake a stalled stripe. */
    private static final long MAX_REORDERED_BYTES = 192 << 20;

    private static final int MESSAGE_OVERHEAD = 64;

    private final UUID id = UUID.randomUUID();
    private final List<Connection> stripes = new ArrayList<>();
    private final Map<Integer, byte[]> reorderedMessages = new HashMap<>();
    private final Function<ConnectionHandler, Connection> dialer;
    private final BitSet joinedStripes = new BitSet();
    private final ConnectionHandler handler;
    private long reorderedBytes;
    private int nextSequence;

    StripedClientConnection(Function<ConnectionHandler, Connection> dialer, ConnectionHandler handler) {
        this.dialer = dialer;
        this.handler = handler;
        dialStripe();
    }

    @Override
    public String getPeerSite() {
        return stripes.get(0).getPeerSite();
    }

    @Override
    public void send(ByteBuf message) {
        sendJoinOnce(0);
        stripes.get(0).send(message);
    }

    @Override
    public boolean isWritable() {
        return stripes.get(0).isWritable();
    }

    @Override
    public void close() {
        stripes.forEach(Connection::close);
        reorderedMessages.clear();
    }

    private void dialStripe() {
        stripes.add(dialer.apply(new StripeHandler(stripes.size())));
    }

    /** Runs as late as possible, because a stripe with a queued message completes its handshake even if it is closed. */
    private void sendJoinOnce(int index) {
        if (!joinedStripes.get(index)) {
            joinedStripes.set(index);
            stripes.get(index)
                    .send(Unpooled.buffer(StripedTransport.JOIN_SIZE)
                            .writeLong(id.getMostSignificantBits())
                            .writeLong(id.getLeastSignificantBits())
                            .writeBoolean(index == 0));
        }
    }

    private void receiveMessage(ByteBuf message) throws IOException {
        if (message.readableBytes() < StripedTransport.HEADER_SIZE) {
            throw new ProtocolException("a message of " + message.readableBytes() + " bytes has no stripe header");
        }
        int sequence = message.readInt();
        int requestedCount = Math.min(message.readUnsignedByte(), StripedTransport.MAX_STRIPE_COUNT);
        if (sequence - nextSequence < 0 || reorderedMessages.containsKey(sequence)) {
            throw new ProtocolException("sequence number " + sequence + " was received twice");
        }
        while (stripes.size() < requestedCount) {
            dialStripe();
        }
        if (sequence == nextSequence) {
            deliverMessages(message);
            return;
        }
        reorderedBytes += MESSAGE_OVERHEAD + message.readableBytes();
        if (reorderedBytes > MAX_REORDERED_BYTES) {
            throw new ProtocolException(
                    "more than " + MAX_REORDERED_BYTES + " bytes wait for sequence number " + nextSequence);
        }
        // A retained slice would pin a larger buffer of direct memory.
        reorderedMessages.put(sequence, ByteBufUtil.getBytes(message));
    }

    /** Delivers {@code first} and its waiting successors. If the handler closes the connection, none remain. */
    private void deliverMessages(ByteBuf first) throws IOException {
        handler.onMessage(first);
        byte[] next = reorderedMessages.remove(++nextSequence);
        while (next != null) {
            reorderedBytes -= MESSAGE_OVERHEAD + next.length;
            handler.onMessage(Unpooled.wrappedBuffer(next));
            next = reorderedMessages.remove(++nextSequence);
        }
    }

    private final class StripeHandler implements ConnectionHandler {
        private final int index;
        private boolean opened;

        StripeHandler(int index) {
            this.index = index;
        }

        @Override
        public void onHandshakeStage(HandshakeStage stage) {
            if (stage == HandshakeStage.AUTHENTICATED) {
                sendJoinOnce(index);
            }
            if (index == 0) {
                handler.onHandshakeStage(stage);
            }
        }

        @Override
        public void onOpen() {
            opened = true;
            sendJoinOnce(index);
            if (index == 0) {
                handler.onOpen();
            }
        }

        @Override
        public void onMessage(ByteBuf message) throws IOException {
            receiveMessage(message);
        }

        @Override
        public void onWritable() {
            handler.onWritable();
        }

        /** A further stripe that never opened is not needed. If the server did use it, the server closes all stripes. */
        @Override
        public void onClose(Throwable cause) {
            if (index == 0 || opened) {
                close();
                handler.onClose(cause);
            }
        }
    }
}
