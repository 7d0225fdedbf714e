package io.sitemirror.worker.source;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.feed.FrameEncoder;
import io.sitemirror.worker.feed.Payload;
import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.source.SenderActivity.State;
import it.unimi.dsi.fastutil.objects.Object2LongMaps;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the buffered data of one connection's streams, one block per turn, while the link and the window allow. */
final class FrameSender {
    private static final int MIN_FULL_PAYLOAD_SIZE = 256 << 10;
    private static final int MAX_FULL_PAYLOAD_SIZE = 1200 << 10;
    private static final int MAX_PENDING_JOB_COUNT = 3;

    /** The time that a payload may take on the link. A larger one compresses better, but live records wait behind it. */
    private static final Duration MAX_PAYLOAD_DURATION = Duration.ofMillis(100);

    /** Parallel jobs delay live records, so they start only if the link is idle for more than this part of the time. */
    private static final double MIN_PARALLEL_IDLE_FRACTION = 0.01;

    /** Each partly sent batch holds a decompressor, whose window can have several MiB outside the heap. */
    static final int MAX_OPEN_BATCH_COUNT = 8;

    /** Bounds the wake-ups of both workers when live records arrive from many brokers. */
    private static final Duration MIN_LIVE_PAYLOAD_INTERVAL = Duration.ofMillis(6);

    private final Set<OutboundStream> streamsWithOpenBatch = new LinkedHashSet<>();
    private final FairQueue<OutboundStream> readyStreams = new FairQueue<>();
    private final PayloadWriter writer = new PayloadWriter();
    private final Scheduler scheduler;
    private final EncodingPipeline pipeline;
    private final Connection connection;
    private final SenderActivity activity;
    private final Supplier<FeedEvent> heartbeatFactory;
    private final Supplier<State> fetchState;
    private final CompressionPolicy compression;
    private final BacklogEstimator backlog = new BacklogEstimator();
    private final LinkMeter link = new LinkMeter();
    private @Nullable Cancellable sendTimer;
    private boolean heartbeatDue;
    private boolean writable = true;
    private CompressionPolicy.Plan payloadPlan;
    private long nextLivePayloadNanos;

    private int fullPayloadSize = MIN_FULL_PAYLOAD_SIZE;

    /** The end of the writer's payload that no job has taken yet. */
    private int unassignedBytes;

    private boolean acceptsColumns;
    private long windowBytes;
    private long sentCredit;
    private long releasedCredit;

    FrameSender(
            SourceContext context,
            Connection connection,
            Supplier<FeedEvent> heartbeatFactory,
            Supplier<State> fetchState) {
        this.fetchState = fetchState;
        scheduler = context.scheduler();
        pipeline = new EncodingPipeline(scheduler, context.compressionExecutor());
        compression = new CompressionPolicy(
                () -> context.config().get().links().values().stream()
                        .anyMatch(
                                config -> config.getRemoteSites(context.site()).contains(connection.getPeerSite())),
                link::getIdleFraction);
        payloadPlan = compression.planPayload(Object2LongMaps.emptyMap());
        nextLivePayloadNanos = scheduler.getNanoTime();
        activity = new SenderActivity(connection.getPeerSite(), nextLivePayloadNanos);
        this.connection = connection;
        this.heartbeatFactory = heartbeatFactory;
    }

    /** Returns the credit of all blocks that were written. */
    long getSentCredit() {
        return sentCredit;
    }

    /** Returns the credit of all blocks that the target has appended or dropped. */
    long getReleasedCredit() {
        return releasedCredit;
    }

    /** Returns the unused part of the window, which is negative after a block larger than that part. */
    long getAvailableCredit() {
        return windowBytes - (sentCredit - releasedCredit);
    }

    long getWindowBytes() {
        return windowBytes;
    }

