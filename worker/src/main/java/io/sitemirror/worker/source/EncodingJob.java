package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.Compression;
import io.sitemirror.worker.feed.FrameEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Encodes the next frames of a payload, on any thread. No other thread may use {@code encoder} or {@code payload} meanwhile.
 *
 * @param sampleDue whether to measure all compressions on the first frame
 */
record EncodingJob(FrameEncoder encoder, ByteBuf payload, Compression compression, boolean sampleDue) {
    /** Bounds what one job adds to a connection's queue. */
    private static final int MAX_FRAME_COUNT = 16;

    /** A smaller payload takes less time to compress than two thread handoffs add to its lag. */
    private static final int MIN_EXPENSIVE_SIZE = 256 << 10;

    record Result(List<ByteBuf> frames, Map<Compression, Integer> sampleSizes) {}

    /** Returns whether the job would delay the other connections of its event loop. */
    boolean isExpensive() {
        return sampleDue
                || switch (compression) {
                    case NONE -> false;
                    case FAST -> payload.readableBytes() >= MIN_EXPENSIVE_SIZE;
                    case FAST_SPLIT, STRONG_SPLIT, STRONG -> true;
                };
    }

    Result encodeFrames() {
        Map<Compression, Integer> sampleSizes = sampleDue ? encoder.measureFrameSizes(payload) : Map.of();
        List<ByteBuf> frames = new ArrayList<>(MAX_FRAME_COUNT);
        while (payload.isReadable() && frames.size() < MAX_FRAME_COUNT) {
            frames.add(encoder.encodeFrame(payload, compression));
        }
        return new Result(frames, sampleSizes);
    }
}
