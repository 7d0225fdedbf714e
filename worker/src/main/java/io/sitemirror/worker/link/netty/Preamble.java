package io.sitemirror.worker.link.netty;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.link.Service;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes in each direction. They precede TLS so that the handshake can be charged to the right link, and are
 * only a claim until the certificate and the {@link Frames#OPEN} frame confirm them.
 */
record Preamble(int minVersion, int maxVersion, boolean tlsEnabled, Service service, String site) {
    private static final int MAGIC = 0x534D4952;
    private static final int VERSION = 1;
    private static final int FIXED_SIZE = 9;

    Preamble(boolean tlsEnabled, Service service, String site) {
        this(VERSION, VERSION, tlsEnabled, service, site);
    }

    /** Consumes a preamble, or returns null and consumes nothing if {@code input} holds only a part of one. */
    static @Nullable Preamble decode(ByteBuf input) throws ProtocolException {
        if (input.readableBytes() < FIXED_SIZE) {
            return null;
        }
        if (input.getInt(input.readerIndex()) != MAGIC) {
            throw new ProtocolException("the peer does not use the SiteMirror link protocol");
        }
        if (input.readableBytes() < FIXED_SIZE + input.getUnsignedByte(input.readerIndex() + FIXED_SIZE - 1)) {
            return null;
        }
        input.skipBytes(Integer.BYTES);
        return new Preamble(
                input.readUnsignedByte(),
                input.readUnsignedByte(),
                input.readBoolean(),
                findService(input.readUnsignedByte()),
                Frames.readText(input.readSlice(input.readUnsignedByte())));
    }

    byte[] encode() {
        byte[] siteBytes = site.getBytes(StandardCharsets.US_ASCII);
        return ByteBuffer.allocate(FIXED_SIZE + siteBytes.length)
                .putInt(MAGIC)
                .put((byte) minVersion)
                .put((byte) maxVersion)
                .put((byte) (tlsEnabled ? 1 : 0))
                .put((byte) service.getWireId())
                .put((byte) siteBytes.length)
                .put(siteBytes)
                .array();
    }

    /** Throws unless the sender of this preamble can communicate with the sender of {@code peer}. */
    void checkCompatibility(Preamble peer) throws ProtocolException {
        if (peer.minVersion > maxVersion || peer.maxVersion < minVersion) {
            throw new ProtocolException("the peer supports link protocol versions %d to %d, and this process %d to %d"
                    .formatted(peer.minVersion, peer.maxVersion, minVersion, maxVersion));
        }
        if (peer.tlsEnabled != tlsEnabled) {
            throw new ProtocolException(
                    "tls.enabled is " + peer.tlsEnabled + " at the peer and " + tlsEnabled + " here");
        }
        if (peer.service != service) {
            throw new ProtocolException("expected service " + service + ", found " + peer.service);
        }
    }

    private static Service findService(int wireId) throws ProtocolException {
        return Arrays.stream(Service.values())
                .filter(service -> service.getWireId() == wireId)
                .findFirst()
                .orElseThrow(() -> new ProtocolException("unknown service ID " + wireId));
    }
}
