package io.sitemirror.worker.source;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyCodec;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedPosition;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.topic.AppliedSettings;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * One subscription at its server: a {@code READ_COMMITTED} cursor or a {@link CopyReader}, its buffer and its credit.
 *
 * <p>A stream may fetch while its unreleased and buffered bytes are below twice the connection's available credit. One
 * stream can thus use two thirds of the window, and a blocked one leaves the rest to the others. Whatever was fetched is
 * sent, subject only to the connection's window.
 *
 * <p>A full window would reduce a hot partition to one fetch per round trip. A lagging stream may therefore also hold as
 * much as the target has released of it in about the last second, up to a quarter of the window. While other backlogs wait, it may
 * hold only {@link #MAX_BUFFERED_BYTES} more than that, because the target appends one batch per partition at a time.
 */
final class OutboundStream implements ValidatingCursor.Listener, CopyReader.Listener {
    /** Above the credit that a target may leave unreported. */
    private static final long MIN_STREAM_WINDOW_BYTES = 2L * FeedProtocol.STREAM_CREDIT_STEP;

    private static final long MAX_BUFFERED_BYTES = 2 << 20;

    /** A stream that lacks at most this much counts as current, and does not wait behind the backlogs. */
    private static final long MAX_CURRENT_BYTES = 64 << 10;

    /** The stored size does not bound the records of compressed batches. */
    private static final long MAX_CURRENT_OFFSET_COUNT = 64;

    private static final Duration INVALID_BATCH_BACKOFF = Duration.ofSeconds(10);

    /** The leader needs a cycle to store changed settings in the catalog. */
    private static final Duration CHANGED_SETTINGS_BACKOFF = Duration.ofMillis(500);

    private enum State {
        /** The catalog does not export the partition with the requested topic ID. */
        NOT_EXPORTED,
        /** The start offset is being looked up, or a retry is scheduled. */
        OPENING,
        WAITING_FOR_CREDIT,
        WAITING_FOR_ADMISSION,
        FETCHING,
        /** A subscription to a copy has had its last event. */
        ENDED
    }

    final FairQueue.Entry<OutboundStream> admissionEntry = new FairQueue.Entry<>(this);
    final FairQueue.Entry<OutboundStream> senderEntry = new FairQueue.Entry<>(this);

    /** The buffered bytes that {@link FetchAdmission} counts as fetched without admission. */
    long liveBytes;

    /** The account at which {@link FetchAdmission} lets the stream wait. */
    ReplicaCredit.@Nullable Account blockingAccount;

    private final SourceContext context;
    private final long id;
    private final TopicIdPartition partition;
    private final FetchAdmission admission;
    private final FrameSender sender;
    private final ReplicaCredit.Share replicaShare;
    private final StreamBuffer buffer;
    private final StreamHealth health;
    private final BacklogEstimator.StreamBacklog backlog;
    private final DeliveredOffset deliveredOffset;
    private final WriteMeter writeMeter;
    private final @Nullable CopyRequest copyRequest;
    private final HistorySender history;
    private final AppliedSettings appliedSettings;
    private final ChunkGate gate;
    private State state = State.NOT_EXPORTED;
    private @Nullable OriginTopic exportedTopic;
    private @Nullable CopyReader copyReader;
    private Uuid copyTopicId = Uuid.ZERO_UUID;

    /** When the stream last started to wait for its broker, or got an answer, or reported a stall. */
    private long activityNanos;

    private @Nullable Long unresolvedTimestampMs;
    private @Nullable RecordFingerprint unvalidatedRecord;
    private @Nullable LogCursor cursor;
    private Cancellable pendingOpen = () -> {};
    private long unreleasedCredit;

    /** The released credit, decayed with a time constant of one second until {@link #releaseNanos}. */
    private long releasedBacklogCredit;

    private long releaseNanos;
    private long expectedFetchBytes;

    /** The target keeps the stream's credit without appending, possibly for good. That says nothing about its brokers. */
    private boolean blocked;

    private int priority;

    /** Neither the last fetch nor a later lookup has shown the cursor to be at the end of the log, or nearly so. */
    private boolean lagging;

    /** The buffer reaches the end of the log, and holds neither the end of a backlog nor the rest of a large block. */
    private boolean current;

    OutboundStream(
            SourceContext context,
            String targetSite,
            FeedRequest.Subscribe subscribe,
            FetchAdmission admission,
            FrameSender sender,
            ReplicaCredit replicaCredit)
            throws ProtocolException {
        replicaShare = replicaCredit.addStream(subscribe.getReplicaIdsList());
        this.context = context;
        this.admission = admission;
        this.sender = sender;
        backlog = sender.createStreamBacklog();
        id = subscribe.getStreamId();
        appliedSettings = new AppliedSettings(
                subscribe.hasRestrictionTimeMs() ? subscribe.getRestrictionTimeMs() : Long.MAX_VALUE,
                subscribe.getCompacts());
        partition = new TopicIdPartition(
                TopicIds.fromProto(subscribe.getTopicId()),
                subscribe.getPartition(),
                subscribe.getTopic().intern());
        unresolvedTimestampMs = subscribe.hasPosition() ? null : subscribe.getTimestampMs();
        unvalidatedRecord = subscribe.hasLastRecord()
                ? RecordFingerprint.fromProto(partition.topicId(), subscribe.getLastRecord())
                : null;
        copyRequest = subscribe.hasCopy() ? CopyCodec.decodeRequest(subscribe) : null;
        activityNanos = context.scheduler().getNanoTime();
        FeedPosition start = subscribe.getPosition();
        buffer = new StreamBuffer(id, new LogPosition(start.getLeaderEpoch(), start.getOffset()), this::onInvalidBatch);
        gate = new ChunkGate(context, buffer, this::onSettingsVerified);
        deliveredOffset = new DeliveredOffset(start.getOffset());
        writeMeter = new WriteMeter(context.reader(), partition, admission.getThrottle());
        history = new HistorySender(context, partition, subscribe, event -> {
            buffer.addEvent(event, buffer.getEndPosition());
            offerBuffer();
        });
        health = new StreamHealth(context.problems(), partition.topicPartition() + " to " + targetSite);
    }

    long getId() {
        return id;
    }

    String getTopic() {
        return partition.topic();
    }

    TopicIdPartition getPartition() {
        return partition;
    }

    long getDeliveredOffset() {
        return deliveredOffset.getOffset(sender.getReleasedCredit());
    }

    StreamHealth getHealth() {
        return health;
    }

    int getPriority() {
        return priority;
    }

    boolean isLagging() {
        return lagging;
    }

    boolean isCurrent() {
        return current;
    }

    /** Returns the estimated unsent bytes if the last fetch did not reach the end of the log, otherwise 0. */
    long getBacklogBytes() {
        return lagging ? backlog.getBytes() : 0;
    }

    void measureWrites() {
        if (lagging && cursor != null && !isCopy()) {
            writeMeter.lookUpEndOffset(this::onEndOffset);
        }
    }

    void setPriority(int newPriority) {
        priority = newPriority;
    }

    /** Returns the latest time at which everything readable had been written to the connection. */
    long getCaughtUpNanos() {
        return cursor != null && buffer.isEmpty() ? cursor.getCaughtUpNanos() : buffer.getCaughtUpNanos();
    }

    void applyCatalog(TopicCatalog catalog) {
        OriginTopic topic = catalog.exportedTopics().get(partition.topic());
        if (topic == null
                || !topic.topicId().equals(partition.topicId())
                || partition.partition() >= topic.partitionCount()) {
            stopReading();
            return;
        }
        exportedTopic = topic;
        gate.setTopic(topic);
        updateInspection();
        if (state == State.NOT_EXPORTED) {
            state = State.OPENING;
            history.startSending(this::startReading);
        }
    }

    private void updateInspection() {
        buffer.setInspectsRecords(exportedTopic != null
                && PrivateTopics.needsRecordInspection(context.config().get().topics(), exportedTopic));
    }

    private void startReading() {
        if (unresolvedTimestampMs == null) {
            openCursor();
        } else {
            resolveStart(unresolvedTimestampMs);
        }
    }

    AppliedSettings getAppliedSettings() {
        return appliedSettings;
    }

    boolean isCopy() {
        return copyRequest != null;
    }

    CopyRequest.@Nullable Inquiry getInquiry() {
        return copyRequest == null ? null : copyRequest.inquiry();
    }

    /** Passes the inquiry about the local {@code topic} to the peer, unless that has been done. */
    void forwardInquiry(String topic) {
        if (state == State.NOT_EXPORTED) {
            state = State.OPENING;
            pendingOpen = context.copies()
                    .getInquiryForwarder()
                    .forwardInquiry(
                            new OriginPartition(context.site(), topic, partition.partition()),
                            requireNonNull(copyRequest),
                            context.scheduler(),
                            end -> {
                                if (state == State.OPENING) {
                                    endCopyStream(end);
                                }
                            });
        }
    }

    /** Starts to serve {@code copy}, or ends the stream if the local topic has been replaced. */
    void applyCopy(RemoteTopic copy) {
        CopyRequest request = requireNonNull(copyRequest);
        if (state != State.NOT_EXPORTED) {
            if (!copy.topicId().equals(copyTopicId)) {
                onCopyEnd(false);
            }
        } else if (partition.partition() >= copy.partitionCount()) {
            onCopyEnd(false);
        } else {
            state = State.OPENING;
            copyTopicId = copy.topicId();
            FaultBoundary boundary = new FaultBoundary(context.scheduler(), this::onInvalidBatch);
            copyReader = new CopyReader(
                    boundary,
                    new GuardedLogReader(context.reader(), boundary),
                    context.copies(),
                    new TopicIdPartition(copyTopicId, partition.topicPartition()),
                    copy.origin().isCompacted(),
                    copy.adoptedPrefixes().get(partition.partition()),
                    request,
                    this);
            pendingOpen = copyReader;
        }
    }

    /** Returns true once per interval while the stream waits for a broker, the catalog, or a copy's writer. */
    boolean takeStallReport(long nowNanos) {
        if (!(state == State.NOT_EXPORTED || state == State.OPENING || state == State.FETCHING)
                || nowNanos - FeedProtocol.STALL_INTERVAL_NANOS
                        < Math.max(activityNanos, cursor == null ? Long.MIN_VALUE : cursor.getCaughtUpNanos())) {
            return false;
        }
        activityNanos = nowNanos;
        return true;
    }

    void releaseCredit(long credit) {
        // Live records that exceed what a slow broker appends become a backlog, whose next fetch needs admission.
        lagging |= state == State.WAITING_FOR_CREDIT && findSaturatedAccount() != null;
        unreleasedCredit -= credit;
        blocked = false;
        long nowNanos = context.scheduler().getNanoTime();
        releasedBacklogCredit = lagging && releasedBacklogCredit > 0
                ? (long) (releasedBacklogCredit * Math.exp((releaseNanos - nowNanos) / 1e9))
                : 0;
        releasedBacklogCredit += lagging ? credit : 0;
        releaseNanos = nowNanos;
        updateReplicaShare();
        requestFetchIfAllowed();
    }

    void markBlocked() {
        blocked = true;
        updateReplicaShare();
    }

    ReplicaCredit.@Nullable Account findSaturatedAccount() {
        return replicaShare.findSaturatedAccount();
    }

    /** Sets the stored size that the stream's accounts reserve for its pending fetch. */
    void setExpectedFetchBytes(long size) {
        expectedFetchBytes = size;
        updateReplicaShare();
    }

    /** Writes the next block or event, and returns the credit consumed. */
    int writeNext(PayloadWriter writer) {
        long previousSize = buffer.getSize();
        int credit = buffer.writeNext(writer);
        unreleasedCredit += credit;
        deliveredOffset.addBlock(buffer.getSentOffset(), sender.getSentCredit() + credit, sender.getReleasedCredit());
        admission.releaseBuffer(this, previousSize - buffer.getSize());
        admission.recordBlock(previousSize - buffer.getSize(), credit);
        updateReplicaShare();
        backlog.onWritten(previousSize - buffer.getSize());
        if (buffer.hasWritableEntry()) {
            current &= credit <= MAX_CURRENT_BYTES;
            offerBuffer();
        }
        requestFetchIfAllowed();
        return credit;
    }

    boolean hasOpenBatch() {
        return buffer.hasOpenBatch();
    }

    void resumeFetching() {
        if (cursor != null) {
            state = State.FETCHING;
            activityNanos = context.scheduler().getNanoTime();
            cursor.resume();
        }
    }

    void pauseFetching() {
        if (cursor != null) {
            state = State.WAITING_FOR_CREDIT;
            cursor.pause();
            setExpectedFetchBytes(0);
            admission.removeStream(this);
            requestFetchIfAllowed();
        }
    }

    /** Pauses a stream whose connection has buffered too much. Its end offset shows whether it has a backlog too. */
    void pauseAfterOverflow() {
        lagging = true;
        pauseFetching();
        measureWrites();
    }

    void close() {
        stopReading();
        sender.removeStream(this);
        admission.releaseBuffer(this, buffer.getSize());
        buffer.clear();
        replicaShare.close();
    }

    @Override
    public void onChunk(LogChunk chunk) {
        unvalidatedRecord = null;
        health.clearError();
        history.requireEpoch(chunk.nextPosition().leaderEpoch());
        health.onChunk(chunk, context.scheduler());
        activityNanos = context.scheduler().getNanoTime();
        long offsetCount =
                chunk.nextPosition().offset() - buffer.getEndPosition().offset();
        long size = 0;
        if (cursor != null
                && chunk.nextPosition().offset() != buffer.getEndPosition().offset()) {
            size = buffer.addChunk(chunk, cursor.getCaughtUpNanos());
            gate.examineChunk(chunk);
        }
        backlog.onFetched(
                buffer.getSize(),
                chunk.lastStableOffset() - chunk.nextPosition().offset(),
                (double) size / Math.max(1, offsetCount));
        boolean wasLagging = lagging;
        lagging = chunk.nextPosition().offset() < chunk.lastStableOffset();
        current = !lagging
                && (current || buffer.getSize() == size)
                && (!wasLagging || (size <= MAX_CURRENT_BYTES && offsetCount <= MAX_CURRENT_OFFSET_COUNT));
        writeMeter.recordChunk(size, offsetCount, chunk.lastStableOffset(), wasLagging || lagging);
        if (size > 0) {
            offerBuffer();
        }
        setExpectedFetchBytes(0);
        admission.onFetched(this, size);
        if (lagging || !hasCredit()) {

            pauseFetching();
        }
    }

    @Override
    public void onCopyFound(CopyStart start) {
        if (getInquiry() != null) {
            endCopyStream(CopyListener.End.NEXT_RECORDS);
            return;
        }
        OriginPosition position =
                start.getBlockStart(requireNonNull(copyRequest).position());
        sendEvent(
                FeedEvent.newBuilder().setCopyFound(start.toProto()),
                new LogPosition(position.leaderEpoch(), position.offset()));
        backlog.onOpen();
        lagging = true;
        cursor = copyReader;
        pauseFetching();
    }

    @Override
    public void onCopyHistory(OriginHistory copyHistory, long segmentHistoryId) {
        sendEvent(
                FeedEvent.newBuilder()
                        .setCopyHistory(FeedEvent.CopyHistory.newBuilder()
                                .setHistory(HistoryCodec.encodeHistory(copyHistory))
                                .setSegmentHistoryId(segmentHistoryId)),
                buffer.getEndPosition());
    }

    @Override
    public void onCopyActive() {
        activityNanos = context.scheduler().getNanoTime();
    }

    void onCopyEnd(boolean hasUnservedRecords) {
        endCopyStream(hasUnservedRecords ? CopyListener.End.UNSERVED_RECORDS : CopyListener.End.COMPLETE);
    }

    @Override
    public void endCopyStream(CopyListener.End end) {
        if (state != State.ENDED) {
            stopReading();
            state = State.ENDED;
            sendEvent(
                    FeedEvent.newBuilder()
                            .setCopyEnd(
                                    CopyCodec.encodeEnd(end, copyReader == null ? null : copyReader.getAdoptedEnd())),
                    buffer.getEndPosition());
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        LogPosition logStart = LogPosition.ofOffset(logStartOffset);
        sendEvent(FeedEvent.newBuilder().setRecordsLost(toProto(logStart)), logStart);
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        sendEvent(FeedEvent.newBuilder().setDiverged(toProto(divergence)), divergence);
    }

    @Override
    public void onOtherLastRecord(OtherLastRecord record) {
        sendEvent(FeedEvent.newBuilder().setOtherLastRecord(record.toProto()), buffer.getEndPosition());
    }

    @Override
    public void onError(KafkaException error) {
        backlog.clear();
        health.reportError(error);
    }

    private static FeedPosition.Builder toProto(LogPosition position) {
        return FeedPosition.newBuilder().setLeaderEpoch(position.leaderEpoch()).setOffset(position.offset());
    }

    private void onEndOffset() {
        if (state != State.WAITING_FOR_ADMISSION) {
            return;
        }
        long offset = buffer.getEndPosition().offset();
        if (writeMeter.estimateRemainingBytes(offset) <= MAX_CURRENT_BYTES) {
            lagging = false;
            backlog.onFetched(buffer.getSize(), 0, 0);
            pauseFetching();
        } else {
            // The first regular turn of a hot partition can come when the other backlogs have nearly ended.
            backlog.onFetched(
                    buffer.getSize(), writeMeter.getEndOffset() - offset, writeMeter.estimateBytesPerOffset());
            admission.updateBacklog(this);
        }
    }

    private boolean hasCredit() {
        long heldBytes = unreleasedCredit + buffer.getSize();
        if (buffer.getSize() >= MAX_BUFFERED_BYTES) {
            return false;
        }
        if (heldBytes < MIN_STREAM_WINDOW_BYTES + Math.min(releasedBacklogCredit, sender.getWindowBytes() / 4)) {
            return true;
        }
        // A lagging stream waits for its accounts in the admission.
        boolean mayUseWindow = lagging
                ? heldBytes < MAX_BUFFERED_BYTES + releasedBacklogCredit || !admission.hasWaitingStreams()
                : findSaturatedAccount() == null;
        return mayUseWindow && heldBytes < 2 * sender.getAvailableCredit();
    }

    private void updateReplicaShare() {
        // A target may have released up to one step without reporting it.
        replicaShare.setCredit(
                blocked
                        ? 0
                        : Math.max(0, unreleasedCredit - FeedProtocol.STREAM_CREDIT_STEP)
                                + admission.estimateCredit(buffer.getSize() + expectedFetchBytes));
    }

    private void requestFetchIfAllowed() {
        if (state == State.WAITING_FOR_CREDIT && hasCredit()) {
            state = State.WAITING_FOR_ADMISSION;
            admission.requestFetch(this);
        }
    }

    private void sendEvent(FeedEvent.Builder event, LogPosition nextPosition) {
        unvalidatedRecord = null;
        gate.resetOffsets();
        buffer.addEvent(event, nextPosition);
        offerBuffer();
    }

    private void offerBuffer() {
        if (buffer.hasWritableEntry()) {
            sender.addReadyStream(this);
        }
    }

    private void onSettingsVerified(boolean unchanged) {
        if (unchanged) {
            offerBuffer();
            return;
        }
        admission.releaseBuffer(this, buffer.dropHeldEntries());
        if (state != State.NOT_EXPORTED) {
            stopReading();
            scheduleReopening(CHANGED_SETTINGS_BACKOFF);
        }
    }

    private void resolveStart(long timestampMs) {
        if (timestampMs < 0) {
            lookUpOffset(timestampMs, this::startAtOffset);
        } else {
            // The end is looked up first: a matching record appended between the two lookups is then not skipped.
            lookUpOffset(
                    LogReader.LATEST_TIMESTAMP,
                    endOffset -> lookUpOffset(timestampMs, offset -> startAtOffset(offset < 0 ? endOffset : offset)));
        }
    }

    private void lookUpOffset(long timestampMs, Consumer<Long> onResult) {
        pendingOpen = context.reader()
                .listOffsetByTopicId(partition, timestampMs, IsolationLevel.READ_COMMITTED, onResult, this::onError);
    }

    private void startAtOffset(long offset) {
        unresolvedTimestampMs = null;
        LogPosition start = LogPosition.ofOffset(offset);
        sendEvent(FeedEvent.newBuilder().setStarted(toProto(start)), start);
        openCursor();
    }

    private void openCursor() {
        updateInspection();
        backlog.onOpen();
        lagging = true;
        LogPosition start = buffer.getEndPosition();
        LogReader reader =
                new GuardedLogReader(context.reader(), new FaultBoundary(context.scheduler(), this::onInvalidBatch));
        cursor = unvalidatedRecord == null
                ? reader.openCursor(partition, start, IsolationLevel.READ_COMMITTED, this)
                : new ValidatingCursor(reader, partition, start, unvalidatedRecord, this);
        pauseFetching();
        measureWrites();
    }

    private void onInvalidBatch(RuntimeException failure) {
        stopReading();
        if (isCopy()) {
            context.scheduler().logPartitionFault(partition.topicPartition(), failure);
            onCopyEnd(true);
            return;
        }
        health.reportError(
                failure instanceof KafkaException error
                        ? error
                        : PartitionFaultException.logAndWrap(context.scheduler(), partition.topicPartition(), failure));
        scheduleReopening(INVALID_BATCH_BACKOFF);
    }

    private void scheduleReopening(Duration delay) {
        state = State.OPENING;
        pendingOpen = context.scheduler().schedule(delay, () -> history.startSending(this::openCursor));
    }

    private void stopReading() {
        state = State.NOT_EXPORTED;
        pendingOpen.cancel();
        history.stopSending();
        writeMeter.reset();
        gate.resetOffsets();
        if (cursor != null) {
            cursor.cancel();
            cursor = null;
        }
        admission.removeStream(this);
        setExpectedFetchBytes(0);
        backlog.clear();
        health.clearError();
        health.clearTransaction();
    }
}
