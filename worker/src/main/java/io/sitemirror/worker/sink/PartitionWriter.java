package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.feed.GuardedFeed;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.GuardedLogReader;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultBoundary;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.sink.divergence.AdoptionProbe;
import io.sitemirror.worker.sink.divergence.Divergence;
import io.sitemirror.worker.sink.divergence.DivergenceResolver;
import io.sitemirror.worker.sink.divergence.HeldRecordScan;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.fence.CopyTailSummary;
import io.sitemirror.worker.sink.fence.FenceScan;
import io.sitemirror.worker.sink.fence.FenceScope;
import io.sitemirror.worker.sink.fence.FencedLog;
import io.sitemirror.worker.sink.fence.PartitionTakeover;
import io.sitemirror.worker.sink.fence.PendingRecords;
import io.sitemirror.worker.sink.fence.ProducerSession;
import io.sitemirror.worker.sink.fence.UnstoredRecords;
import io.sitemirror.worker.sink.status.FlowCounters;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.sink.status.PartitionProblems.DeletedTail;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** Copies one partition: fences it in each session, subscribes where the copy ends, and appends what arrives. */
final class PartitionWriter implements PartitionTakeover.Listener, FencedLog.Listener {
    private static final int MAX_BATCH_SIZE = 1_000_000;
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(20);
    private static final long MAX_BACKOFF_MS = 1_000;
    /** A retry after dropping the queue sends its records over the link again. */
    private static final Duration MAX_RESUBSCRIBE_BACKOFF = Duration.ofSeconds(30);

    private static final Duration WRITABILITY_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(1);

    private enum State {
        /** There is no session. */
        DETACHED,
        /** Waiting for the {@link PartitionTakeover}. */
        TAKING_OVER,
        /** There is nothing to append. */
        IDLE,
        /** Waiting for the next round of the {@link AppendScheduler}. */
        SCHEDULED,
        /** Waiting for the {@link FencedLog}. */
        BUSY,
        /** Waiting for the {@link DivergenceResolver}. */
        SEARCHING,
        /** Waiting for the {@link HeldRecordScan}. */
        SCANNING,
        /** Waiting for the {@link AdoptionProbe}. */
        PROBING,
        /** Waiting until a backoff has elapsed and the partition is writable. */
        BACKING_OFF
    }

    private enum FenceRequest {
        NONE,
        WAITING,
        RUNNING
    }

    private record OpenCopy(
            FencedLog log,
            PartitionRecorder recorder,
            @Nullable RecordFingerprint fencedLastRecord) {}

    private record BatchSummary(int recordCount, int size, boolean hasKeylessRecord) {}

    private final SinkContext context;
    private final AppendScheduler appendScheduler;
    private final FlowCounters counters;
    private final TopicIdPartition partition;
    private final PartitionAppender appender;
    private final PartitionProblems problems;
    private final MissedTombstoneDetector tombstones;
    private final RecordQueue queue;
    private final UpstreamSelector upstreams;
    private final OriginRetention originRetention = new OriginRetention();
    private final Backoff backoff = new Backoff(INITIAL_BACKOFF, MAX_RESUBSCRIBE_BACKOFF);
    private CopySettings settings;
    private FaultBoundary boundary;
    private OriginFeed feed;
    private State state = State.DETACHED;
    private FenceRequest fenceRequest = FenceRequest.NONE;
    private @Nullable ProducerSession session;
    private @Nullable PartitionTakeover takeover;
    private @Nullable OpenCopy openCopy;
    private @Nullable DeletedTail deletedTail;
    private @Nullable UnstoredRecordProbe recordProbe;
    private Cancellable operation = () -> {};
    private int batchSizeLimit = MAX_BATCH_SIZE;
    private BatchSummary lastBatch = new BatchSummary(0, 0, false);

    private long backoffMs;
    private long failureNanos;
    private long progressNanos;
    private long acknowledgedEndOffset;
    private long copyEndOffset;
    private long misplacedOffset = -1;
    private boolean adoptionProbed;
    private boolean truncationReported;

