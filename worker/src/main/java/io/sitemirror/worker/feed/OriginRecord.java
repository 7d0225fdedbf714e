package io.sitemirror.worker.feed;

import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A committed record as a consumer at its origin sees it. Its buffers are never modified. */
public record OriginRecord(
        long offset,
        int leaderEpoch,
        long timestamp,
        @Nullable ByteBuffer key,
        @Nullable ByteBuffer value,
        Header[] headers) {}
