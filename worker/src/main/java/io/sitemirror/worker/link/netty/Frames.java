package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.sitemirror.worker.link.Connection;
import java.nio.charset.StandardCharsets;

/** The frames that follow the preamble: one byte of type, three bytes of payload length, and the payload. */
final class Frames {
    /** The first frame of each side. It repeats the sender's preamble under the protection of TLS. */
    static final int OPEN = 1;

    /** A part of a message that continues in the next such frame. */
    static final int FRAGMENT = 2;

    /** A whole message, or its last part. */
    static final int MESSAGE = 3;

    /** The message bytes received so far (8 bytes), the microseconds since the last of them (4 bytes), and the microseconds for which the receiver has paused since its previous receipt (4 bytes). */
    static final int RECEIPT = 4;

    /** The last frame of its sender, with a reason in ASCII. The receiver closes the socket. */
    static final int CLOSE = 5;

    /** The ID of the server's Kafka cluster in ASCII. It is sent only to a client whose {@link #OPEN} has a byte after the preamble. */
    static final int CLUSTER_ID = 6;

    static final int HEADER_SIZE = 4;
    static final int RECEIPT_SIZE = Long.BYTES + 2 * Integer.BYTES;

    private static final int MAX_TEXT_LENGTH = 200;

    private Frames() {}

    static ChannelHandler createDecoder() {
        return new LengthFieldBasedFrameDecoder(HEADER_SIZE + Connection.MAX_MESSAGE_SIZE, 1, 3);
    }

    static ByteBuf writeHeader(ByteBuf output, int type, int payloadSize) {
        return output.writeByte(type).writeMedium(payloadSize);
    }

    static ByteBuf createFrame(int type, byte[] payload) {
        return writeHeader(Unpooled.buffer(HEADER_SIZE + payload.length), type, payload.length)
                .writeBytes(payload);
    }

    /** Returns a peer's text, shortened and restricted to printable ASCII so that it can be logged. */
    static String readText(ByteBuf text) {
        return text.toString(
                        text.readerIndex(), Math.min(text.readableBytes(), MAX_TEXT_LENGTH), StandardCharsets.US_ASCII)
                .replaceAll("\\P{Print}", "?");
    }
}