    PartitionWriter(
            SinkContext context,
            AppendScheduler appendScheduler,
            RepairBudget repairBudget,
            FlowCounters counters,
            CopySettings settings,
            int index) {
        this.context = context;
        this.appendScheduler = appendScheduler;
        this.counters = counters;
        this.settings = settings;
        boundary = new FaultBoundary(context.scheduler(), this::onFault);
        feed = new GuardedFeed(context.feed(), boundary);
        RemoteTopic topic = settings.topic();
        partition = new TopicIdPartition(topic.topicId(), index, topic.name());
        appender = context.producer().createAppender(partition);
        problems = new PartitionProblems(context.scheduler(), context.problems(), partition);
        progressNanos = context.scheduler().getNanoTime();
        tombstones = new MissedTombstoneDetector(context.scheduler(), problems, this::getSettings, repairBudget);
        queue = new RecordQueue(
                new OriginPartition(topic.origin().site(), topic.origin().name(), index),
                problems,
                tombstones,
                new CopyHistories(context.syncs(), partition.topicPartition()),
                appender::getReplicaIds,
                progressNanos,
                this::continueIfIdle);
        upstreams = new UpstreamSelector(
                context,
                queue,
                problems,
                this::getSettings,
                this::createSearchScope,
                task -> boundary.runTask(task),
                this::continueIfIdle);
    }

    CopySettings getSettings() {
        return settings;
    }

    RecordQueue getQueue() {
        return queue;
    }

    /** Returns for how long the origin retains a record, or {@link Long#MAX_VALUE} if that is unlimited. */
    long estimateRetentionMs() {
        return originRetention.estimateRetentionMs(settings, queue);
    }

    boolean isEnabled() {
        return settings.isEnabled(partition.partition());
    }

    boolean isFenced() {
        return takeover != null && takeover.isFenced();
    }

    boolean hasResumePosition() {
        return openCopy != null;
    }

    boolean isActive() {
        return openCopy != null
                && queue.isSubscribedTo(settings.topic().origin().topicId());
    }

    /** See {@link UpstreamSelector#getLongerCopySite}. */
    @Nullable
    String getLongerCopySite() {
        return upstreams.getLongerCopySite();
    }

    /** See {@link UpstreamSelector#findAwaitedPeer}. */
    @Nullable
    String findAwaitedPeer() {
        return upstreams.findAwaitedPeer();
    }

    boolean isBlocked() {
        return problems.isBlocked();
    }

    boolean isStalled(long nowNanos) {
        return nowNanos - progressNanos > STALL_TIMEOUT.toNanos();
    }

    void updateSettings(CopySettings newSettings) {
        if (settings.topic().maxMessageBytes() != newSettings.topic().maxMessageBytes()) {
            batchSizeLimit = MAX_BATCH_SIZE;
        }
        if (state == State.PROBING && !settings.equals(newSettings)) {
            operation.cancel();
            state = State.IDLE;
        }
        Uuid previousOriginId = settings.topic().origin().topicId();
        boolean exportEnded =
                settings.topic().exported() && !newSettings.topic().exported();
        settings = newSettings;
        if (exportEnded) {
            upstreams.onExportEnded();
        }
        UnstoredRecordProbe probe = recordProbe;
        if (probe != null && !canCountRecordsOf(previousOriginId)) {
            boundary.runTask(() -> probe.finishProbe(null));
        }
        if (!settings.isEnabledForPeers()
                || exportEnded
                || !previousOriginId.equals(settings.topic().origin().topicId())) {
            upstreams.reset();
        }
        if (!isEnabled() || !previousOriginId.equals(settings.topic().origin().topicId())) {
            tombstones.cancelRepair();
        }
        boolean enabled = queue.isSubscribedToPeer() ? settings.isEnabledForPeers() : isEnabled();
        if (!enabled || !queue.isSubscribedTo(settings.topic().origin().topicId())) {
            queue.unsubscribe();
        }
        boundary.runTask(this::continueIfIdle);
    }

    /** Adopts a batch that the writer of the deleted topic put into this one, as brokers before 4.1 allow. */
    void inheritMisplacedBatch(PartitionWriter previous) {
        misplacedOffset = previous.misplacedOffset;
    }

    /** Fences the partition in {@code newSession}, and then copies. */
    void attachTo(ProducerSession newSession) {
        detach();
        session = newSession;
        state = State.TAKING_OVER;
        FenceScope scope = new FenceScope(newSession, appender, problems::setError, boundary);
        if (newSession.hasWritten(partition.topicPartition())) {
            scope.restartProducerSession("needs a new producer epoch to restart its sequence");
        } else {
            takeover = new PartitionTakeover(scope, misplacedOffset, getAdoptedEndOffset(), this);
            operation = takeover;
        }
    }

