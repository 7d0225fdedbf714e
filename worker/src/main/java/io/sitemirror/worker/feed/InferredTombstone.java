package io.sitemirror.worker.feed;

import io.sitemirror.worker.kafka.RawHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A tombstone that a sink writes for a key that its origin no longer has. The origin has no record at its offset. */
public final class InferredTombstone {
    public static final String HEADER_KEY = "sitemirror.inferred";

    private static final RawHeader HEADER = new RawHeader(HEADER_KEY, new byte[0]);

    private InferredTombstone() {}

    public static OriginRecord createRecord(long offset, int leaderEpoch, long timestamp, ByteBuffer key) {
        return new OriginRecord(offset, leaderEpoch, timestamp, key, null, new Header[] {HEADER});
    }

    static boolean matches(@Nullable ByteBuffer value, Header[] headers) {
        return value == null
                && headers.length > 0
                && Arrays.equals(RawHeader.of(headers[0]).keyBytes(), HEADER.keyBytes());
    }
}
