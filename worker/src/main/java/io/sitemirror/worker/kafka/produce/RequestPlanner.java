package io.sitemirror.worker.kafka.produce;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the batches for one leader are sent, and which share a request. A request waits for its slowest replica, so
 * batches with a suspect of the {@link SlowBrokerDetector} get separate requests, which cannot take all connections.
 * While there are several suspects, probe requests with only some of them tell those apart.
 *
 * <p>The batches of one partition keep their order.
 */
final class RequestPlanner<T> {
    /** Netty pools buffers of up to 1 MiB; a larger one would be allocated and zeroed each time. */
    static final int FULL_REQUEST_SIZE = 1_010_000;

    private static final int MAX_PROBE_COUNT = 2;

    private record Batch<T>(T item, int[] replicaIds, int size, long queuedNanos) {}

    private final class Lane {
        private final ArrayDeque<Batch<T>> batches = new ArrayDeque<>();
        private final InFlightLimit limit = new InFlightLimit();
        private final BatchCountLimit batchLimit = new BatchCountLimit();
        private long size;
        private long inFlightSize;

        boolean hasRoom() {
            return limit.getInFlightCount() < limit.getLimit() && getAvailableBatchCount() > 0;
        }

        int getAvailableBatchCount() {
            return batchLimit.getAvailableCount(batches.size());
        }

        void addBatch(Batch<T> batch) {
            batches.add(batch);
            size += batch.size();
        }
    }

    private final Lane regularLane = new Lane();
    private final Lane suspectLane = new Lane();

    /** The requests in flight that are not overdue, oldest first. */
    private final ArrayDeque<Plan> timelyPlans = new ArrayDeque<>();

    private final Scheduler scheduler;
    private final SlowBrokerDetector detector;
    private final Runnable onOverdue;
    private @Nullable Cancellable overdueTimer;
    private int detectorVersion;
    private int connectionCount;
    private int inFlightCount;
    private int probeCount;

    /** The size of the regular lane's overdue requests, which no limit counts. */
    private long overdueSize;

    /** {@code onOverdue} runs when {@link #planRequest} may have a result although no request has ended. */
    RequestPlanner(Scheduler scheduler, SlowBrokerDetector detector, Runnable onOverdue) {
        this.scheduler = scheduler;
        this.detector = detector;
        this.onOverdue = onOverdue;
    }

    boolean isEmpty() {
        return regularLane.batches.isEmpty() && suspectLane.batches.isEmpty();
    }

    Stream<T> streamBatches() {
        return Stream.concat(regularLane.batches.stream(), suspectLane.batches.stream())
                .map(Batch::item);
    }

    void addBatch(T item, int[] replicaIds, int size) {
        reassignLanes();
        assignLane(new Batch<>(item, replicaIds, size, scheduler.getNanoTime()));
    }

    List<T> removeAllBatches() {
        return clearLanes().stream().map(Batch::item).toList();
    }

    /** Returns the next request that may start on one of {@code usableConnectionCount} connections, if any. */
    @Nullable
    Plan planRequest(int usableConnectionCount) {
        if (separatesSuspects() != (usableConnectionCount > InFlightLimit.MIN_COUNT)) {
            detectorVersion = -1;
        }
        connectionCount = usableConnectionCount;
        reassignLanes();
        int idleCount = connectionCount - inFlightCount;
        if (idleCount > 0 && !regularLane.batches.isEmpty() && regularLane.hasRoom() && !isSuspectLaneStarving()) {
            return new Plan(regularLane, null, connectionCount);
        }
        // The regular lane keeps its minimum of connections.
        idleCount -= Math.max(0, InFlightLimit.MIN_COUNT - regularLane.limit.getInFlightCount());
        Batch<T> suspectBatch = suspectLane.batches.peek();
        if (idleCount <= 0 || suspectBatch == null) {
            return null;
        }
        IntSet probedIds = new IntOpenHashSet(suspectBatch.replicaIds());
        if (probeCount < MAX_PROBE_COUNT
                && (idleCount > 1 || suspectLane.limit.getInFlightCount() > 0)
                && detector.isWorthProbing(probedIds, scheduler.getNanoTime())) {
            return new Plan(suspectLane, probedIds, connectionCount);
        }
        return suspectLane.hasRoom() ? new Plan(suspectLane, null, connectionCount - InFlightLimit.MIN_COUNT) : null;
    }

    /** The slow partitions finish last, so a backlog of the others must not take all connections either. */
    private boolean isSuspectLaneStarving() {
        return !suspectLane.batches.isEmpty()
                && suspectLane.hasRoom()
                && suspectLane.limit.getInFlightCount() < InFlightLimit.MIN_COUNT
                && regularLane.limit.getInFlightCount() >= InFlightLimit.MIN_COUNT;
    }

    private boolean separatesSuspects() {
        return connectionCount > InFlightLimit.MIN_COUNT;
    }

    private void assignLane(Batch<T> batch) {
        (separatesSuspects() && detector.hasSuspect(batch.replicaIds()) ? suspectLane : regularLane).addBatch(batch);
    }

    private void reassignLanes() {
        if (detectorVersion != detector.getVersion()) {
            detectorVersion = detector.getVersion();
            clearLanes().forEach(this::assignLane);
        }
    }

