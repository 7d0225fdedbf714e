package io.sitemirror.worker.verify;

import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.RecordDigest;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Hashes records with SHA-256 truncated to 64 bits. A range's digest is the sum of its content hashes. */
final class RecordHasher {
    private final ByteBuffer numberBuffer = ByteBuffer.allocate(Long.BYTES);
    private final MessageDigest digest;

    RecordHasher() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Hashes {@code record} with the offset and the headers that it has at its origin. */
    RecordDigest hashRecord(LogRecord record, long originOffset, List<Header> originHeaders) {
        return hashFields(record, originOffset, record.timestamp(), originHeaders);
    }

    /** Hashes only the key, value and headers of {@code record}. */
    RecordDigest hashPayload(LogRecord record) {
        return hashFields(record, 0, 0, Arrays.asList(record.headers())).toBuilder()
                .setOffset(record.offset())
                .build();
    }

    private RecordDigest hashFields(LogRecord record, long originOffset, long timestamp, List<Header> originHeaders) {
        long keyHash = hashKey(record.key());
        addNumber(keyHash);
        addNumber(originOffset);
        addNumber(timestamp);
        addBytes(record.value());
        for (Header header : originHeaders) {
            addBytes(ByteBuffer.wrap(RawHeader.of(header).keyBytes()));
            addBytes(header.value() == null ? null : ByteBuffer.wrap(header.value()));
        }
        return RecordDigest.newBuilder()
                .setOffset(originOffset)
                .setContentHash(finishHash())
                .setKeyHash(keyHash)
                .setTombstone(record.value() == null)
                .build();
    }

    long hashKey(@Nullable ByteBuffer key) {
        addBytes(key);
        return finishHash();
    }

    private void addBytes(@Nullable ByteBuffer bytes) {
        addNumber(bytes == null ? -1 : bytes.remaining());
        if (bytes != null) {
            digest.update(bytes.duplicate());
        }
    }

    private void addNumber(long number) {
        digest.update(numberBuffer.clear().putLong(0, number));
    }

    private long finishHash() {
        return ByteBuffer.wrap(digest.digest()).getLong();
    }
}
