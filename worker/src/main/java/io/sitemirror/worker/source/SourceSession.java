package io.sitemirror.worker.source;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.RecordHold;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.link.Connection;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicIdPartition;

/** The subscriptions of one connection, and the heartbeats that tell the target how current they are. */
final class SourceSession {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    /** A stream that was caught up this recently is current. It exceeds two long polls of the log reader. */
    private static final Duration MAX_CURRENT_AGE = Duration.ofMillis(600);

    static final int MAX_STREAMS = 150_000;
    private static final int MAX_TOPIC_NAME_LENGTH = 249;

    private final Map<Long, OutboundStream> streams = new LinkedHashMap<>();
    private final SourceContext context;
    private final String targetSite;
    private final FetchAdmission admission;
    private final FrameSender sender;
    private final ReplicaCredit replicaCredit;
    private final Cancellable heartbeatTimer;
    private final Cancellable floorTimer;
    private long lastStreamId;
    private boolean targetPositionsBehind;

    /** The target's clock minus the local one. Network delay makes it too low, which can only overstate lag. */
    private long clockOffsetNanos;

    SourceSession(SourceContext context, Connection connection) {
        this.context = context;
        targetSite = connection.getPeerSite();
        admission = new FetchAdmission(context.scheduler());
        sender = new FrameSender(context, connection, this::createHeartbeat, admission::getFetchState);
        replicaCredit = new ReplicaCredit(sender::getWindowBytes, sender::getAvailableCredit);
        heartbeatTimer = context.scheduler().scheduleRepeatedly(HEARTBEAT_INTERVAL, () -> {
            updateThrottle();
            sender.requestHeartbeat();
        });
        floorTimer = context.scheduler().scheduleRepeatedly(BacklogThrottle.FLOOR_INTERVAL, this::updateThrottleFloor);
    }

    void handleRequest(FeedRequest request) throws ProtocolException {
        clockOffsetNanos = TimeUnit.MICROSECONDS.toNanos(request.getClockMicros())
                - context.scheduler().getNanoTime();
        sender.updateWindow(request.getWindowBytes(), request.getReleasedBytes());
        sender.setAcceptsColumns(request.getAcceptsColumns());
        targetPositionsBehind = request.getPositionsBehind();
        for (long streamId : request.getCancelledStreamIdsList()) {
            OutboundStream stream = streams.remove(streamId);
            if (stream != null) {
                stream.close();
            }
        }
        for (FeedRequest.StreamCredit credit : request.getStreamCreditsList()) {
            OutboundStream stream = streams.get(credit.getStreamId());
            if (stream != null) {
                stream.releaseCredit(credit.getReleasedBytes());
            }
        }
        for (long streamId : request.getBlockedStreamIdsList()) {
            OutboundStream stream = streams.get(streamId);
            if (stream != null) {
                stream.markBlocked();
            }
        }
        // This also admits the streams for which the released credit has made room.
        updateThrottle();
        Map<String, Integer> priorities = new HashMap<>();
        for (FeedRequest.Subscribe subscribe : request.getSubscriptionsList()) {
            validateSubscription(subscribe);
            lastStreamId = subscribe.getStreamId();
            OutboundStream stream =
                    new OutboundStream(context, targetSite, subscribe, admission, sender, replicaCredit);
            streams.put(lastStreamId, stream);
            refreshStream(stream, priorities);
        }
    }

    /** Applies the current catalog and configuration. */
    void refreshTopics() {
        Map<String, Integer> priorities = new HashMap<>();
        streams.values().forEach(stream -> refreshStream(stream, priorities));
    }

    Map<TopicIdPartition, Long> getDeliveredOffsets() {
        Map<TopicIdPartition, Long> offsets = new HashMap<>();
        streams.values().forEach(stream -> offsets.put(stream.getPartition(), stream.getDeliveredOffset()));
        return offsets;
    }

    void onWritable() {
        sender.scheduleSend();
    }

    void close() {
        heartbeatTimer.cancel();
        floorTimer.cancel();
        streams.values().forEach(OutboundStream::close);
        sender.close();
    }

    private void updateThrottle() {
        admission.updateThrottle(
                targetPositionsBehind || context.positionsBehind().getAsBoolean());
    }

    private void updateThrottleFloor() {
        admission.getThrottle().updateFloor(context.scheduler().getNanoTime());
        streams.values().forEach(OutboundStream::measureWrites);
    }

    private void refreshStream(OutboundStream stream, Map<String, Integer> priorityCache) {
        if (stream.isCopy()) {
            refreshCopyStream(stream, priorityCache);
            return;
        }
        stream.setPriority(getPriority(stream.getTopic(), priorityCache));
        TopicCatalog catalog = context.catalog().get();
        OriginTopic topic = catalog.exportedTopics().get(stream.getTopic());
        boolean served = context.config().get().hasFlow(context.site(), targetSite, stream.getTopic())
                && (topic == null || admitsRecords(stream, topic));
        stream.applyCatalog(served ? catalog : TopicCatalog.NOT_LOADED);
    }

