package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithSize;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.testing.Allocations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A dialed session that echoes messages may end only with an I/O error, whatever bytes its peer sends. */
public class FrameFuzzTest implements Session.Observer, ConnectionHandler {
    private static final byte[] PEER_PREAMBLE = new Preamble(false, Service.RECORDS, "harbor").encode();

    /** A frame, or unframed bytes if {@code type} is negative. */
    public record Input(byte type, byte @NotNull [] bytes) {}

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final NettyConnection connection =
            new NettyConnection(new EventLoopScheduler(channel.eventLoop()), "harbor");
    private final List<Throwable> closeCauses = new ArrayList<>();
    private int receivedBytes;

    /** The inputs follow the first {@code validStepCount} steps of a valid handshake. */
    public static void fuzzerTestOneInput(
            byte validStepCount, @NotNull @WithSize(max = 16) List<@NotNull Input> inputs) {
        Allocations.assertAllocatesAtMost(
                Allocations.MAX_FUZZ_BYTES, () -> new FrameFuzzTest().runSession(validStepCount, inputs));
    }

    @Test
    void targetReachesTheHandler() {
        runSession(
                2,
                List.of(new Input((byte) Frames.FRAGMENT, new byte[2]), new Input((byte) Frames.MESSAGE, new byte[3])));

        assertThat(receivedBytes).isEqualTo(5);
    }

    @Override
    public boolean acceptConnection(Service service, NettyConnection accepted) {
        throw new AssertionError("A dialed session accepts no connection");
    }

    @Override
    public void onOpen(Session session) {}

    @Override
    public void onMessage(ByteBuf message) {
        receivedBytes += message.readableBytes();
        connection.send(message.retain());
    }

    @Override
    public void onClose(Session session, boolean wasOpen, Throwable cause) {
        closeCauses.add(cause);
    }

    @Override
    public void onClose(Throwable cause) {}

    private void runSession(int validStepCount, List<Input> inputs) {
        Session session = new Session(
                channel, new Preamble(false, Service.RECORDS, "north"), connection, new TrafficCounters(), this);
        connection.setSession(session);
        connection.attachHandler(channel.eventLoop(), unused -> this);
        session.startClientHandshake(null);
        if (validStepCount > 0) {
            receiveBytes(Unpooled.copiedBuffer(PEER_PREAMBLE));
        }
        if (validStepCount > 1) {
            receiveBytes(Frames.createFrame(Frames.OPEN, PEER_PREAMBLE));
        }
        for (Input input : inputs) {
            receiveBytes(
                    input.type() < 0
                            ? Unpooled.copiedBuffer(input.bytes())
                            : Frames.createFrame(input.type() % 8, input.bytes()));
            session.checkTimeouts();
        }
        channel.finishAndReleaseAll();
        assertThat(closeCauses).singleElement().isInstanceOfAny(IOException.class, TooLongFrameException.class);
    }

    private void receiveBytes(ByteBuf bytes) {
        if (channel.isOpen()) {
            channel.writeInbound(bytes);
        }
    }
}