    /** Leaves the session. The queue is kept, because the next session usually resumes where it starts. */
    void detach() {
        state = State.DETACHED;
        fenceRequest = FenceRequest.NONE;
        takeover = null;
        operation.cancel();
        tombstones.cancelRepair();
        upstreams.close();
        if (openCopy != null) {
            context.copies().removeWriter(partition);
            openCopy.log().close();
            openCopy.recorder().close();
            openCopy = null;
        }
    }

    void close() {
        detach();
        queue.clear();
        problems.close();
    }

    /** Frees the flow-control credit of a stalled partition, and its memory except that of a pending batch. */
    void trimQueue() {
        if (openCopy != null && openCopy.log().hasPendingBatch()) {
            queue.retainRecords(openCopy.log().getPendingRecordCount());
        } else {
            queue.clear();
        }
    }

    /** Also frees a pending batch, after which only a new session can append to the partition. */
    void dropQueue() {
        queue.clear();
        if (openCopy != null && openCopy.log().hasPendingBatch()) {
            detach();
            startBackoff();
        }
    }

    /** Returns from a peer to the origin without waiting for the next maintenance. */
    void updateUpstream() {
        boundary.runTask(() -> {
            upstreams.returnToConnectedOrigin();
            continueIfIdle();
        });
    }

    /** Does the periodic work, which an idle partition needs too. */
    void runMaintenance(long nowNanos) {
        boundary.runTask(() -> maintainCopy(nowNanos));
        problems.publishState(queue.getNextOffset(), settings.topic().maxMessageBytes());
    }

    private void maintainCopy(long nowNanos) {
        if (takeover != null && takeover.isObsolete()) {
            attachTo(requireNonNull(session));
        } else if (openCopy != null) {
            upstreams.runMaintenance(nowNanos);
            if (state == State.SEARCHING && upstreams.isOriginDark()) {
                // The search may need the origin, which reports the divergence again when it returns.
                queue.clear();
            }
            context.copies().publishState(partition);
            openCopy.log().runMaintenance(nowNanos);
            if (backoffMs > 0 && state == State.IDLE && queue.getCaughtUpNanos() > failureNanos) {
                // The origin no longer has the record that failed.
                backoffMs = 0;
                problems.clearError();
            }
            // A first attempt that is merely slow ends with its request timeout.
            if (queue.isEmpty()
                    || (backoffMs == 0
                            && (state == State.SCHEDULED || openCopy.log().hasPendingBatch()))) {
                progressNanos = nowNanos;
            }
            continueIfIdle();
        }
    }

    @Override
    public void onTruncationStored(DeletedEpochEnd loss) {
        problems.reportCopyTruncated(loss.validEndOffset(), Math.max(loss.storedEndOffset(), acknowledgedEndOffset));
        if (!loss.verified()) {
            problems.reportUnverifiedCopy(loss.validEndOffset());
        }
        acknowledgedEndOffset = 0;
    }

    @Override
    public void onFenced(FenceScan.Result fence) {
        problems.reportForeignRecord(fence.tail().getForeignOffset());
        truncationReported = fence.end().offset() <= acknowledgedEndOffset;
        if (truncationReported) {
            problems.reportCopyTruncated(fence.tail().getCopiedEndOffset(), acknowledgedEndOffset);
            acknowledgedEndOffset = 0;
        }
    }

    @Override
    public @Nullable Cancellable findLastRecord(
            UnstoredRecords records, Consumer<@Nullable RecordFingerprint> onResult) {
        if (!canCountRecordsOf(records.previous().coordinates().topicId())) {
            return null;
        }
        queue.clear();
        recordProbe = new UnstoredRecordProbe(boundary, feed, queue.getOrigin(), records, onResult);
        return recordProbe;
    }

    /** A count would pass uncopied records if compaction has removed copied ones. */
    private boolean canCountRecordsOf(Uuid originTopicId) {
        OriginTopic origin = settings.topic().origin();
        return isEnabled() && origin.topicId().equals(originTopicId) && !origin.isCompacted();
    }

