package io.sitemirror.worker.link.netty;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.util.List;

/** Tests TLS credentials before they are used, without a socket. */
public final class InMemoryHandshake {
    private InMemoryHandshake() {}

    /** @throws DecoderException if the handshake of the two new handlers fails */
    public static void runHandshake(SslHandler clientHandler, SslHandler serverHandler) {
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server = new EmbeddedChannel(serverHandler);
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferBytes(client, server);
                transferBytes(server, client);
            }
        } finally {
            for (EmbeddedChannel channel : List.of(client, server)) {
                channel.close();
                channel.releaseOutbound();
            }
        }
    }

    private static void transferBytes(EmbeddedChannel from, EmbeddedChannel to) {
        while (!from.outboundMessages().isEmpty()) {
            to.writeInbound(from.outboundMessages().remove());
        }
    }
}
