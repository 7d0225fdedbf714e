package io.sitemirror.worker.checkpoint;

import io.sitemirror.worker.checkpoint.TranslationPlanner.Write;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * One transaction of a shard.
 *
 * <ol>
 *   <li>Commit the planned offsets.
 *   <li>Wait until the tail has read them, and thus every local commit that they would replace.
 *   <li>Abort if such a commit or a new member intervened. Later commits prevail by record offset.
 *   <li>Store the changed state, which already reflects the new offsets, and commit.
 *   <li>Wait until the tail has read the marker.
 * </ol>
 */
final class TranslationTransaction {
    /** The broker appends a request's offsets as one batch, which is limited to 1 MiB by default. */
    private static final int MAX_REQUEST_SIZE = 256 << 10;

    private static final int RECORD_OVERHEAD = 80;

    /** Requests that a slow broker has not taken by then move to the next transaction, so that this one does not time out. */
    private static final long SEND_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    /** Each concurrent request needs a connection, so they are spread over this many round trips. */
    private static final int ROUND_TRIP_COUNT = 3;

    private static final int MAX_PENDING_REQUESTS = 32;

    private final List<Write> acceptedWrites = new ArrayList<>();
    private final Queue<List<Write>> unsentRequests = new ArrayDeque<>();
    private final List<Write> writes;
    private final ShardSession session;
    private final Scheduler clock;
    private final long sendDeadlineNanos;
    private final ShardState state;
    private final OffsetsTail tail;
    private final TranslationPlanner planner;
    private final Supplier<StoredShardProgress> progress;
    private int pendingRequestCount = 1;
    private int readWriteCount;
    private int maxPendingRequestCount;
    private boolean shortened;
    private boolean decided;
    private boolean committed;
    private boolean ended;
    private boolean markerRead;

    TranslationTransaction(
            List<Write> writes,
            ShardSession session,
            Scheduler clock,
            ShardState state,
            OffsetsTail tail,
            TranslationPlanner planner,
            Supplier<StoredShardProgress> progress) {
        this.writes = writes;
        this.session = session;
        this.clock = clock;
        sendDeadlineNanos = clock.getNanoTime() + SEND_TIMEOUT_NANOS;
        this.state = state;
        this.tail = tail;
        this.planner = planner;
        this.progress = progress;
    }

    void begin() {
        session.beginTransaction(() -> {
            writes.stream()
                    .collect(Collectors.groupingBy(
                            write -> write.position().group.name, LinkedHashMap::new, Collectors.toList()))
                    .forEach(this::queueRequests);
            maxPendingRequestCount = Math.min(1 + unsentRequests.size() / ROUND_TRIP_COUNT, MAX_PENDING_REQUESTS);
            continueRequests();
        });
    }

    /** Continues with step 3 once all responses have arrived and the tail has read all accepted offsets. */
    void decideIfReady() {
        if (decided || markerRead || pendingRequestCount > 0) {
            return;
        }
        for (; readWriteCount < acceptedWrites.size(); readWriteCount++) {
            if (!tail.hasOpenTranslation(acceptedWrites.get(readWriteCount).position())) {
                return;
            }
        }
        decided = true;
        committed = acceptedWrites.stream().allMatch(planner::isStillValid);
        Runnable exportGenerations = committed ? state.takeGenerationExportTask() : () -> {};
        Runnable endTransaction = () -> session.endTransaction(committed, () -> {
            ended = true;
            exportGenerations.run();
        });
        if (committed) {
            tail.applyOpenTranslations();
            acceptedWrites.forEach(write -> state.setUnclamped(write.position(), write.getUnclamped()));
            session.storeRecords(
                    StateCodec.drainChanges(state, progress.get()),
                    StateCodec.drainClampedChanges(state),
                    endTransaction);
        } else {
            acceptedWrites.forEach(write -> state.requestEvaluation(write.position()));
            endTransaction.run();
        }
    }

    void onMarkerRead() {
        markerRead = true;
        if (!decided) {
            session.fail(
                    new KafkaException("A delayed EndTxn request of an earlier transaction ended the current one"));
        }
    }

    boolean isFinished() {
        return ended && markerRead;
    }

    boolean isCommitted() {
        return committed;
    }

    /** Returns whether some planned offsets were left to the next transaction. */
    boolean isShortened() {
        return shortened;
    }

    List<Write> getWrites() {
        return writes;
    }

    List<Write> getAcceptedWrites() {
        return acceptedWrites;
    }

    /**
     * Sends one request at a time until the broker has appended one. Until then it verifies each with the transaction
     * coordinator, and fails a pending verification when another of the same transactional ID arrives.
     */
    private void continueRequests() {
        pendingRequestCount--;
        if (!unsentRequests.isEmpty() && !acceptedWrites.isEmpty() && clock.getNanoTime() > sendDeadlineNanos) {
            shortened = true;
            unsentRequests.forEach(request -> request.forEach(write -> state.requestEvaluation(write.position())));
            unsentRequests.clear();
        }
        while (!unsentRequests.isEmpty()
                && pendingRequestCount < (acceptedWrites.isEmpty() ? 1 : maxPendingRequestCount)) {
            sendRequest(unsentRequests.remove());
        }
        decideIfReady();
    }

    private void queueRequests(String group, List<Write> groupWrites) {
        int startIndex = 0;
        int size = 0;
        for (int index = 0; index < groupWrites.size(); index++) {
            Write write = groupWrites.get(index);
            size += RECORD_OVERHEAD
                    + group.length()
                    + write.position().partition.topic().length()
                    + write.checkpoint().metadata().length();
            if (size >= MAX_REQUEST_SIZE || index == groupWrites.size() - 1) {
                unsentRequests.add(groupWrites.subList(startIndex, index + 1));
                startIndex = index + 1;
                size = 0;
            }
        }
    }

    private void sendRequest(List<Write> requestWrites) {
        String group = requestWrites.get(0).position().group.name;
        Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
        requestWrites.forEach(write -> offsets.put(
                write.position().partition,
                new OffsetAndMetadata(write.local().offset(), write.checkpoint().metadata())));
        pendingRequestCount++;
        session.commitOffsets(group, offsets, rejections -> {
            for (Write write : requestWrites) {
                KafkaException rejection = rejections.get(write.position().partition);
                if (rejection == null) {
                    acceptedWrites.add(write);
                } else {
                    planner.rejectWrite(write, rejection);
                }
            }
            continueRequests();
        });
    }
}