    @Override
    public void onRecovered(FenceScope scope, FenceScan.Result fence, long startNanos, PartitionRecorder recorder) {
        RecordFingerprint lastRecord = fence.lastRecord();
        openCopy = new OpenCopy(new FencedLog(scope, fence, startNanos, problems, this), recorder, lastRecord);
        misplacedOffset = -1;
        reportDuplicates(fence, recorder);
        reportDeletedEpochEnd(recorder.getDeletedEpochEnd());
        fence.recordLastRecord(recorder);
        // At an unchanged position, the record that failed is still the next one.
        if (queue.seekTo(recorder.getResumePosition(), lastRecord)) {
            backoffMs = 0;
        }
        AdoptedPrefix prefix = findAdoptedPrefix();
        if (prefix != null) {
            queue.requireValidation(prefix.originEnd());
        }
        context.copies().addWriter(partition, new ServedCopy());
        onIdle(fence.end().offset(), fence.end().leaderEpoch());
    }

    @Override
    public void onRecordsAppended(PendingRecords records, ProduceBatch batch, long baseOffset) {
        long previousOffset = queue.getCopiedOffset();
        PartitionRecorder recorder = getOpenCopy().recorder();
        RecordFingerprint lastRecord = queue.acknowledgeRecords(batch.recordCount(), baseOffset, recorder, counters);
        originRetention.addBatch(previousOffset, queue.getCopiedOffset(), records.estimateOriginSize());
        acknowledgedEndOffset = baseOffset + batch.recordCount();
        recorder.recordLastRecord(
                acknowledgedEndOffset - 1,
                batch.producer().producerId(),
                batch.producer().epoch(),
                batch.getNextSequence(),
                lastRecord);
        progressNanos = context.scheduler().getNanoTime();
        backoffMs = 0;
    }

    @Override
    public void onIdle(long endOffset, int leaderEpoch) {
        getOpenCopy().recorder().recordCopyEnd(endOffset, leaderEpoch);
        copyEndOffset = endOffset;
        if (fenceRequest == FenceRequest.RUNNING || !getOpenCopy().log().admitsPredecessor()) {
            fenceRequest = FenceRequest.NONE;
        }
        if (backoffMs == 0 || !isEnabled()) {
            problems.clearError();
        }
        continueCopying();
        context.copies().publishState(partition);
    }

    @Override
    public void onFailure(KafkaException error) {
        boolean tooLarge = error instanceof RecordTooLargeException || error instanceof RecordBatchTooLargeException;
        if (tooLarge && lastBatch.recordCount() == 1) {
            context.requirements().requireBatchSize(partition.topic(), lastBatch.size());
        } else if (error instanceof InvalidRecordException && lastBatch.hasKeylessRecord()) {
            context.requirements().requireKeylessRecords(partition.topic());
        }
        if (tooLarge && lastBatch.recordCount() > 1) {
            batchSizeLimit = lastBatch.size() / 2;
            continueCopying();
        } else {
            retryAfterError(error);
        }
    }

    /** Discards what the exception may have left partly updated. The retry fences the copy and reads its end, as after a crash. */
    private void onFault(RuntimeException fault) {
        KafkaException error =
                PartitionFaultException.logAndWrap(context.scheduler(), partition.topicPartition(), fault);
        boolean attached = state != State.DETACHED;
        detach();
        queue.clear();
        boundary = new FaultBoundary(context.scheduler(), this::onFault);
        feed = new GuardedFeed(context.feed(), boundary);
        if (attached) {
            retryAfterError(error);
        }
    }

    private void retryAfterError(KafkaException error) {
        problems.setError(error);
        failureNanos = context.scheduler().getNanoTime();
        if (backoffMs == 0) {
            backoff.reset();
        }
        backoffMs = Math.min(
                backoff.nextDelay().toMillis(), error instanceof RetriableException ? MAX_BACKOFF_MS : Long.MAX_VALUE);
        startBackoff();
    }

    @Override
    public void onBatchMisplaced(long baseOffset) {
        misplacedOffset = baseOffset;
    }

    private OpenCopy getOpenCopy() {
        return requireNonNull(openCopy);
    }

    private void reportDuplicates(FenceScan.Result fence, PartitionRecorder recorder) {
        CopyTailSummary tail = fence.tail();
        if (tail.getMisplacedOffset() >= 0) {
            problems.reportDuplicates(
                    "The copy lost its producer state and accepted a batch out of order, which ends at offset "
                            + tail.getMisplacedOffset() + ". Copying resumes from the records before that batch.");
        } else if (tail.getCopiedEndOffset() == 0
                && fence.deletedEndOffset() > recorder.getStoredEndOffset()
                && !fence.hasFoundUnstoredRecords(recorder.getResumePosition())) {
            deletedTail = new DeletedTail(
                    recorder.getStoredEndOffset(),
                    fence.deletedEndOffset(),
                    context.scheduler().getNanoTime());
        }
    }

