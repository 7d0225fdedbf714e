package io.sitemirror.worker.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A record header that keeps the bytes of its key. Brokers accept keys that are not UTF-8. */
public record RawHeader(byte[] keyBytes, byte @Nullable [] value) implements Header {
    public RawHeader(String key, byte @Nullable [] value) {
        this(key.getBytes(UTF_8), value);
    }

    public static RawHeader of(Header header) {
        return header instanceof RawHeader raw ? raw : new RawHeader(header.key(), header.value());
    }

    @Override
    public String key() {
        return new String(keyBytes, UTF_8);
    }

    /** Returns the bytes of the key and the value together. */
    public int getDataSize() {
        return keyBytes.length + (value == null ? 0 : value.length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RawHeader header
                && Arrays.equals(keyBytes, header.keyBytes)
                && Arrays.equals(value, header.value);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(keyBytes) + Arrays.hashCode(value);
    }
}
