package io.sitemirror.worker.position;

import io.sitemirror.worker.position.commit.TranslationPlanner;
import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.ingest.OffsetsTail;
import io.sitemirror.worker.position.session.CommitPipeline;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.GroupState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.store.StateCodec;
import io.sitemirror.worker.proto.StoredShardProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    private final List<Write> acceptedWrites = new ArrayList<>();
    private final List<List<Write>> writesByRequest = new ArrayList<>();
    private final List<Write> writes;
    private final ShardSession session;
    private final ShardState state;
    private final OffsetsTail tail;
    private final TranslationPlanner planner;
    private final Supplier<StoredShardProgress> progress;
    private int readWriteCount;
    private boolean responsesReceived;
    private boolean partitionsAdded;
    private boolean shortened;
    private boolean decided;
    private boolean committed;
    private boolean ended;
    private boolean markerRead;

    TranslationTransaction(
            List<Write> writes,
            ShardSession session,
            ShardState state,
            OffsetsTail tail,
            TranslationPlanner planner,
            Supplier<StoredShardProgress> progress) {
        this.writes = writes;
        this.session = session;
        this.state = state;
        this.tail = tail;
        this.planner = planner;
        this.progress = progress;
    }

    void begin() {
        writes.stream()
                .collect(
                        Collectors.groupingBy(write -> write.position().group, LinkedHashMap::new, Collectors.toList()))
                .forEach(this::queueRequests);
        List<CommitPipeline.Request> requests = writesByRequest.stream()
                .map(TranslationTransaction::createRequest)
                .toList();
        boolean changesClamped = !state.clampedPositionsToStore.isEmpty()
                || writes.stream()
                        .map(Write::position)
                        .anyMatch(position -> position.clamped || position.unclamped != null);
        session.beginTransaction(() -> {
            session.commitOffsets(requests, this::applyResults);
            session.addStatePartitions(changesClamped, () -> {
                partitionsAdded = true;
                decideIfReady();
            });
        });
    }

    /** Continues with step 3 once all responses have arrived and the tail has read all accepted offsets. */
    void decideIfReady() {
        if (decided || markerRead || !responsesReceived || !partitionsAdded) {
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

    private void applyResults(List<Map<TopicPartition, KafkaException>> rejectionsByRequest) {
        int sentCount = rejectionsByRequest.size();
        for (int index = 0; index < sentCount; index++) {
            Map<TopicPartition, KafkaException> rejections = rejectionsByRequest.get(index);
            for (Write write : writesByRequest.get(index)) {
                KafkaException rejection = rejections.isEmpty() ? null : rejections.get(write.position().partition);
                if (rejection == null) {
                    acceptedWrites.add(write);
                } else {
                    planner.rejectWrite(write, rejection);
                }
            }
        }
        shortened = sentCount < writesByRequest.size();
        if (shortened) {
            state.positionsToTranslate.prependAll(writesByRequest.stream()
                    .skip(sentCount)
                    .flatMap(List::stream)
                    .map(Write::position)
                    .toList());
        }
        responsesReceived = true;
        decideIfReady();
    }

    private void queueRequests(GroupState group, List<Write> groupWrites) {
        int startIndex = 0;
        int size = 0;
        for (int index = 0; index < groupWrites.size(); index++) {
            Write write = groupWrites.get(index);
            size += RECORD_OVERHEAD
                    + group.name.length()
                    + write.position().partition.topic().length()
                    + write.checkpoint().metadata().length();
            if (size >= MAX_REQUEST_SIZE || index == groupWrites.size() - 1) {
                writesByRequest.add(groupWrites.subList(startIndex, index + 1));
                startIndex = index + 1;
                size = 0;
            }
        }
    }

    private static CommitPipeline.Request createRequest(List<Write> requestWrites) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new LinkedHashMap<>();
        for (Write write : requestWrites) {
            offsets.put(
                    write.position().partition,
                    new OffsetAndMetadata(
                            write.local().offset(), write.checkpoint().metadata()));
        }
        return new CommitPipeline.Request(requestWrites.get(0).position().group.name, offsets);
    }
}