    /** The leader of an idle copy that retention has emptied changes without an incident. */
    private void reportDeletedEpochEnd(@Nullable DeletedEpochEnd end) {
        if (end == null) {
            return;
        }
        if (end.hasLostRecords() && !truncationReported) {
            problems.reportCopyTruncated(end.validEndOffset(), end.storedEndOffset());
        }
        if (!end.verified()
                && (end.endMoved()
                        || requireNonNull(takeover)
                                .hasEntryAfter(context.scheduler().getCurrentTimeMillis() - settings.retentionMs()))) {
            problems.reportUnverifiedCopy(end.validEndOffset());
        }
    }

    /** If the origin had no record after the resume position, no deleted record can be copied again. */
    private void reportDeletedTail() {
        if (deletedTail != null && queue.getCaughtUpNanos() <= deletedTail.foundNanos()) {
            problems.reportPossibleDuplicates(deletedTail, queue.getNextOffset());
        }
        deletedTail = null;
    }

    private @Nullable AdoptedPrefix findAdoptedPrefix() {
        return settings.topic().adoptedPrefixes().get(partition.partition());
    }

    private long getAdoptedEndOffset() {
        AdoptedPrefix prefix = findAdoptedPrefix();
        return prefix == null ? 0 : prefix.copyEndOffset();
    }

    private @Nullable Divergence findDivergenceToResolve() {
        Divergence divergence = queue.getUnresolvedDivergence();
        return divergence != null
                        && isEnabled()
                        && divergence
                                .previous()
                                .topicId()
                                .equals(settings.topic().origin().topicId())
                ? divergence
                : null;
    }

    private SearchScope createSearchScope() {
        return new SearchScope(
                boundary,
                new GuardedLogReader(context.reader(), boundary),
                partition,
                getOpenCopy().recorder(),
                feed,
                queue.getOrigin(),
                problems::setError);
    }

    /** Returns the adopted prefix if copying is about to continue at its unconfirmed end. */
    private @Nullable AdoptedPrefix findPrefixToProbe() {
        AdoptedPrefix prefix = adoptionProbed
                ? null
                : settings.findUnconfirmedPrefix(
                        partition.partition(),
                        queue.getPosition(),
                        getOpenCopy().recorder());
        return prefix != null
                        && isEnabled()
                        && prefix.originEnd()
                                .topicId()
                                .equals(settings.topic().origin().topicId())
                ? prefix
                : null;
    }

    private void probeAdoption(AdoptedPrefix prefix) {
        state = State.PROBING;
        operation = new AdoptionProbe(
                createSearchScope(),
                prefix,
                context.prefixAuditor(),
                () -> settings.getAdoptionSettings(),
                context.problems(),
                start -> {
                    state = State.IDLE;
                    adoptionProbed = start.isEmpty();
                    if (start.isPresent()) {
                        problems.reportObsoleteAdoption(prefix.originEnd().offset());
                        queue.resolveDivergence(start.get(), null, 0, 0);
                    } else {
                        continueCopying();
                    }
                });
    }

    private void searchCommonHistory(Divergence divergence) {
        state = State.SEARCHING;
        DivergenceResolver resolver = new DivergenceResolver(
                createSearchScope(),
                queue,
                new DivergenceResolver.Copy(
                        findAdoptedPrefix(),
                        copyEndOffset,
                        settings.topic().origin().isCompacted(),
                        getOpenCopy().fencedLastRecord()),
                () -> state = State.IDLE);
        operation = resolver;
        resolver.start(divergence);
    }

    private void continueIfIdle() {
        if ((state == State.SEARCHING || state == State.SCANNING)
                && ((state == State.SEARCHING && findDivergenceToResolve() == null)
                        || getOpenCopy().log().needsVerification())) {
            operation.cancel();
            state = State.IDLE;
        }
        if (state == State.IDLE) {
            continueCopying();
        }
    }

