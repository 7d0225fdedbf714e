package io.sitemirror.worker.feed;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedPosition;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.topic.AppliedSettings;
import java.net.ProtocolException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * One subscription at the target. It outlives connections.
 *
 * <p>Invariant: the listener has received exactly the stream up to {@code position}. A block or event that does not
 * continue there closes the connection instead of reaching the listener.
 */
sealed class InboundStream implements FeedSubscription permits InboundCopyStream {
    private final OriginPartition partition;
    private Uuid topicId;
    private final StartPosition start;
    private final FeedListener listener;
    private final long subscribedNanos;
    private final CreditPool creditPool;
    private final Consumer<InboundStream> onCancel;

    /** Null until the origin has resolved {@code start}. */
    private @Nullable OriginPosition position;

    private @Nullable FeedChannel channel;
    private @Nullable FeedSession session;
    private long streamId;
    private long caughtUpNanos;
    private boolean current;
    private long heldCredit;

    /** The part of {@code heldCredit} that belongs to the session: that of the most recent blocks. */
    private long sessionCredit;

    private long unreportedCredit;
    private boolean blockedReported;
    private AppliedSettings appliedSettings = AppliedSettings.NONE;

    InboundStream(
            OriginPartition partition,
            Uuid topicId,
            StartPosition start,
            FeedListener listener,
            long subscribedNanos,
            CreditPool creditPool,
            Consumer<InboundStream> onCancel) {
        this.partition = partition;
        this.topicId = topicId;
        this.start = start;
        this.listener = listener;
        this.creditPool = creditPool;
        this.onCancel = onCancel;
        this.subscribedNanos = subscribedNanos;
        caughtUpNanos = subscribedNanos;
    }

    @Override
    public void releaseCredit(int size) {
        // After cancel() nothing is held.
        long releasedCredit = Math.min(size, heldCredit);
        heldCredit -= releasedCredit;
        creditPool.addHeldBytes(-releasedCredit);
        if (session != null && sessionCredit > heldCredit) {
            session.getWindow().releaseCredit(sessionCredit - heldCredit);
            unreportedCredit += sessionCredit - heldCredit;
            sessionCredit = heldCredit;
            if (unreportedCredit >= FeedProtocol.STREAM_CREDIT_STEP) {
                session.reportStreamCredit(streamId, unreportedCredit);
                unreportedCredit = 0;
                blockedReported = false;
            }
        }
    }

    @Override
    public void reportBlocked() {
        if (session != null && sessionCredit > 0 && !blockedReported) {
            blockedReported = true;
            session.reportBlockedStream(streamId);
        }
    }

    @Override
    public long getCaughtUpNanos() {
        return current && session != null ? Math.max(caughtUpNanos, session.getCaughtUpNanos()) : caughtUpNanos;
    }

    @Override
    public void cancel() {
        creditPool.addHeldBytes(-heldCredit);
        heldCredit = 0;
        moveToChannel(null);
        onCancel.accept(this);
    }

    OriginPartition getPartition() {
        return partition;
    }

    String getServerSite() {
        return partition.site();
    }

    /** Returns the worker that serves each shard in {@code assignment}, which is that of {@link #getServerSite}. */
    List<WorkerInfo> getServers(SiteAssignment assignment) {
        return assignment.sourceOwners();
    }

    boolean isServedByOrigin() {
        return true;
    }

    Uuid getTopicId() {
        return topicId;
    }

    boolean hasCaughtUp() {
        return getCaughtUpNanos() > subscribedNanos;
    }

    void setPosition(OriginPosition resumePosition) {
        position = resumePosition;
        topicId = resumePosition.topicId();
    }

    /** Returns whether they have changed, so that the server must get a new subscription. */
    boolean updateAppliedSettings(AppliedSettings settings) {
        boolean changed = !appliedSettings.equals(settings);
        appliedSettings = settings;
        return changed;
    }

    void moveToChannel(@Nullable FeedChannel newChannel) {
        if (Objects.equals(channel, newChannel)) {
            return;
        }
        if (channel != null) {
            channel.removeStream(this);
        }
        channel = newChannel;
        if (newChannel != null) {
            newChannel.addStream(this);
        }
    }

    void joinSession(FeedSession newSession, long newStreamId) {
        session = newSession;
        streamId = newStreamId;
    }