    /** A copy is served only along a flow from its origin, and never to that origin. */
    private void refreshCopyStream(OutboundStream stream, Map<String, Integer> priorityCache) {
        CopyRequest.Inquiry inquiry = stream.getInquiry();
        if (inquiry != null && !inquiry.peer().equals(context.site())) {
            forwardInquiry(stream, inquiry);
            return;
        }
        // An inquiry comes from the origin, and its answer has no record.
        String receiver = inquiry == null ? targetSite : inquiry.target();
        TopicCatalog catalog = context.catalog().get();
        RemoteTopic copy = catalog.remoteTopics().get(stream.getTopic());
        if (copy != null
                && copy.origin().site().equals(targetSite) == (inquiry != null)
                && TopicNames.isServedTo(context.config().get(), receiver, copy.origin())) {
            stream.setPriority(getPriority(copy.origin().name(), priorityCache));
            if (inquiry == null && !admitsRecords(stream, copy.origin())) {
                stream.onCopyEnd(true);
            } else {
                stream.applyCopy(copy);
            }
        } else if (catalog.loaded()) {
            stream.onCopyEnd(false);
        }
    }

    private boolean admitsRecords(OutboundStream stream, OriginTopic topic) {
        return stream.getAppliedSettings()
                .admitsRecords(topic, context.config().get().replication().isAclExempt(topic.name()));
    }

    private void forwardInquiry(OutboundStream stream, CopyRequest.Inquiry inquiry) {
        String prefix = OriginPartition.getRemoteTopicName(context.site(), "");
        if (inquiry.target().equals(targetSite)
                && stream.getTopic().startsWith(prefix)
                && context.config().get().sites().containsKey(inquiry.peer())) {
            stream.forwardInquiry(stream.getTopic().substring(prefix.length()));
        } else {
            stream.onCopyEnd(false);
        }
    }

    private int getPriority(String originTopic, Map<String, Integer> priorityCache) {
        return priorityCache.computeIfAbsent(
                originTopic,
                topic -> context.config().get().topics().getRule(topic).priority());
    }

    private void validateSubscription(FeedRequest.Subscribe subscribe) throws ProtocolException {
        if (streams.size() == MAX_STREAMS) {
            throw new ProtocolException("A connection may have at most " + MAX_STREAMS + " subscriptions");
        }
        boolean validStart = subscribe.hasPosition()
                ? subscribe.getPosition().getOffset() >= 0
                        && subscribe.getPosition().getLeaderEpoch() >= LogReader.UNKNOWN_EPOCH
                : !subscribe.hasCopy()
                        && subscribe.hasTimestampMs()
                        && subscribe.getTimestampMs() >= LogReader.EARLIEST_TIMESTAMP;
        long lastOffset = subscribe.getLastRecord().getOffset();
        if (!validStart
                || (subscribe.hasLastRecord()
                        && (lastOffset < 0
                                || lastOffset >= subscribe.getPosition().getOffset()))
                || subscribe.getStreamId() <= lastStreamId
                || subscribe.getPartition() < 0
                || subscribe.getTopic().length() > MAX_TOPIC_NAME_LENGTH) {
            throw new ProtocolException(
                    "Subscription " + subscribe.getStreamId() + " has an invalid stream ID, topic, partition or start");
        }
    }

    private FeedEvent createHeartbeat() {
        FeedEvent.Heartbeat.Builder heartbeat = FeedEvent.Heartbeat.newBuilder();
        long nowNanos = context.scheduler().getNanoTime();
        long minCurrentNanos = nowNanos - MAX_CURRENT_AGE.toNanos();
        long oldestCurrentNanos = nowNanos;
        int unreadableCount = 0;
        int openTransactionCount = 0;
        long heldSinceNanos = Long.MAX_VALUE;
        boolean servesCopy = false;
        for (OutboundStream stream : streams.values()) {
            StreamHealth health = stream.getHealth();
            long caughtUpNanos = stream.getCaughtUpNanos();
            boolean current = caughtUpNanos >= minCurrentNanos;
            if (health.updateCurrent(current)) {
                heartbeat.addToggledStreamIds(stream.getId());
            }
            boolean advanced = health.updateCaughtUpTime(caughtUpNanos);
            if (current) {
                oldestCurrentNanos = Math.min(oldestCurrentNanos, caughtUpNanos);
            } else if (advanced) {
                heartbeat.putCaughtUpMicrosByStreamId(stream.getId(), toTargetMicros(caughtUpNanos));
            }
            if (stream.takeStallReport(nowNanos)) {
                heartbeat.addStalledStreamIds(stream.getId());
            }
            unreadableCount += health.isUnreadable() ? 1 : 0;
            openTransactionCount += health.checkOpenTransaction(caughtUpNanos) ? 1 : 0;
            heldSinceNanos = stream.isCopy() ? heldSinceNanos : Math.min(heldSinceNanos, health.getHeldSinceNanos());
            servesCopy |= stream.isCopy();
        }
        if (heldSinceNanos != Long.MAX_VALUE) {
            heartbeat.putHolds(context.site(), encodeHold(new RecordHold(heldSinceNanos, nowNanos)));
        }
        if (servesCopy) {
            context.copies().getHolds().forEach((origin, hold) -> heartbeat.putHolds(origin, encodeHold(hold)));
        }
        heartbeat
                .setCaughtUpMicros(toTargetMicros(oldestCurrentNanos))
                .setServesCopies(true)
                .setUnreadableStreamCount(unreadableCount)
                .setOpenTransactionStreamCount(openTransactionCount);
        return FeedEvent.newBuilder().setHeartbeat(heartbeat).build();
    }

    private FeedEvent.Hold encodeHold(RecordHold hold) {
        return FeedEvent.Hold.newBuilder()
                .setSinceMicros(toTargetMicros(hold.sinceNanos()))
                .setUntilMicros(toTargetMicros(hold.untilNanos()))
                .build();
    }

    private long toTargetMicros(long nanos) {
        return TimeUnit.NANOSECONDS.toMicros(nanos + clockOffsetNanos);
    }
}
