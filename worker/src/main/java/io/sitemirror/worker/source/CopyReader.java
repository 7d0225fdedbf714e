package io.sitemirror.worker.source;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link CopyRequest} from a local copy, as a cursor in origin coordinates. It reads only offsets that the
 * copy's writer has mapped, because only the map shows losses and the ends of segments.
 *
 * <p>The search for the target's position retains no records, so it ignores {@link #pause}. A target that waits for
 * the answer is therefore not delayed by the connection's backlog.
 */
final class CopyReader implements LogCursor, LogListener {
    interface Listener {
        /** The copy continues the target's. Chunks follow while the reader is not paused. */
        void onCopyFound(CopyStart start);

        /** See {@link CopyListener#onHistory}. */
        void onCopyHistory(OriginHistory history, long segmentHistoryId);

        /** The search has read further batches, or a following stream waits only for the origin. */
        void onCopyActive();

        void onChunk(LogChunk chunk);

        /** The last event. */
        void endCopyStream(CopyListener.End end);
    }

    /** Two of these fit into the timeout after which a target continues without an answer. */
    private static final Duration STALL_CHECK_INTERVAL =
            Duration.ofNanos(CopySubscription.UNAVAILABLE_TIMEOUT_NANOS / 3);

    /** Batches that were fetched before the writer had mapped them. */
    private final ArrayDeque<LogBatch> unmappedBatches = new ArrayDeque<>(1);

    private final Scheduler scheduler;
    private final LogReader reader;
    private final TopicIdPartition copy;
    private final boolean compacted;
    private final CopyRequest request;
    private final Listener listener;
    private final Cancellable watch;
    private final Cancellable stallCheck;
    /** The search starts once this has shown whether the copy retains adopted records. */
    private @Nullable Cancellable logStartLookup;

    private @Nullable OriginPosition adoptedEnd;
    private CopyStates.@Nullable State state;

    /** The state that {@link #matcher} examines. Its scans end with that map, because later records need other probes. */
    private CopyStates.@Nullable State matchedState;

    private @Nullable CopySearch matcher;
    private CopyMatcher.@Nullable Probe probe;
    private @Nullable CopySeek seek;
    private @Nullable CopyScan scan;
    private @Nullable LogCursor cursor;

    /** The writer had received the origin's records up to this position when the request arrived. */
    private @Nullable OriginPosition awaitedEnd;

    private long fetchedEndOffset;
    private long caughtUpNanos = Long.MIN_VALUE;
    private long sentHistoryId;

    /** A search has found nothing, and is repeated once the writer has reached {@link #awaitedEnd}. */
    private boolean waitsForAppends;

    private boolean examined;
    private boolean hasRead;
    private boolean found;
    private boolean paused;
    private boolean cancelled;

    /** The listener has not received a chunk since it resumed the reader, and waits for one. */
    private boolean chunkDue;