    /** Returns whether the stream is on a connection over which its server has sent something. */
    boolean isConnected() {
        return session != null && session.hasReceivedFrame();
    }

    void leaveSession() {
        if (session != null) {
            caughtUpNanos = getCaughtUpNanos();
            session.removeStream(streamId, sessionCredit);
            session = null;
            current = false;
            blockedReported = false;
            sessionCredit = 0;
            unreportedCredit = 0;
        }
    }

    FeedRequest.Subscribe createSubscribe() {
        FeedRequest.Subscribe.Builder subscribe = FeedRequest.Subscribe.newBuilder()
                .setStreamId(streamId)
                .setTopic(partition.topic())
                .setTopicId(TopicIds.toProto(topicId))
                .setPartition(partition.partition())
                .setRestrictionTimeMs(appliedSettings.restrictionTimeMs())
                .setCompacts(appliedSettings.compacts());
        for (int replicaId : listener.getReplicaIds()) {
            subscribe.addReplicaIds(replicaId);
        }
        if (position == null) {
            subscribe.setTimestampMs(start.timestampMs());
        } else {
            subscribe
                    .getPositionBuilder()
                    .setLeaderEpoch(position.leaderEpoch())
                    .setOffset(position.offset());
            RecordFingerprint lastRecord = listener.getLastRecord();
            if (lastRecord != null) {
                subscribe.setLastRecord(lastRecord.toProto());
            }
        }
        OriginHistory history = listener.getHistory();
        if (history != null) {
            subscribe.setHistory(HistoryCodec.encodeHistory(history));
        }
        return subscribe.build();
    }

    void toggleCurrent() {
        caughtUpNanos = getCaughtUpNanos();
        current = !current;
    }

    void advanceCaughtUpTime(long nanos) {
        caughtUpNanos = Math.max(caughtUpNanos, nanos);
    }

    void reportEndOffset(long endOffset, long measuredNanos) {
        listener.onEndOffset(endOffset, measuredNanos);
    }

    void reportStall() {
        listener.onOriginStalled();
    }

    void handleBlock(PayloadReader.Block block) throws ProtocolException {
        if (position == null
                || block.start().offset() != position.offset()
                || block.start().leaderEpoch() != position.leaderEpoch()) {
            throw new ProtocolException(
                    "A block of " + partition + " starts at " + block.start() + ", expected " + position);
        }
        position = new OriginPosition(
                topicId, block.next().leaderEpoch(), block.next().offset());
        heldCredit += block.credit();
        sessionCredit += block.credit();
        creditPool.addHeldBytes(block.credit());
        listener.onBlock(new RecordBlock(block.records(), block.codec(), position, block.endOffset(), block.credit()));
    }

    void handleEvent(FeedEvent event) throws ProtocolException {
        OriginPosition previous = position;
        if (event.hasHistory()) {
            listener.onHistory(
                    HistoryCodec.decodePeerEntries(event.getHistory()),
                    event.getHistory().getHeadId());
        } else if (previous == null && event.hasStarted()) {
            listener.onStart(moveToPosition(event.getStarted()));
        } else if (previous != null
                && event.hasRecordsLost()
                && event.getRecordsLost().getOffset() > previous.offset()) {
            listener.onRecordsLost(previous.offset(), moveToPosition(event.getRecordsLost()));
        } else if (previous != null
                && event.hasDiverged()
                && event.getDiverged().getOffset() <= previous.offset()) {
            listener.onDivergence(previous.offset(), moveToPosition(event.getDiverged()));
        } else if (previous != null && event.hasOtherLastRecord()) {
            OtherLastRecord record = OtherLastRecord.fromProto(topicId, event.getOtherLastRecord());
            PayloadReader.checkRange("last record offset", record.getOffset(), previous.offset() - 1);
            PayloadReader.checkRange("first unverified offset", record.firstUnverifiedOffset(), record.getOffset());
            PayloadReader.checkLeaderEpoch(record.fingerprint().coordinates().leaderEpoch());
            listener.onOtherLastRecord(record);
        } else {
            throw new ProtocolException(
                    "Event " + event.getKindCase() + " is invalid for " + partition + " at " + previous);
        }
    }

    private OriginPosition moveToPosition(FeedPosition next) throws ProtocolException {
        position = CopyCodec.decodePosition(topicId, next);
        return position;
    }
}
