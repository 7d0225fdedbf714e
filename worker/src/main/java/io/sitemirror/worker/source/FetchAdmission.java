package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides which streams of one connection may fetch, so that the fetched but unsent bytes stay bounded.
 *
 * <p>New and lagging streams wait for one fetch at a time, by priority, while the buffered and reserved bytes are below
 * the target and the {@link BacklogThrottle} allows it. A stream at the end of its log keeps fetching without admission, however
 * much the backlogs have buffered. Only if a burst on such streams fills the buffer do all of them have to wait.
 */
final class FetchAdmission {
    static final long MAX_BUFFERED_BYTES = 16 << 20;

    /** What the streams at the end of their logs may buffer although the backlogs have reached the limit. */
    private static final long MAX_LIVE_BYTES = 4 << 20;

    private static final long MIN_TARGET_BYTES = 4 << 20;
    private static final long MAX_TARGET_BYTES = 10 << 20;

    /** The target is what was sent in about this many {@link #RESERVATION_TIMEOUT}s, so that it outlasts a slow fetch. */
    private static final int TARGET_PERIOD_COUNT = 6;

    private static final long MIN_RESERVATION_BYTES = 4 << 10;
    private static final int SMOOTHING_SAMPLE_COUNT = 16;

    /** A stream whose leader is unavailable keeps fetching after this time, but no longer delays others. */
    private static final Duration RESERVATION_TIMEOUT = Duration.ofMillis(50);

    private final FairQueue<OutboundStream> waitingStreams = new FairQueue<>();
    private final Set<OutboundStream> fetchingStreams = new LinkedHashSet<>();
    private final Set<OutboundStream> waitingLiveStreams = new LinkedHashSet<>();
    private final Set<OutboundStream> backlogFetches = new LinkedHashSet<>();
    private final BacklogThrottle throttle;
    private final Scheduler scheduler;
    private Set<OutboundStream> newReservations = new LinkedHashSet<>();
    private Set<OutboundStream> oldReservations = new LinkedHashSet<>();
    private long bufferedBytes;

    /** The part of {@link #bufferedBytes} that was fetched without admission. */
    private long liveBytes;

    private long averageFetchBytes = 256 << 10;
    private long recentlySentBytes;
    private boolean admissionScheduled;
    private boolean expiryScheduled;

    FetchAdmission(Scheduler scheduler) {
        this.scheduler = scheduler;
        throttle = new BacklogThrottle(scheduler.getNanoTime());
    }

    BacklogThrottle getThrottle() {
        return throttle;
    }

    void updateThrottle(boolean positionsBehind) {
        throttle.updateLimit(positionsBehind, scheduler.getNanoTime());
        scheduleAdmission();
    }

    /** Returns whether the throttle keeps a lagging stream from fetching. */
    boolean isThrottled() {
        return !waitingStreams.isEmpty() && !throttle.allowsFetch(getReservedBytes());
    }

    /** Queues a paused stream; it is resumed when admitted. */
    void requestFetch(OutboundStream stream) {
        if (stream.isLagging()) {
            waitingStreams.add(stream.admissionEntry, stream.getPriority(), stream.getBacklogBytes());
        } else {
            waitingLiveStreams.add(stream);
        }
        scheduleAdmission();
    }

    /** Reorders a waiting stream whose estimated backlog has changed. */
    void updateBacklog(OutboundStream stream) {
        waitingStreams.updateBacklog(stream.admissionEntry, stream.getBacklogBytes());
    }

    /** Removes a stream that was paused or closed. */
    void removeStream(OutboundStream stream) {
        waitingStreams.remove(stream.admissionEntry);
        waitingLiveStreams.remove(stream);
        backlogFetches.remove(stream);
        fetchingStreams.remove(stream);
        endReservation(stream);
        scheduleAdmission();
    }

    /** Accounts for a chunk of {@code size} bytes that {@code stream} has buffered. */
    void onFetched(OutboundStream stream, long size) {
        if (backlogFetches.remove(stream)) {
            throttle.recordBacklogFetch(size);
        } else {
            stream.liveBytes += size;
            liveBytes += size;
        }
        if (endReservation(stream)) {
            averageFetchBytes += (size - averageFetchBytes) / SMOOTHING_SAMPLE_COUNT;
            scheduleAdmission();
        }
        bufferedBytes += size;
        if (bufferedBytes >= MAX_BUFFERED_BYTES) {
            List.copyOf(liveBytes < MAX_LIVE_BYTES ? backlogFetches : fetchingStreams)
                    .forEach(OutboundStream::pauseAfterOverflow);
        }
    }

    void releaseBuffer(OutboundStream stream, long size) {
        long liveSize = Math.min(size, stream.liveBytes);
        stream.liveBytes -= liveSize;
        liveBytes -= liveSize;
        bufferedBytes -= size;
        recentlySentBytes = Math.min(recentlySentBytes + size, MAX_TARGET_BYTES);
        scheduleAdmission();
    }

    private boolean endReservation(OutboundStream stream) {
        return newReservations.remove(stream) || oldReservations.remove(stream);
    }

    private boolean canResumeLiveStreams() {
        return !waitingLiveStreams.isEmpty() && (liveBytes < MAX_LIVE_BYTES / 2 || bufferedBytes < getTargetBytes());
    }

    private boolean canAdmitBacklog() {
        return !waitingStreams.isEmpty()
                && bufferedBytes + getReservedBytes() < getTargetBytes()
                && throttle.allowsFetch(getReservedBytes());
    }

    private long getTargetBytes() {
        return Math.max(recentlySentBytes, MIN_TARGET_BYTES);
    }

    private long getReservedBytes() {
        return ((long) newReservations.size() + oldReservations.size())
                * Math.max(averageFetchBytes, MIN_RESERVATION_BYTES);
    }

    /** Admits in a later task, so that priorities apply among all streams that the current one queues. */
    private void scheduleAdmission() {
        if (!admissionScheduled && (canResumeLiveStreams() || canAdmitBacklog())) {
            admissionScheduled = true;
            scheduler.execute(this::admitStreams);
        }
    }

    private void admitStreams() {
        admissionScheduled = false;
        if (canResumeLiveStreams()) {
            List<OutboundStream> streams = List.copyOf(waitingLiveStreams);
            waitingLiveStreams.clear();
            fetchingStreams.addAll(streams);
            streams.forEach(OutboundStream::resumeFetching);
        }
        while (canAdmitBacklog()) {
            OutboundStream stream = waitingStreams.takeNext();
            backlogFetches.add(stream);
            long backlogBytes = stream.getBacklogBytes();
            waitingStreams.chargeTurn(
                    backlogBytes == 0 ? averageFetchBytes : Math.min(backlogBytes, LogChunk.FULL_SIZE));
            fetchingStreams.add(stream);
            newReservations.add(stream);
            stream.resumeFetching();
        }
        if (!expiryScheduled && !(waitingStreams.isEmpty() && newReservations.isEmpty() && oldReservations.isEmpty())) {
            expiryScheduled = true;
            scheduler.schedule(RESERVATION_TIMEOUT, this::expireReservations);
        }
    }

    private void expireReservations() {
        expiryScheduled = false;
        recentlySentBytes -= recentlySentBytes / TARGET_PERIOD_COUNT;
        oldReservations = newReservations;
        newReservations = new LinkedHashSet<>();
        admitStreams();
    }
}
