package io.sitemirror.worker.source;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which streams of one connection may fetch, so that the fetched but unsent bytes stay bounded.
 *
 * <p>New and lagging streams wait for one fetch at a time, by priority, while the buffered and reserved bytes are below
 * the target and the {@link BacklogThrottle} allows it. A stream at the end of its log keeps fetching without admission, however
 * much the backlogs have buffered. Only if a burst on such streams fills the buffer do all of them have to wait.
 *
 * <p>A lagging stream whose turn comes while one of its {@link ReplicaCredit} accounts is saturated waits at that account, and
 * precedes the others once it has room.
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

    /** The accounts at which streams may be waiting. */
    private final Set<ReplicaCredit.Account> blockingAccounts = new LinkedHashSet<>();

    private final BacklogThrottle throttle;
    private final Scheduler scheduler;
    private Set<OutboundStream> newReservations = new LinkedHashSet<>();
    private Set<OutboundStream> oldReservations = new LinkedHashSet<>();
    private long bufferedBytes;

    /** The part of {@link #bufferedBytes} that was fetched without admission. */
    private long liveBytes;

    private long averageFetchBytes = 256 << 10;
    private long recentlySentBytes;

    /** Their ratio converts stored bytes to credit. */
    private double recentCredit = 1;

    private double recentStoredBytes = 1;
    private int turnCount;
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

    /** Returns what a sender without fetched records is waiting for. */
    SenderActivity.State getFetchState() {
        if (findNextQueue() != null && !throttle.allowsFetch(getReservedBytes())) {
            return SenderActivity.State.YIELDING_TO_POSITIONS;
        }
        return backlogFetches.isEmpty() && !blockingAccounts.isEmpty()
                ? SenderActivity.State.WAITING_FOR_CREDIT
                : SenderActivity.State.WAITING_FOR_FETCH;
    }

    /** Returns whether a lagging stream waits for its turn or for an account. */
    boolean hasWaitingStreams() {
        return !waitingStreams.isEmpty() || !blockingAccounts.isEmpty();
    }

    /** Returns the credit that {@code storedBytes} of fetched batches are expected to consume. */
    long estimateCredit(long storedBytes) {
        return (long) (storedBytes * recentCredit / recentStoredBytes);
    }

    /** Accounts for a block of {@code credit} that has left {@code storedBytes} of a buffer. */
    void recordBlock(long storedBytes, int credit) {
        double decay = (double) MAX_BUFFERED_BYTES / (MAX_BUFFERED_BYTES + credit);
        recentCredit = recentCredit * decay + credit;
        recentStoredBytes = recentStoredBytes * decay + storedBytes;
    }

    /** Queues a paused stream; it is resumed when admitted. */
    void requestFetch(OutboundStream stream) {
        if (stream.isLagging()) {
            enqueueStream(stream, waitingStreams);
        } else {
            waitingLiveStreams.add(stream);
        }
        scheduleAdmission();
    }

    /** Reorders a waiting stream whose estimated backlog has changed. */
    void updateBacklog(OutboundStream stream) {
        getQueue(stream).updateBacklog(stream.admissionEntry, stream.getBacklogBytes());
    }

    /** Removes a stream that was paused or closed. */
    void removeStream(OutboundStream stream) {
        getQueue(stream).remove(stream.admissionEntry);
        leaveAccount(stream);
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

    private FairQueue<OutboundStream> getQueue(OutboundStream stream) {
        return stream.blockingAccount == null ? waitingStreams : stream.blockingAccount.waitingStreams;
    }

    private static void enqueueStream(OutboundStream stream, FairQueue<OutboundStream> queue) {
        queue.add(stream.admissionEntry, stream.getPriority(), stream.getBacklogBytes());
    }

    private void leaveAccount(OutboundStream stream) {
        ReplicaCredit.Account account = stream.blockingAccount;
        stream.blockingAccount = null;
        // The account's next turn follows those of the others.
        if (account != null && blockingAccounts.remove(account) && !account.waitingStreams.isEmpty()) {
            blockingAccounts.add(account);
        }
    }

    /** Returns the queue whose turn it is, or null if no lagging stream may fetch. */
    private @Nullable FairQueue<OutboundStream> findNextQueue() {
        for (ReplicaCredit.Account account : blockingAccounts) {
            if (!account.isSaturated()
                    && (waitingStreams.isEmpty()
                            || turnCount == 0
                            || account.waitingStreams.getTopPriority() >= waitingStreams.getTopPriority())) {
                return account.waitingStreams;
            }
        }
        return waitingStreams.isEmpty() ? null : waitingStreams;
    }

    private boolean endReservation(OutboundStream stream) {
        return newReservations.remove(stream) || oldReservations.remove(stream);
    }

    private boolean canResumeLiveStreams() {
        return !waitingLiveStreams.isEmpty() && (liveBytes < MAX_LIVE_BYTES / 2 || bufferedBytes < getTargetBytes());
    }

    private boolean canAdmitBacklog() {
        return bufferedBytes + getReservedBytes() < getTargetBytes()
                && throttle.allowsFetch(getReservedBytes())
                && findNextQueue() != null;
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
            FairQueue<OutboundStream> queue = requireNonNull(findNextQueue());
            OutboundStream stream = queue.takeNext();
            leaveAccount(stream);
            ReplicaCredit.Account account = stream.findSaturatedAccount();
            if (account != null) {
                stream.blockingAccount = account;
                blockingAccounts.add(account);
                enqueueStream(stream, account.waitingStreams);
                continue;
            }
            turnCount = (turnCount + 1) % FairQueue.AGING_PERIOD;
            backlogFetches.add(stream);
            long backlogBytes = stream.getBacklogBytes();
            long expectedBytes = backlogBytes == 0 ? averageFetchBytes : Math.min(backlogBytes, LogChunk.FULL_SIZE);
            queue.chargeTurn(expectedBytes);
            fetchingStreams.add(stream);
            newReservations.add(stream);
            stream.setExpectedFetchBytes(expectedBytes);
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
        oldReservations.forEach(stream -> stream.setExpectedFetchBytes(0));
        oldReservations = newReservations;
        newReservations = new LinkedHashSet<>();
        admitStreams();
    }
}
