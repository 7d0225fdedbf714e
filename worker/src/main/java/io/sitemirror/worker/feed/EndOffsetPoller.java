package io.sitemirror.worker.feed;

import io.netty.buffer.ByteBuf;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.ReconnectingConnection;
import io.sitemirror.worker.proto.EndOffsetRequest;
import io.sitemirror.worker.proto.EndOffsetResponse;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Asks an origin worker for the end offsets of lagging streams. It has a control connection of its own, because on a
 * congested link the data lane delivers offsets that are minutes old.
 */
final class EndOffsetPoller implements ConnectionHandler {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final long MIN_LAG_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_IDLE_INTERVAL_COUNT = 30;

    /** Keeps a request below 3 MB, even if each stream has its own topic with a name of 249 characters. */
    private static final int MAX_STREAMS_PER_REQUEST = 10_000;

    private final Scheduler scheduler;
    private final Collection<InboundStream> streams;
    private final Function<ConnectionHandler, ReconnectingConnection> connectionFactory;
    private final Cancellable timer;
    private final List<InboundStream> requestedStreams = new ArrayList<>();
    private final Queue<InboundStream> queuedStreams = new ArrayDeque<>();
    private @Nullable ReconnectingConnection connection;
    private long requestNanos;
    private int idleIntervalCount;

    /** {@code streams} is a live view. */
    EndOffsetPoller(
            Scheduler scheduler,
            Collection<InboundStream> streams,
            Function<ConnectionHandler, ReconnectingConnection> connectionFactory) {
        this.scheduler = scheduler;
        this.streams = streams;
        this.connectionFactory = connectionFactory;
        timer = scheduler.scheduleRepeatedly(INTERVAL, this::pollLaggingStreams);
    }

    void close() {
        timer.cancel();
        closeConnection();
    }

    @Override
    public void onOpen() {
        pollLaggingStreams();
    }

    @Override
    public void onMessage(ByteBuf message) throws IOException {
        List<Long> endOffsets = EndOffsetResponse.parseFrom(message.nioBuffer()).getEndOffsetsList();
        if (endOffsets.size() != requestedStreams.size()) {
            throw new ProtocolException(
                    "Received " + endOffsets.size() + " end offsets, expected " + requestedStreams.size());
        }
        for (int index = 0; index < endOffsets.size(); index++) {
            if (endOffsets.get(index) >= 0 && streams.contains(requestedStreams.get(index))) {
                requestedStreams.get(index).reportEndOffset(endOffsets.get(index), requestNanos);
            }
        }
        requestedStreams.clear();
        sendNextRequest();
    }

    @Override
    public void onClose(Throwable cause) {
        queuedStreams.clear();
        requestedStreams.clear();
    }

    private void pollLaggingStreams() {
        long nowNanos = scheduler.getNanoTime();
        Map<Uuid, List<InboundStream>> streamsByTopic = streams.stream()
                .filter(InboundStream::isServedByOrigin)
                .filter(stream -> !stream.hasCaughtUp() || nowNanos - stream.getCaughtUpNanos() > MIN_LAG_NANOS)
                .collect(Collectors.groupingBy(InboundStream::getTopicId, LinkedHashMap::new, Collectors.toList()));
        idleIntervalCount = streamsByTopic.isEmpty() ? idleIntervalCount + 1 : 0;
        if (idleIntervalCount > MAX_IDLE_INTERVAL_COUNT) {
            closeConnection();
        }
        if (streamsByTopic.isEmpty() || !requestedStreams.isEmpty()) {
            return;
        }
        if (connection == null) {
            connection = connectionFactory.apply(this);
        } else if (connection.isOpen()) {
            streamsByTopic.values().forEach(queuedStreams::addAll);
            sendNextRequest();
        }
    }

    private void sendNextRequest() {
        if (connection == null || queuedStreams.isEmpty()) {
            return;
        }
        requestNanos = scheduler.getNanoTime();
        EndOffsetRequest.Builder request = EndOffsetRequest.newBuilder();
        Uuid topicId = null;
        while (!queuedStreams.isEmpty() && requestedStreams.size() < MAX_STREAMS_PER_REQUEST) {
            InboundStream stream = queuedStreams.remove();
            if (!stream.getTopicId().equals(topicId)) {
                topicId = stream.getTopicId();
                request.addTopicsBuilder()
                        .setName(stream.getPartition().topic())
                        .setTopicId(TopicIds.toProto(topicId));
            }
            request.getTopicsBuilder(request.getTopicsCount() - 1)
                    .addPartitions(stream.getPartition().partition());
            requestedStreams.add(stream);
        }
        connection.send(request.build());
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        queuedStreams.clear();
        requestedStreams.clear();
    }
}
