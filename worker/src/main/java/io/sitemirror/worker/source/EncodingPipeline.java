package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.Compression;
import io.sitemirror.worker.feed.FrameEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Encodes the payloads of one connection in order: cheap ones at once, and others on the compression threads while the
 * event loop writes the next.
 */
final class EncodingPipeline {
    /** Bounds what one job adds to a connection's queue. It is a multiple of the frame size. */
    private static final int MAX_JOB_SIZE = 2 << 20;

    /** A smaller payload takes less time to compress than two thread handoffs add to its lag. */
    private static final int MIN_EXPENSIVE_SIZE = 256 << 10;

    /** The frames of {@code size} bytes of payload. {@code sampleSizes} is empty unless a sample was due. */
    record Result(int size, List<ByteBuf> frames, Map<Compression, Integer> sampleSizes) {}

    private final FrameEncoder encoder = new FrameEncoder();
    private final Queue<Runnable> unstartedJobs = new ConcurrentLinkedQueue<>();
    /** While it is positive, one task of the compression threads owns the encoder. */
    private final AtomicInteger unencodedJobCount = new AtomicInteger();

    private final SourceContext context;
    private int pendingJobCount;
    private int pendingBytes;
    private boolean closed;

    EncodingPipeline(SourceContext context) {
        this.context = context;
    }

    int getPendingJobCount() {
        return pendingJobCount;
    }

    int getPendingBytes() {
        return pendingBytes;
    }

    /** Reads the next frames' bytes from {@code payload}, which must not change until {@code onResult} runs on the event loop. */
    void encodeNext(ByteBuf payload, Compression compression, boolean sampleDue, Consumer<Result> onResult) {
        ByteBuf input = payload.duplicate();
        int size = Math.min(payload.readableBytes(), MAX_JOB_SIZE);
        payload.skipBytes(size);
        boolean cheap =
                compression == Compression.NONE || (compression == Compression.FAST && size < MIN_EXPENSIVE_SIZE);
        if (cheap && !sampleDue && pendingJobCount == 0) {
            onResult.accept(encodeFrames(input, size, compression, false));
            return;
        }
        pendingJobCount++;
        pendingBytes += size;
        unstartedJobs.add(() -> {
            Result result = encodeFrames(input, size, compression, sampleDue);
            context.scheduler().execute(() -> completeJob(result, onResult));
        });
        if (unencodedJobCount.getAndIncrement() == 0) {
            context.compressionExecutor().execute(this::runNextJob);
        }
    }

    /** Discards the results of pending jobs. */
    void close() {
        closed = true;
        if (pendingJobCount == 0) {
            encoder.close();
        }
    }

    /** Runs one job per task, so that connections take turns on the threads. */
    private void runNextJob() {
        unstartedJobs.remove().run();
        if (unencodedJobCount.decrementAndGet() > 0) {
            context.compressionExecutor().execute(this::runNextJob);
        }
    }

    private Result encodeFrames(ByteBuf input, int size, Compression compression, boolean sampleDue) {
        Map<Compression, Integer> sampleSizes = sampleDue ? encoder.measureFrameSizes(input) : Map.of();
        List<ByteBuf> frames = new ArrayList<>();
        int endIndex = input.readerIndex() + size;
        while (input.readerIndex() < endIndex) {
            frames.add(encoder.encodeFrame(input, compression));
        }
        return new Result(size, frames, sampleSizes);
    }

    private void completeJob(Result result, Consumer<Result> onResult) {
        pendingJobCount--;
        pendingBytes -= result.size();
        if (closed) {
            result.frames().forEach(ByteBuf::release);
            close();
        } else {
            onResult.accept(result);
        }
    }
}
