package io.sitemirror.worker.position;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;

/** Finds out, at an origin or in a copy, whether the ends of another site's copies are in the history of a later leader epoch. */
final class CopyEndVerifier {
    /** A partition without a leader must not delay the verdicts of the others. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final CompletableFuture<List<CopyEnd>> result = new CompletableFuture<>();
    private final List<CopyEnd> verdicts = new ArrayList<>();
    private final List<Cancellable> operations = new ArrayList<>();
    private final Scheduler scheduler;
    private final LogReader logs;
    private final int endCount;

    private CopyEndVerifier(Scheduler scheduler, LogReader logs, int endCount) {
        this.scheduler = scheduler;
        this.logs = logs;
        this.endCount = endCount;
    }

    /** Returns those of {@code ends} that could be judged in time, with {@code retained} set. */
    static CompletableFuture<List<CopyEnd>> verifyEnds(Scheduler scheduler, LogReader logs, List<CopyEnd> ends) {
        CopyEndVerifier verifier = new CopyEndVerifier(scheduler, logs, ends.size());
        verifier.operations.add(scheduler.schedule(TIMEOUT, verifier::completeResult));
        ends.forEach(verifier::checkPositionEpoch);
        return verifier.result;
    }

    /** Like {@link #verifyEnds}, but only compares the last records. {@code ends} name them by local topic and offset. */
    static CompletableFuture<List<CopyEnd>> compareLastRecords(
            Scheduler scheduler, LogReader logs, Collection<CopyEnd> ends) {
        if (ends.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        CopyEndVerifier verifier = new CopyEndVerifier(scheduler, logs, ends.size());
        verifier.operations.add(scheduler.schedule(TIMEOUT, verifier::completeResult));
        ends.forEach(end -> verifier.operations.add(verifier.new LastRecordComparison(end, false).cursor));
        return verifier.result;
    }

    private void checkPositionEpoch(CopyEnd end) {
        findEpochEnd(end, end.getPositionEpoch(), epochEnd -> {
            // A former leader does not know the epoch, and gives no verdict.
            if (epochEnd.offset() >= 0 && epochEnd.leaderEpoch() == end.getPositionEpoch()) {
                checkEndEpoch(end);
            } else if (epochEnd.offset() >= 0) {
                addVerdict(end, false);
            }
        });
    }

    private void checkEndEpoch(CopyEnd end) {
        findEpochEnd(end, end.getLeaderEpoch(), epochEnd -> {
            if (epochEnd.leaderEpoch() == end.getLeaderEpoch() && epochEnd.offset() >= end.getOffset()) {
                checkTimestamps(
                        end.toBuilder().setRetainedEndOffset(epochEnd.offset()).build());
            } else {
                addVerdict(end, false);
            }
        });
    }

    /** A restored origin reuses leader epochs and offsets. No fetch is needed if the lookups show the exact timestamp at the record's offset. */
    private void checkTimestamps(CopyEnd end) {
        findFirstOffset(end, end.getLastRecordTimestamp() + 1, laterOffset -> {
            if (laterOffset >= 0 && laterOffset <= end.getLastRecordOffset()) {
                operations.add(new LastRecordComparison(end, false).cursor);
                return;
            }
            findFirstOffset(end, end.getLastRecordTimestamp(), offset -> {
                if (offset == end.getLastRecordOffset()) {
                    addVerdict(end, true);
                } else {
                    operations.add(new LastRecordComparison(end, true).cursor);
                }
            });
        });
    }

    private void findFirstOffset(CopyEnd end, long timestampMs, LongConsumer onResult) {
        operations.add(logs.listOffsetByTopicId(
                getPartition(end), timestampMs, IsolationLevel.READ_UNCOMMITTED, onResult::accept, retriedError -> {}));
    }

    private void findEpochEnd(CopyEnd end, int leaderEpoch, Consumer<LogPosition> onResult) {
        operations.add(logs.findEpochEndByTopicId(getPartition(end), leaderEpoch, onResult, retriedError -> {}));
    }

    private void addVerdict(CopyEnd end, boolean retained) {
        verdicts.add((retained
                        ? end.toBuilder().setRetained(true)
                        : end.toBuilder().clearRetained().clearRetainedEndOffset())
                .build());
        if (verdicts.size() == endCount) {
            completeResult();
        }
    }

    private void completeResult() {
        operations.forEach(Cancellable::cancel);
        result.complete(List.copyOf(verdicts));
    }

    /** Another timestamp may be that of a marker or of another producer. The record decides, at the cost of a fetch. */
    private final class LastRecordComparison implements LogListener {
        private final CopyEnd end;
        private final boolean retainedIfRemoved;
        private final Cancellable cursor;

        LastRecordComparison(CopyEnd end, boolean retainedIfRemoved) {
            this.retainedIfRemoved = retainedIfRemoved;
            this.end = end;
            cursor = new GuardedLogReader(logs, new FaultBoundary(scheduler, this::onFault))
                    .openCursor(
                            getPartition(end),
                            LogPosition.ofOffset(end.getLastRecordOffset()),
                            IsolationLevel.READ_UNCOMMITTED,
                            this);
        }

        @Override
        public void onChunk(LogChunk chunk) {
            finishComparison(
                    chunk.batches().isEmpty()
                            ? retainedIfRemoved
                            : hasLastRecord(chunk.batches().get(0)));
        }

        @Override
        public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
            finishComparison(retainedIfRemoved);
        }

        @Override
        public void onTruncation(long previousOffset, LogPosition divergence) {
            finishComparison(false);
        }

        @Override
        public void onError(KafkaException retriedError) {}

        private boolean hasLastRecord(LogBatch batch) {
            OriginHeader coordinates =
                    new OriginHeader(getPartition(end).topicId(), batch.leaderEpoch(), end.getLastRecordOffset());
            try (RecordIterator records = batch.openValidRecords()) {
                LogRecord record = records.readNext();
                if (record == null || record.offset() != coordinates.offset()) {
                    return retainedIfRemoved && !(batch.isMarker() && batch.baseOffset() == coordinates.offset());
                }
                return record.timestamp() == end.getLastRecordTimestamp()
                        && RecordFingerprint.of(coordinates, record).checksum() == end.getLastRecordChecksum();
            }
        }

        private void onFault(RuntimeException fault) {
            scheduler.logPartitionFault(getPartition(end).topicPartition(), fault);
            finishComparison(false);
        }

        private void finishComparison(boolean retained) {
            cursor.cancel();
            addVerdict(end, retained);
        }
    }

    private static TopicIdPartition getPartition(CopyEnd end) {
        return new TopicIdPartition(TopicIds.fromProto(end.getTopicId()), end.getPartition(), end.getTopic());
    }
}
