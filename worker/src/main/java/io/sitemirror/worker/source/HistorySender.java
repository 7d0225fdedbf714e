package io.sitemirror.worker.source;

import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.proto.FeedRequest;
import io.sitemirror.worker.runtime.Cancellable;
import java.net.ProtocolException;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** Tells one subscription's target the history of its partition: before the first block, and at each change. */
final class HistorySender {
    private final SourceContext context;
    private final TopicIdPartition partition;
    private final Consumer<FeedEvent.Builder> eventSink;

    /** Null if the target accepts no history events. */
    private final @Nullable List<HistoryEntry> targetEntries;

    private Cancellable watch = () -> {};
    private int maxLeaderEpoch = LogReader.UNKNOWN_EPOCH;
    private boolean awaitsFirstResult;

    HistorySender(
            SourceContext context,
            TopicIdPartition partition,
            FeedRequest.Subscribe subscribe,
            Consumer<FeedEvent.Builder> eventSink)
            throws ProtocolException {
        this.context = context;
        this.partition = partition;
        this.eventSink = eventSink;
        targetEntries = subscribe.hasHistory() ? HistoryCodec.decodePeerEntries(subscribe.getHistory()) : null;
    }

    /** Runs {@code onReady} once the history has been sent, or is known to be unavailable. */
    void startSending(Runnable onReady) {
        List<HistoryEntry> knownEntries = targetEntries;
        if (knownEntries == null) {
            onReady.run();
            return;
        }
        awaitsFirstResult = true;
        watch = context.histories().watchHistory(partition, knownEntries, context.scheduler(), history -> {
            sendHistory(history, knownEntries);
            if (awaitsFirstResult) {
                awaitsFirstResult = false;
                onReady.run();
            }
        });
    }

    void stopSending() {
        watch.cancel();
        watch = () -> {};
    }

    /** Requests an ID for the epoch of a fetched batch, unless it is known to have one. */
    void requireEpoch(int leaderEpoch) {
        if (leaderEpoch > maxLeaderEpoch && targetEntries != null) {
            maxLeaderEpoch = leaderEpoch;
            context.histories().requireEpoch(partition, leaderEpoch);
        }
    }

    private void sendHistory(OriginHistory history, List<HistoryEntry> knownEntries) {
        HistoryEntry head = history.getHead();
        if (head != null && head.topicId().equals(partition.topicId())) {
            maxLeaderEpoch = Math.max(maxLeaderEpoch, head.leaderEpoch());
            List<HistoryEntry> entries = history.listEntries();
            // Later events are complete, because the target may have evicted entries since it subscribed.
            if (awaitsFirstResult) {
                entries.removeAll(knownEntries);
            }
            eventSink.accept(FeedEvent.newBuilder().setHistory(HistoryCodec.encodeEntries(entries, head.id())));
        }
    }
}