    void updateWindow(long newWindowBytes, long newReleasedCredit) throws ProtocolException {
        if (newWindowBytes < 0 || newWindowBytes > FeedProtocol.MAX_WINDOW_BYTES) {
            throw new ProtocolException(
                    "window_bytes is " + newWindowBytes + ", expected 0 to " + FeedProtocol.MAX_WINDOW_BYTES);
        }
        if (newReleasedCredit < releasedCredit || newReleasedCredit > sentCredit) {
            throw new ProtocolException(
                    "released_bytes is " + newReleasedCredit + ", expected " + releasedCredit + " to " + sentCredit);
        }
        windowBytes = newWindowBytes;
        releasedCredit = newReleasedCredit;
        scheduleSend();
    }

    void setAcceptsColumns(boolean accepts) {
        acceptsColumns = accepts;
    }

    BacklogEstimator.StreamBacklog createStreamBacklog() {
        return backlog.new StreamBacklog();
    }

    void addReadyStream(OutboundStream stream) {
        // Within a topic priority, current streams have the odd value, and so precede the backlogs.
        readyStreams.add(
                stream.senderEntry, 2L * stream.getPriority() + (stream.isCurrent() ? 1 : 0), stream.getBacklogBytes());
        scheduleSend();
    }

    void removeStream(OutboundStream stream) {
        readyStreams.remove(stream.senderEntry);
        streamsWithOpenBatch.remove(stream);
    }

    void requestHeartbeat() {
        heartbeatDue = true;
        scheduleSend();
    }

