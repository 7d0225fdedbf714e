package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.ProtocolException;
import java.util.List;

/** Reads the peer's preamble, then removes itself and passes on the bytes that follow. */
final class PreambleDecoder extends ByteToMessageDecoder {
    @FunctionalInterface
    interface Listener {
        void onPreamble(Preamble preamble) throws ProtocolException;
    }

    private final Listener listener;

    PreambleDecoder(Listener listener) {
        this.listener = listener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws ProtocolException {
        Preamble preamble = context.channel().isActive() ? Preamble.decode(input) : null;
        if (preamble != null) {
            listener.onPreamble(preamble);
            context.pipeline().remove(this);
        }
    }
}
