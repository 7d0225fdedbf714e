package io.sitemirror.worker.source;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * While hundreds of a connection's streams have a backlog, lets those of the same priority that have caught up collect
 * records for a few seconds. A one-record batch costs workers and brokers several times the CPU of a record in a backlog;
 * see {@code journal/backlog-order.md}.
 */
final class LiveStreamDeferral {
    private static final int MIN_LAGGING_STREAM_COUNT = 100;
    private static final Duration MAX_DELAY = Duration.ofSeconds(5);

    /** The streams of one priority. */
    final class Level {
        private final Set<OutboundStream> laggingStreams = new LinkedHashSet<>();
        private final Set<OutboundStream> deferredStreams = new LinkedHashSet<>();
        private Cancellable timer = () -> {};

        /** Only a stream that waits for admission counts, so that blocked or leaderless partitions defer no other. */
        void setLagging(OutboundStream stream, boolean lagging) {
            if (lagging) {
                laggingStreams.add(stream);
            } else if (!laggingStreams.isEmpty() && laggingStreams.remove(stream) && !isDeferring()) {
                resumeStreams();
            }
        }

        boolean isDeferring() {
            return laggingStreams.size() >= MIN_LAGGING_STREAM_COUNT;
        }

        void deferStream(OutboundStream stream) {
            if (deferredStreams.isEmpty()) {
                timer = scheduler.schedule(MAX_DELAY, this::resumeStreams);
            }
            deferredStreams.add(stream);
        }

        private void resumeStreams() {
            timer.cancel();
            List<OutboundStream> streams = List.copyOf(deferredStreams);
            deferredStreams.clear();
            streams.forEach(OutboundStream::endDeferral);
        }
    }

    private final Map<Integer, Level> levels = new HashMap<>();
    private final Scheduler scheduler;

    LiveStreamDeferral(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    Level getLevel(int priority) {
        return levels.computeIfAbsent(priority, unused -> new Level());
    }
}