    void scheduleSend() {
        if (sendTimer == null && canStartJob()) {
            long delayNanos = backlog.getUnwrittenBytes() >= MIN_FULL_PAYLOAD_SIZE
                    ? 0
                    : nextLivePayloadNanos - scheduler.getNanoTime();
            // A timer, unlike a task, lets the event loop poll its broker connections before the next jobs.
            sendTimer = scheduler.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::startJobs);
        }
    }

    void close() {
        if (sendTimer != null) {
            sendTimer.cancel();
        }
        pipeline.close();
    }

    private boolean canStartJob() {
        boolean parallel =
                fullPayloadSize > 2 * MIN_FULL_PAYLOAD_SIZE && link.getIdleFraction() > MIN_PARALLEL_IDLE_FRACTION;
        return pipeline.getPendingJobCount() < (parallel ? MAX_PENDING_JOB_COUNT : 1)
                && (unassignedBytes > 0 || heartbeatDue || canWriteBlock());
    }

    private boolean canWriteBlock() {
        return !readyStreams.isEmpty() && getAvailableCredit() > 0;
    }

    /** Fills the pipeline at once, because a turn of a busy event loop can take longer than a job does on the link. */
    private void startJobs() {
        sendTimer = null;
        for (int jobCount = 0;
                jobCount < MAX_PENDING_JOB_COUNT && canStartJob() && connection.isWritable();
                jobCount++) {
            startJob();
            if (pipeline.getPendingJobCount() == 0) {
                break;
            }
        }
        continueSending();
    }

    private void startJob() {
        enterState(State.ENCODING);
        writable = true;
        boolean firstJob = unassignedBytes == 0;
        if (firstJob) {
            writePayload();
        }
        Payload payload = writer.getPayload();
        int start = payload.getSize() - unassignedBytes;
        int end = start + Math.min(unassignedBytes, EncodingPipeline.MAX_JOB_SIZE);
        unassignedBytes = payload.getSize() - end;
        CompressionPolicy.Plan plan = payloadPlan;
        pipeline.encodeNext(
                new FrameEncoder.Input(payload, start, end, acceptsColumns),
                plan.compression(),
                firstJob ? plan.sampledCompressions() : Set.of(),
                result -> {
                    if (end == payload.getSize()) {
                        writer.recyclePayload(payload);
                    }
                    sendFrames(plan, result);
                });
    }

    private void sendFrames(CompressionPolicy.Plan plan, EncodingPipeline.Result result) {
        // The connection reports its idle time only until the next message.
        enterState(activity.getState());
        int encodedSize = 0;
        for (ByteBuf frame : result.frames()) {
            encodedSize += frame.readableBytes();
            connection.send(frame);
        }
        backlog.addEncodedBytes(encodedSize);
        link.addPayloadBytes(result.size());
        activity.addJob(result.size(), encodedSize);
        compression.addResult(plan, result.size(), encodedSize);
        if (!result.sampleSizes().isEmpty()) {
            compression.addSample(result.sampleSizes());
        }
        continueSending();
    }

    private void continueSending() {
        int unsentBytes = unassignedBytes + pipeline.getPendingBytes();
        connection.reportBacklog(backlog.getEncodedBytes(unsentBytes));
        enterState(findLimit(unsentBytes));
        writable = connection.isWritable();
        if (writable) {
            scheduleSend();
        }
    }

    /** Returns what keeps the sender from starting a job. Pending jobs are no limit unless there is more to write. */
    private State findLimit(int unsentBytes) {
        if (unassignedBytes > 0 || canWriteBlock()) {
            return State.ENCODING;
        }
        if (!readyStreams.isEmpty()) {
            return State.WAITING_FOR_CREDIT;
        }
        if (backlog.getUnwrittenBytes() > 0) {
            return fetchState.get();
        }
        return unsentBytes > 0 ? State.ENCODING : State.IDLE;
    }

    private void enterState(State nextState) {
        State state = activity.getState();
        long nowNanos = scheduler.getNanoTime();
        long elapsedNanos = nowNanos - activity.getStateStartNanos();
        long idleNanos = Math.min(elapsedNanos, connection.getIdleNanos());
        link.addInterval(elapsedNanos, idleNanos);
        activity.enterState(nextState, nowNanos, elapsedNanos - idleNanos);
        if (state == State.IDLE) {
            compression.addIdleTime(elapsedNanos);
        } else if (!writable) {
            compression.addBlockedTime(elapsedNanos);
        } else if (state != State.WAITING_FOR_CREDIT) {
            compression.addEncodingTime(elapsedNanos);
        }
    }

    private OutboundStream takeNextStream() {
        // Backlogs leave one decompressor to the current streams.
        if (streamsWithOpenBatch.size() < MAX_OPEN_BATCH_COUNT - 1 + (readyStreams.getTopPriority() & 1)) {
            return readyStreams.takeNext();
        }
        OutboundStream stream = streamsWithOpenBatch.iterator().next();
        readyStreams.remove(stream.senderEntry);
        return stream;
    }

    private void writePayload() {
        writer.beginPayload();
        long previousCredit = sentCredit;
        Object2LongOpenHashMap<String> sizesByTopic = new Object2LongOpenHashMap<>();
        Payload payload = writer.getPayload();
        while (canWriteBlock() && payload.getSize() < fullPayloadSize) {
            OutboundStream stream = takeNextStream();
            int previousSize = payload.getSize();
            sentCredit += stream.writeNext(writer);
            if (stream.hasOpenBatch()) {
                streamsWithOpenBatch.add(stream);
            } else {
                streamsWithOpenBatch.remove(stream);
            }
            int blockSize = payload.getSize() - previousSize;
            readyStreams.chargeTurn(blockSize);
            sizesByTopic.addTo(stream.getTopic(), blockSize);
        }
        // Each job waits for two threads, so only large ones fill a fast link from a busy machine. They stay large
        // through a late fetch.
        int size = payload.getSize();
        int maxSize = (int) Math.min(MAX_FULL_PAYLOAD_SIZE, link.estimatePayloadBytes(MAX_PAYLOAD_DURATION));
        if (size >= fullPayloadSize) {
            fullPayloadSize = Math.max(MIN_FULL_PAYLOAD_SIZE, Math.min(maxSize, fullPayloadSize * 3 / 2));
        } else if (backlog.getUnwrittenBytes() < fullPayloadSize) {
            fullPayloadSize = Math.max(MIN_FULL_PAYLOAD_SIZE, Math.min(fullPayloadSize, size * 3 / 2));
        }
        if (size < MIN_FULL_PAYLOAD_SIZE && sentCredit > previousCredit) {
            nextLivePayloadNanos = scheduler.getNanoTime() + MIN_LIVE_PAYLOAD_INTERVAL.toNanos();
        }
        if (heartbeatDue) {
            heartbeatDue = false;
            writer.writeEvent(heartbeatFactory.get());
        }
        unassignedBytes = payload.getSize();
        payloadPlan = compression.planPayload(sizesByTopic);
    }
}
