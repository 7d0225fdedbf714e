package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.Compression;
import io.sitemirror.worker.feed.FrameEncoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the payloads of one connection, and delivers the results in order. Cheap ones are encoded at once and continue
 * the connection's zstd stream. The others are independent jobs, which run in parallel on the compression threads.
 */
final class EncodingPipeline {
    /** Bounds what one job adds to a connection's queue. It is a multiple of the frame size. */
    static final int MAX_JOB_SIZE = 2560 << 10;

    /** A smaller payload takes less time to compress than two thread handoffs add to its lag. */
    private static final int MIN_EXPENSIVE_SIZE = 256 << 10;

    private static final ThreadLocal<FrameEncoder> JOB_ENCODER = ThreadLocal.withInitial(FrameEncoder::new);

    /** The frames of {@code size} bytes of payload. {@code sampleSizes} is empty unless a sample was due. */
    record Result(int size, List<ByteBuf> frames, Map<Compression, Integer> sampleSizes) {}

    private static final class Job {
        private final Consumer<Result> onResult;
        private @Nullable Result result;

        Job(Consumer<Result> onResult) {
            this.onResult = onResult;
        }
    }

    private final FrameEncoder streamEncoder = new FrameEncoder();
    private final Queue<Job> pendingJobs = new ArrayDeque<>();
    private final Executor eventLoop;
    private final Executor compressionExecutor;
    private int pendingBytes;
    private boolean closed;

    EncodingPipeline(Executor eventLoop, Executor compressionExecutor) {
        this.eventLoop = eventLoop;
        this.compressionExecutor = compressionExecutor;
    }

    int getPendingJobCount() {
        return pendingJobs.size();
    }

    int getPendingBytes() {
        return pendingBytes;
    }

    /** The payload of {@code input} must not change until {@code onResult} runs on the event loop. */
    void encodeNext(
            FrameEncoder.Input input,
            Compression compression,
            Set<Compression> sampledCompressions,
            Consumer<Result> onResult) {
        Job job = new Job(onResult);
        pendingJobs.add(job);
        pendingBytes += input.getSize();
        boolean cheap = compression == Compression.NONE
                || (compression == Compression.FAST && input.getSize() < MIN_EXPENSIVE_SIZE);
        if (cheap && sampledCompressions.isEmpty()) {
            completeJob(job, encodeFrames(streamEncoder, input, compression, sampledCompressions));
            return;
        }
        streamEncoder.discardStream();
        compressionExecutor.execute(() -> {
            FrameEncoder encoder = JOB_ENCODER.get();
            encoder.discardStream();
            Result result = encodeFrames(encoder, input, compression, sampledCompressions);
            eventLoop.execute(() -> completeJob(job, result));
        });
    }

    /** Discards the results of pending jobs. */
    void close() {
        closed = true;
        streamEncoder.close();
        deliverResults();
    }

    private static Result encodeFrames(
            FrameEncoder encoder,
            FrameEncoder.Input input,
            Compression compression,
            Set<Compression> sampledCompressions) {
        Map<Compression, Integer> sampleSizes =
                sampledCompressions.isEmpty() ? Map.of() : encoder.measureSizes(input, sampledCompressions);
        return new Result(input.getSize(), encoder.encodeFrames(input, compression), sampleSizes);
    }

    private void completeJob(Job job, Result result) {
        job.result = result;
        deliverResults();
    }

    private void deliverResults() {
        for (Job job = pendingJobs.peek(); job != null && job.result != null; job = pendingJobs.peek()) {
            Result result = job.result;
            pendingJobs.remove();
            pendingBytes -= result.size();
            if (closed) {
                result.frames().forEach(ByteBuf::release);
            } else {
                job.onResult.accept(result);
            }
        }
    }
}