    CopyReader(
            Scheduler scheduler,
            LogReader reader,
            CopyStates states,
            TopicIdPartition copy,
            boolean compacted,
            @Nullable AdoptedPrefix prefix,
            CopyRequest request,
            Listener listener) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.copy = copy;
        this.compacted = compacted;
        this.request = request;
        this.listener = listener;
        watch = states.watchCopy(copy, decidesGap(), scheduler, this::onState);
        stallCheck = scheduler.scheduleRepeatedly(STALL_CHECK_INTERVAL, this::checkStall);
        if (prefix != null) {
            logStartLookup = reader.listOffsetByTopicId(
                    copy,
                    LogReader.EARLIEST_TIMESTAMP,
                    IsolationLevel.READ_COMMITTED,
                    offset -> onLogStart(offset, prefix),
                    this::onError);
        }
    }

    /** See {@link CopySubscription#getAdoptedEnd}. */
    @Nullable
    OriginPosition getAdoptedEnd() {
        return adoptedEnd;
    }

    @Override
    public void pause() {
        paused = true;
        if (cursor != null && found) {
            cursor.pause();
        }
    }

    @Override
    public void resume() {
        if (paused) {
            paused = false;
            chunkDue = true;
            scheduler.execute(this::continueScan);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
        watch.cancel();
        stallCheck.cancel();
        if (logStartLookup != null) {
            logStartLookup.cancel();
        }
        stopScan();
    }

    /** Returns the caught-up time of the copy itself, once all of it has been delivered. */
    @Override
    public long getCaughtUpNanos() {
        return caughtUpNanos;
    }

    @Override
    public void onChunk(LogChunk chunk) {
        hasRead = true;
        unmappedBatches.addAll(chunk.batches());
        fetchedEndOffset = chunk.nextPosition().offset();
        requireNonNull(scan).setLogStartOffset(chunk.logStartOffset());
        continueScan();
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {
        fetchedEndOffset = logStartOffset;
        requireNonNull(scan).setLogStartOffset(logStartOffset);
        continueScan();
    }

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        restartSearch();
    }

    @Override
    public void onError(KafkaException retriedError) {}

    private void onLogStart(long offset, AdoptedPrefix prefix) {
        logStartLookup = null;
        adoptedEnd = offset < prefix.copyEndOffset() ? prefix.originEnd() : null;
        if (state != null) {
            onState(state);
        }
    }

    private void onState(CopyStates.State newState) {
        if (logStartLookup != null || (newState.fencePending() && !examined)) {
            state = newState;
            return;
        }
        if (!examined) {
            examined = true;
            awaitedEnd = mayQueueBeLost(newState) ? newState.queuedEnd() : null;
        }
        boolean appended =
                state != null && state.map().getCopyEndOffset() < newState.map().getCopyEndOffset();
        state = newState;
        if (request.follow() ? newState.servedByOrigin() : appended && waitsForAppends) {
            listener.onCopyActive();
        }
        if (scan != null) {
            scan.setSuspectsSkippedOffsets(mayLackTombstones(newState));
        }
        if (!found && matchedState != null && !hasSameSegments(matchedState.map(), newState.map())) {
            restartSearch();
        }
        if (scan != null && found && !scan.updateMap(newState.map())) {
            restartSearch();
        } else if (scan != null) {
            continueScan();
        } else if (matcher == null && !(waitsForAppends && awaitsAppends(newState))) {
            waitsForAppends = false;
            matchedState = newState;
            matcher =
                    request.audit() ? new CopyAudit(newState, request) : new CopyMatcher(newState, compacted, request);
            startNextProbe();
        }
    }

    private boolean mayLackTombstones(CopyStates.State current) {
        return compacted
                && !request.acceptsCompaction()
                && !current.tombstones().coversTarget(request.origin().tombstones());
    }

    /** Returns whether the target cannot append a record that reaches this copy after the answer. */
    private boolean decidesGap() {
        OriginState origin = request.origin();
        return origin.start() != null || origin.successor() != null || origin.verdict() == OriginState.Verdict.DIVERGED;
    }

    /** A target passes its gap after a stall, unless it learns that this copy has records there. */
    private void checkStall() {
        if (!found
                && !hasRead
                && !request.audit()
                && state != null
                && new CopyAudit(state, request).holdsRecordsInGap()) {
            endStream(CopyListener.End.NEXT_RECORDS);
        }
        hasRead = false;
    }

    private static boolean hasSameSegments(OffsetMap first, OffsetMap second) {
        return first.getVersion().hasSameOwner(second.getVersion())
                && first.getVersion().segmentCount() == second.getVersion().segmentCount();
    }

    /**
     * Records that the writer has queued may be lost at the origin by now. Of two sites that ask each other, only the one
     * with the earlier knowledge of the origin waits: by history IDs, then by who is served, and then by leader epochs.
     */
    private boolean mayQueueBeLost(CopyStates.State current) {
        OriginPosition queuedEnd = current.queuedEnd();
        if (queuedEnd == null) {
            return false;
        }
        OriginHistory targetHistory = request.target().history();
        boolean replaced = isHeadLost(current.history(), targetHistory);
        if (!replaced && startsInFormerTopic(current.history(), queuedEnd)) {
            return false;
        }
        if (replaced != isHeadLost(targetHistory, current.history())) {
            return replaced || (request.origin().start() != null && mayBeLost(queuedEnd));
        }
        boolean targetServed = request.origin().serves();
        if (targetServed != current.servedByOrigin()
                && (targetServed || request.origin().successor() != null)) {
            return targetServed;
        }
        return mayBeLost(queuedEnd);
    }

    /** Returns whether the target waits at the start of a topic that the queued one has replaced. It passes none of the queue there. */
    private boolean startsInFormerTopic(OriginHistory history, OriginPosition queuedEnd) {
        OriginPosition start = request.origin().start();
        HistoryEntry head = history.getHead();
        return start != null
                && head != null
                && head.topicId().equals(queuedEnd.topicId())
                && !head.topicId().equals(start.topicId())
                && history.lostEntries().stream()
                        .anyMatch(entry -> entry.topicId().equals(start.topicId()));
    }

    private static boolean isHeadLost(OriginHistory history, OriginHistory laterHistory) {
        return laterHistory.lostEntries().stream().anyMatch(entry -> entry.id() == history.getHeadId());
    }

    /** Only the records before the origin's start count, or those of earlier epochs if the target waits at a new leader epoch. */
    private boolean mayBeLost(OriginPosition queuedEnd) {
        OriginState origin = request.origin();
        OriginPosition start = origin.start();
        if (!queuedEnd.topicId().equals(request.position().topicId())) {
            return start != null
                    && (queuedEnd.topicId().equals(start.topicId())
                            ? start.offset() > 0
                            : !queuedEnd.topicId().equals(origin.newTopicId()));
        }
        long lostEndOffset = start != null && start.topicId().equals(queuedEnd.topicId())
                ? Math.min(start.offset(), queuedEnd.offset())
                : queuedEnd.offset();
        return lostEndOffset > request.position().offset()
                && (origin.successor() == null
                        || queuedEnd.leaderEpoch() < origin.successor().leaderEpoch());
    }

    /** Returns whether the stream continues with what the writer appends to the last segment. */
    private boolean awaitsAppends(CopyStates.State current) {
        OriginPosition queuedEnd = current.queuedEnd();
        if (request.follow()
                || awaitedEnd == null
                || queuedEnd == null
                || !queuedEnd.topicId().equals(awaitedEnd.topicId())) {
            return request.follow();
        }
        OffsetMap map = current.map();
        OriginPosition end = map.segments().isEmpty()
                ? null
                : map.getSegmentEnd(map.segments().size() - 1);
        return end == null || !end.topicId().equals(awaitedEnd.topicId()) || end.offset() < awaitedEnd.offset();
    }

    /** The copy was truncated or fenced again. Its writer's next state starts the search anew. */
    private void restartSearch() {
        if (found) {
            endStream(false);
        } else {
            stopScan();
            matcher = null;
            matchedState = null;
        }
    }

    private void startNextProbe() {
        stopScan();
        CopySearch current = requireNonNull(matcher);
        CopyMatcher.Probe next = current.takeProbe();
        probe = next;
        if (next != null) {
            OffsetMap map = requireNonNull(matchedState).map();
            RecordFingerprint lastRecord = request.target().lastRecord();
            long originOffset = lastRecord != null && next.comparesLastRecord()
                    ? lastRecord.coordinates().offset() + 1
                    : next.position().offset();
            long soughtOffset = next.purpose() == CopyMatcher.Purpose.LAST_REMAINING_RECORD ? 0 : originOffset;
            seek = new CopySeek(reader, copy, map, next.index(), soughtOffset, offset -> {
                seek = null;
                scan = new CopyScan(
                        map, map.segments().get(next.index()), offset, next.position(), lastRecord, compacted);
                if (next.skipsEarlierRecords()) {
                    scan.skipEarlierRecords();
                }
                scan.setSuspectsSkippedOffsets(mayLackTombstones(requireNonNull(state)));
                openCursor(offset);
                onState(requireNonNull(state));
            });
            seek.start();
        } else if (request.follow()
                ? current.getEnd() != CopyListener.End.COMPLETE
                : !awaitsAppends(requireNonNull(matchedState))) {
            if (current instanceof CopyAudit audit && !audit.getLastRecords().isEmpty()) {
                listener.onCopyFound(new CopyStart(null, null, audit.getLastRecords(), false));
            }
            endStream(current.getEnd());
        } else {
            restartSearch();
            waitsForAppends = !request.follow();
            if (waitsForAppends) {
                onState(requireNonNull(state));
            }
        }
    }

    private void openCursor(long startOffset) {
        closeCursor();
        fetchedEndOffset = startOffset;
        // Copied records are in no transaction. This level shares the broker connections of the site's own topics.
        cursor = reader.openCursor(copy, LogPosition.ofOffset(startOffset), IsolationLevel.READ_COMMITTED, this);
    }

    private void continueScan() {
        if (scan == null || (found && paused)) {
            return;
        }
        if (found) {
            deliverRecords(scan);
        } else {
            locatePosition(scan);
        }
        if (cursor != null && unmappedBatches.isEmpty() && !(found && paused)) {
            cursor.resume();
        } else if (cursor != null) {
            cursor.pause();
        }
    }

    /** Passes the mapped batches to {@code handler}, and returns whether the scan has reached the end of the segment. */
    private boolean scanBatches(CopyScan current, Consumer<LogBatch> handler) {
        CopyScan.Status status = current.getStatus();
        long endOffset = current.getCopyEndOffset();
        while (current.getStatus() == status
                && !unmappedBatches.isEmpty()
                && unmappedBatches.element().lastOffset() < endOffset) {
            handler.accept(unmappedBatches.remove());
        }
        if (current.getStatus() != status) {
            return false;
        }
        current.skipTo(Math.min(
                endOffset,
                unmappedBatches.isEmpty()
                        ? fetchedEndOffset
                        : unmappedBatches.element().baseOffset()));
        return current.getNextCopyOffset() >= endOffset;
    }

    private void locatePosition(CopyScan current) {
        long previousOffset = current.getNextCopyOffset();
        boolean atEnd = scanBatches(current, current::locateInBatch);
        if (current.getNextCopyOffset() > previousOffset) {
            listener.onCopyActive();
        }
        if (current.getStatus() == CopyScan.Status.REFUSED) {
            requireNonNull(matcher).refuse();
            startNextProbe();
            return;
        }
        if (current.getStatus() == CopyScan.Status.LOCATING && !atEnd) {
            return;
        }
        CopyMatcher.Answer answer = requireNonNull(matcher).judgeFinding(requireNonNull(probe), current.getFinding());
        if (answer == null) {
            startNextProbe();
            return;
        }
        found = true;
        paused = true;
        current.updateMap(requireNonNull(state).map());
        OriginPosition start = answer.start().getBlockStart(request.position());
        current.startServing(start, answer.holePolicy());
        openCursor(current.getNextCopyOffset());
        boolean hasAllTombstones = compacted && !answer.holePolicy().test(CopyScan.Hole.COMPACTED, start.offset() + 1);
        listener.onCopyFound(hasAllTombstones ? answer.start().withAllTombstones() : answer.start());
        if (!cancelled) {
            sendHistory(current);
        }
    }

    private void sendHistory(CopyScan current) {
        sentHistoryId = current.getHistoryId();
        listener.onCopyHistory(requireNonNull(state).history(), sentHistoryId);
    }

    private void deliverRecords(CopyScan current) {
        if (current.getHistoryId() != sentHistoryId) {
            sendHistory(current);
        }
        LogPosition previous = current.getPosition();
        List<LogBatch> batches = new ArrayList<>();
        boolean atEnd = scanBatches(current, batch -> current.readBatch(batch, batches));
        if (atEnd && current.isInLastSegment()) {
            current.passTrailingMarkers();
            if (current.getPosition().offset() >= current.getOriginEnd().offset()) {
                caughtUpNanos = Math.max(caughtUpNanos, requireNonNull(state).caughtUpNanos());
            }
        }
        LogPosition position = current.getPosition();
        if (!position.equals(previous) || (atEnd && chunkDue)) {
            chunkDue = false;
            long endOffset = atEnd ? position.offset() : current.getOriginEnd().offset();
            listener.onChunk(new LogChunk(batches, position, 0, endOffset, endOffset));
        }
        if (current.getStatus() == CopyScan.Status.REFUSED) {
            endStream(true);
        } else if (atEnd && !(awaitsAppends(requireNonNull(state)) && current.isInLastSegment())) {
            endStream(false);
        }
    }

    private void endStream(boolean hasUnservedRecords) {
        endStream(hasUnservedRecords ? CopyListener.End.UNSERVED_RECORDS : CopyListener.End.COMPLETE);
    }

    private void endStream(CopyListener.End end) {
        if (!cancelled) {
            cancel();
            listener.endCopyStream(end);
        }
    }

    private void stopScan() {
        if (seek != null) {
            seek.cancel();
        }
        seek = null;
        scan = null;
        closeCursor();
    }

    private void closeCursor() {
        unmappedBatches.clear();
        if (cursor != null) {
            cursor.cancel();
            cursor = null;
        }
    }
}