    private List<Batch<T>> clearLanes() {
        List<Batch<T>> batches = new ArrayList<>();
        for (Lane lane : List.of(suspectLane, regularLane)) {
            batches.addAll(lane.batches);
            lane.batches.clear();
            lane.size = 0;
        }
        return batches;
    }

    private void scheduleOverdueCheck() {
        Plan oldest = timelyPlans.peek();
        if (overdueTimer == null && oldest != null) {
            overdueTimer = scheduler.schedule(Duration.ofNanos(oldest.getRemainingNanos()), () -> {
                overdueTimer = null;
                while (!timelyPlans.isEmpty() && timelyPlans.element().getRemainingNanos() <= 0) {
                    timelyPlans.remove().markOverdue();
                }
                scheduleOverdueCheck();
                onOverdue.run();
            });
        }
    }

    /** One request, from the selection of its batches until its response. */
    final class Plan {
        private final IntSet brokerIds = new IntOpenHashSet();
        private final long startNanos = scheduler.getNanoTime();
        private final Lane lane;
        private boolean unloaded;

        /** The only suspects that a probe may wait for, or null for another request. */
        private final @Nullable IntSet probedIds;

        private final long maxSize;
        private final long queueingNanos;
        private boolean countsTowardsLimit = true;
        private long size;
        private int batchCount;
        private boolean reachedBatchLimit;

        private Plan(Lane lane, @Nullable IntSet probedIds, int laneConnectionCount) {
            this.lane = lane;
            this.probedIds = probedIds;

            // Requests grow once the limit exceeds the connections.
            maxSize = probedIds != null
                    ? FULL_REQUEST_SIZE
                    : Math.max(
                            FULL_REQUEST_SIZE, (long) FULL_REQUEST_SIZE * lane.limit.getLimit() / laneConnectionCount);
            queueingNanos = startNanos - lane.batches.element().queuedNanos();
            if (probedIds == null) {
                lane.limit.addRequest();
            } else {
                probeCount++;
            }
            inFlightCount++;
            timelyPlans.add(this);
            scheduleOverdueCheck();
        }

        /** Returns the size that only a request with one batch may exceed. */
        long getMaxSize() {
            return maxSize;
        }

        /** Returns how long the first batch has waited for this request. */
        long getQueueingNanos() {
            return queueingNanos;
        }

        long getSize() {
            return size;
        }

        /** Passes the request's batches to {@code tryAdd} until that returns false. It must accept the first. */
        void takeBatches(Predicate<T> tryAdd) {
            int maxBatchCount = probedIds == null ? lane.getAvailableBatchCount() : BatchCountLimit.MIN_COUNT;
            for (Iterator<Batch<T>> batches = lane.batches.iterator(); batches.hasNext(); ) {
                Batch<T> batch = batches.next();
                if (probedIds != null && detector.hasOtherSuspect(batch.replicaIds(), probedIds)) {
                    continue;
                }
                reachedBatchLimit = batchCount == maxBatchCount;
                if (reachedBatchLimit || !tryAdd.test(batch.item())) {
                    break;
                }
                batches.remove();
                lane.size -= batch.size();
                size += batch.size();
                batchCount++;
                for (int replicaId : batch.replicaIds()) {
                    brokerIds.add(replicaId);
                }
            }
            if (probedIds == null) {
                lane.inFlightSize += size;
                lane.batchLimit.addBatches(batchCount);
            }
            unloaded = lane.inFlightSize + overdueSize <= (long) InFlightLimit.MIN_COUNT * FULL_REQUEST_SIZE;
        }

        /** Ends the request. {@code answered} is whether the broker has sent a produce response. */
        void finishRequest(boolean answered) {
            long nowNanos = scheduler.getNanoTime();
            if (timelyPlans.remove(this) && answered) {
                detector.recordTimelyRequest(brokerIds, nowNanos);
            }
            if (probedIds == null) {
                boolean hasBacklog = answered && lane.size > 0 && size + lane.size > FULL_REQUEST_SIZE;
                lane.limit.recordResponse(
                        startNanos, unloaded, nowNanos, hasBacklog ? (double) maxSize / FULL_REQUEST_SIZE : 0);
                lane.batchLimit.recordResponse(startNanos, nowNanos, answered && reachedBatchLimit ? batchCount : 0);
            }
            overdueSize -= countsTowardsLimit ? 0 : size;
            releaseLimit();
            inFlightCount--;
        }

        private long getRemainingNanos() {
            return Math.max(0, startNanos + SlowBrokerDetector.MAX_TIMELY_LATENCY.toNanos() - scheduler.getNanoTime());
        }

        private void markOverdue() {
            detector.recordOverdueRequest(brokerIds, scheduler.getNanoTime());
            if (lane.equals(regularLane) && separatesSuspects()) {
                // The request has turned out to have a suspect, and the regular lane's next batches have none.
                releaseLimit();
                overdueSize += size;
            }
        }

        private void releaseLimit() {
            if (probedIds != null) {
                probeCount--;
            } else if (countsTowardsLimit) {
                countsTowardsLimit = false;
                lane.limit.removeRequest();
                lane.inFlightSize -= size;
                lane.batchLimit.removeBatches(batchCount);
            }
        }
    }
}