    private void continueCopying() {
        OpenCopy current = getOpenCopy();
        AdoptedPrefix prefix = findPrefixToProbe();
        if (current.log().needsVerification()) {
            state = State.BUSY;
            current.log().verifyLog();
            return;
        }
        if (fenceRequest != FenceRequest.NONE) {
            state = State.BUSY;
            fenceRequest = FenceRequest.RUNNING;
            current.log().excludePredecessor();
            return;
        }
        boolean hasRecords =
                queue.advanceToRecords(current.recorder(), upstreams.hasSeveralPeers(), upstreams::mayPassGap);
        Divergence divergence = findDivergenceToResolve();
        if (hasRecords) {
            if (current.recorder().isGapUnstored() || problems.isIncidentUnstored()) {
                // The maintenance continues an idle partition.
                state = State.IDLE;
                return;
            }
            reportDeletedTail();
            state = State.SCHEDULED;
            appendScheduler.scheduleAppend(
                    boundary.guardTask(this::appendBatch), appender.getLeaderId(), queue.getSize());
        } else if (queue.needsHeldRecordScan(current.recorder())) {
            state = State.SCANNING;
            HeldRecordScan scan = queue.createHeldRecordScan(createSearchScope(), this::continueCopying);
            operation = scan;
            scan.start();
        } else if (upstreams.isHoldingGap() || (divergence != null && !upstreams.mayResolve(divergence))) {
            state = State.IDLE;
        } else if (divergence != null) {
            searchCommonHistory(divergence);
        } else if (prefix != null) {
            probeAdoption(prefix);
        } else {
            state = State.IDLE;
            if (isEnabled()
                    && !appendScheduler.isCopyingDeferred()
                    && !upstreams.usesRelay()
                    && tombstones.maySubscribe(queue, this::createSearchScope, copyEndOffset, this::continueIfIdle)) {
                queue.subscribe(
                        feed,
                        settings.topic().origin().topicId(),
                        settings.getStart(partition.partition()),
                        settings.expectsAllOffsets(partition.partition()));
            }
            if (!appendScheduler.isCopyingDeferred()) {
                upstreams.followPeersIfNeeded();
            }
        }
    }

    private void appendBatch() {
        if (state != State.SCHEDULED) {
            return;
        }
        FencedLog log = getOpenCopy().log();
        if (queue.isEmpty() || log.needsVerification()) {
            continueCopying();
            return;
        }
        state = State.BUSY;
        RecordSelection records = queue.selectRecords(
                Math.min(batchSizeLimit, settings.topic().maxMessageBytes()),
                settings.topic().origin().isCompacted(),
                getOpenCopy().recorder().findUnstoredGaps());
        lastBatch = new BatchSummary(records.getRecordCount(), records.getSize(), records.hasKeylessRecord());
        if (records.hasRecordWithoutTimestamp()) {
            context.requirements().requireRetentionMargin(partition.topic());
        }
        log.appendRecords(records);
    }

    private void startBackoff() {
        state = State.BACKING_OFF;
        long startNanos = context.scheduler().getNanoTime();
        long delayMs = Math.min(backoffMs, MAX_BACKOFF_MS);
        operation = boundary.schedule(Duration.ofMillis(delayMs), () -> finishBackoff(startNanos));
    }

    private void finishBackoff(long startNanos) {
        KafkaException error = appender.findWriteError();
        if (error != null) {
            problems.setError(error);
        }
        boolean delaysResubscription =
                queue.isEmpty() && context.scheduler().getNanoTime() - startNanos < backoffMs * 1_000_000;
        if (error != null || delaysResubscription) {
            operation = boundary.schedule(WRITABILITY_POLL_INTERVAL, () -> finishBackoff(startNanos));
        } else if (openCopy == null) {
            attachTo(requireNonNull(session));
        } else {
            continueCopying();
        }
    }

    /** What the streams of peers know of this writer. */
    private final class ServedCopy implements CopyStates.Writer {
        @Override
        public CopyStates.State getState() {
            return new CopyStates.State(
                    CopyRequests.getMap(getOpenCopy().recorder()),
                    queue.getKnownHistory(),
                    queue.hasCaughtUp() ? queue.getCaughtUpNanos() : Long.MIN_VALUE,
                    upstreams.waitsForDisconnectedPeer() ? null : queue.findQueuedEnd(),
                    upstreams.isServedByOrigin() && !isBlocked(),
                    fenceRequest != FenceRequest.NONE,
                    tombstones.findCopiedTombstones());
        }

        @Override
        public void requestFence() {
            if (fenceRequest == FenceRequest.NONE && getOpenCopy().log().admitsPredecessor()) {
                fenceRequest = FenceRequest.WAITING;
                boundary.execute(PartitionWriter.this::continueIfIdle);
            }
        }
    }
}
