package io.sitemirror.worker.source;

/**
 * Estimates the encoded size of the records that one connection has yet to send, for the division of a link's budget.
 *
 * <p>A stream's unfetched offsets are assumed to be as large as those of its last chunk, and a stream that awaits its
 * first chunk as large as the average of the streams that were opened with it. Sizes are those of {@link StreamBuffer}.
 */
final class BacklogEstimator {
    /** The compression ratio is an average over about this many bytes. */
    private static final double RATIO_WINDOW_BYTES = 32 << 20;

    private static final double INITIAL_RATIO_BYTES = 64 << 10;

    private long knownBytes;
    private int unmeasuredStreamCount;
    private int measuredStreamCount;
    private double measuredBytes;
    private double recentInputBytes = INITIAL_RATIO_BYTES;
    private double recentEncodedBytes = INITIAL_RATIO_BYTES;

    void addEncodedBytes(int size) {
        recentEncodedBytes += size;
    }

    /** Returns the estimated size, before encoding, of the records that are not in a payload yet. */
    long getUnwrittenBytes() {
        return knownBytes + (long) (unmeasuredStreamCount * measuredBytes / Math.max(1, measuredStreamCount));
    }

    /** Returns the estimate, given the {@code payloadBytes} that have left the streams but are not encoded yet. */
    long getEncodedBytes(int payloadBytes) {
        long totalBytes = payloadBytes + getUnwrittenBytes();
        // Heartbeats have no input, so the ratio of an idle connection grows without a bound.
        return (long) (totalBytes * Math.min(1, recentEncodedBytes / recentInputBytes));
    }

    /** The part of one stream. */
    final class StreamBacklog {
        private static final double MAX_STREAM_BYTES = 1e12;

        private boolean unmeasured;
        private long streamBytes;

        long getBytes() {
            return streamBytes;
        }

        void onOpen() {
            clear();
            unmeasured = true;
            if (unmeasuredStreamCount++ == 0) {
                measuredStreamCount = 0;
                measuredBytes = 0;
            }
        }

        void onFetched(long bufferedBytes, long remainingOffsetCount, double bytesPerOffset) {
            long newBytes = bufferedBytes
                    + (long) Math.min(MAX_STREAM_BYTES, Math.max(0, remainingOffsetCount) * bytesPerOffset);
            if (unmeasured) {
                measuredStreamCount++;
                measuredBytes += newBytes;
            }
            clear();
            streamBytes = newBytes;
            knownBytes += newBytes;
        }

        void onWritten(long size) {
            long removedBytes = Math.min(size, streamBytes);
            streamBytes -= removedBytes;
            knownBytes -= removedBytes;
            double decay = RATIO_WINDOW_BYTES / (RATIO_WINDOW_BYTES + size);
            recentInputBytes = recentInputBytes * decay + size;
            recentEncodedBytes *= decay;
        }

        void clear() {
            unmeasuredStreamCount -= unmeasured ? 1 : 0;
            unmeasured = false;
            knownBytes -= streamBytes;
            streamBytes = 0;
        }
    }
}
