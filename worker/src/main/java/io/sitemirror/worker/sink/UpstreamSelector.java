package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.FeedProtocol;
import io.sitemirror.worker.feed.OriginState;
import io.sitemirror.worker.feed.OriginState.Verdict;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.TargetCopy;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.RecordQueue.Gap;
import io.sitemirror.worker.sink.divergence.Divergence;
import io.sitemirror.worker.sink.divergence.DivergenceResolver;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.PartitionProblems;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one partition is copied from a peer instead of its origin: before the copy passes a {@link Gap}, and
 * while the origin does not serve it. After a peer's stream, the writer subscribes at the origin again.
 */
final class UpstreamSelector implements PeerSearch.Listener {
    private static final long MIN_RETRY_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_RETRY_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** A peer's copy of a deleted topic rarely grows, and the copies of such topics can be many. */
    private static final long MAX_DELETED_TOPIC_RETRY_INTERVAL_NANOS =
            Duration.ofMinutes(1).toNanos();

    /** One of several peers is followed for this long, because another one may have more records by then. */
    private static final long ROTATION_INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();

    /** A relay that cannot serve for this long is bypassed, for {@link #RELAY_RETRY_INTERVAL_NANOS}. */
    private static final long RELAY_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

    private static final long RELAY_RETRY_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

    private static final long INQUIRY_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long MAX_CURRENT_LAG_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MIN_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

    /** A late worker makes all partitions lag at once, and their checks would make it late again. */
    private static final long LAG_CHECK_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private final SinkContext context;
    private final RecordQueue queue;
    private final PartitionProblems problems;
    private final Supplier<CopySettings> settings;
    private final Supplier<SearchScope> scopes;
    private final Consumer<Runnable> guard;
    private final Runnable onChange;
    private final PassedGapAudit audit;
    private final CurrentPeriods currentPeriods;
    private final PeerAnswers answers;
    private final SilentPeerWait silentPeerWait;
    private @Nullable PeerSearch search;

    /** The gap that waits for {@link #search}, or null if that is not the reason for the search. */
    private @Nullable Gap heldGap;

    private @Nullable Gap passedGap;

    /** The peer for whose connection or brokers {@link #heldGap} waits without a search. */
    private @Nullable String awaitedHolder;

    private boolean holderWasConnected;

    /** The peer without whose answer {@link #heldGap} is not passed, and whether the current search has failed to get it. */
    private @Nullable String silentPeer;

    private boolean searchLacksAnswer;

    /** Where the copy ended when the search started. */
    private @Nullable OriginPosition searchPosition;

    private long searchNanos;
    private long nextSearchNanos;
    private long retryIntervalNanos = MIN_RETRY_INTERVAL_NANOS;

    /** Whether the search, or the stream that it found, follows a peer until the origin returns. */
    private boolean following;

    /** Whether the search or stream is that of a relay, while the origin is connected too. */
    private boolean relayed;

    private @Nullable CopySubscription stream;
    private @Nullable String streamPeer;

    /** Where one peer's stream has replaced another's. That happens once, or two peers could replace each other for ever. */
    private @Nullable OriginPosition replacedPosition;

    private long nextRelayNanos;
    private boolean hasSeveralPeers;

    /** How many followed peers have stalled since the origin last served the partition. Each passes the turn to the next. */
    private int stalledPeerCount;

    /** Whether the search has given up on a peer whose answer is still awaited. */
    private boolean skipsAwaitedPeer;

    /** The peer whose complete stream has been the result of the last search. */
    private @Nullable String completedPeer;

    /** Whether an audit has followed the deletion of the origin topic, after which no gap requests one. */
    private boolean endAudited;

    /** The peers must be asked, or asked again, whether they got further than the origin's log now ends. */
    private boolean tailUnchecked = true;

    /** The copy has lagged since they were last asked that. */
    private boolean hasLagged;

    /** When they were last asked that, or null if the origin has stalled or a peer has sent records since. */
    private @Nullable Long tailCheckNanos;

    /** Whether the search is that check. The peer's lost tails of earlier times also extend beyond the copy's end. */
    private boolean checksTail;

    /** Whether the search began because a connected origin was slow. That may have ended long before the peer's stream. */
    private boolean searchesInStall;

    private long idleOffset = -1;
    private long idleSinceNanos;

    /** A peer that holds records which this copy lacks, while the origin does not serve them. */
    private @Nullable String longerCopySite;

    /** {@code scopes} is used only between a takeover and the next {@link #reset}. {@code guard} runs each event of a peer. */
    UpstreamSelector(
            SinkContext context,
            RecordQueue queue,
            PartitionProblems problems,
            Supplier<CopySettings> settings,
            Supplier<SearchScope> scopes,
            Consumer<Runnable> guard,
            Runnable onChange) {
        this.context = context;
        this.queue = queue;
        this.problems = problems;
        this.settings = settings;
        this.scopes = scopes;
        this.guard = guard;
        this.onChange = onChange;
        audit = new PassedGapAudit(
                context, queue, problems, settings, scopes, () -> createRequest(Verdict.NONE, null, null), guard);
        currentPeriods = new CurrentPeriods(context.peers(), queue.getOrigin());
        answers = new PeerAnswers(context.peers(), queue.getOrigin());
        silentPeerWait = new SilentPeerWait(context, queue);
        silentPeerWait.applySettings(settings.get());
        nextRelayNanos = context.scheduler().getNanoTime();
        nextSearchNanos = nextRelayNanos;
        searchNanos = nextRelayNanos;
        idleSinceNanos = nextRelayNanos;
    }

    /** Returns the peer that is known to hold records which this copy lacks and the origin does not serve, or null. */
    @Nullable
    String getLongerCopySite() {
        if (searchesInStall && queue.isServedByPeer()) {
            return null;
        }
        // The end of a stream does not mean that its records are appended. A followed peer's always wait for a moment.
        boolean appending = queue.isServedByPeer() && !queue.isEmpty() && (!following || (heldGap != null && !relayed));
        if (longerCopySite != null || appending) {
            return longerCopySite == null ? streamPeer : longerCopySite;
        }
        return context.peers().isConnected(queue.getOrigin().site()) ? null : audit.getAdoptedRecordHolder();
    }

    /** Returns a peer that may hold records which this copy lacks, at a gap or while the origin is disconnected, or null. */
    @Nullable
    String findAwaitedPeer() {
        if (heldGap != null && silentPeer != null) {
            return silentPeer;
        }
        CopySettings current = settings.get();
        // Such a copy starts wherever the origin resolves its start position.
        boolean awaitsStart = queue.getCopiedPosition() == null
                && current.topic().exported()
                && !current.getStart(getIndex()).equals(StartPosition.EARLIEST);
        return current.isEnabledForPeers() && !awaitsStart ? answers.findAwaitedPeer() : null;
    }

    /** A peer serves further records once the origin cannot. */
    void onExportEnded() {
        silentPeerWait.applySettings(settings.get());
        answers.clear();
        retryImmediately();
        if (following) {
            stopFollowing();
        }
    }

    private void stopFollowing() {
        following = false;
        reset();
        if (queue.isSubscribedToPeer()) {
            queue.unsubscribe();
        }
    }

    /** Returns whether the origin is unreachable, while a peer is connected. */
    boolean isOriginDark() {
        String peer = findPeerToFollow();
        return peer != null && context.peers().isUnreachable(queue.getOrigin().site(), peer);
    }

    boolean isServedByOrigin() {
        return queue.isAcceptedByOrigin(context.scheduler().getNanoTime())
                && context.peers().isConnected(queue.getOrigin().site());
    }

    /** Ends the search. A stream that it has found belongs to the queue. */
    void reset() {
        tailUnchecked |= search != null;
        endSearch();
    }

    void close() {
        reset();
        audit.cancel();
    }

    void runMaintenance(long nowNanos) {
        returnToConnectedOrigin();
        silentPeer = heldGap == null ? null : silentPeer;
        silentPeerWait.applySettings(settings.get());
        currentPeriods.addSample(queue, nowNanos);
        boolean finishesTopic =
                !settings.get().topic().exported() && !following && (search != null || queue.isSubscribedToPeer());
        tailUnchecked |= audit.runMaintenance(nowNanos, heldGap != null || longerCopySite != null || finishesTopic);
    }

    private void endSearch() {
        if (search != null) {
            search.cancel();
            search = null;
        }
        heldGap = null;
        awaitedHolder = null;
    }

    /** Returns whether the peers have been asked at {@code gap}, and starts to ask them otherwise. */
    boolean mayPassGap(Gap gap) {
        audit.requestAudit();
        if (gap.equals(passedGap) || (queue.isServedByPeer() && Objects.equals(gap.position(), replacedPosition))) {
            return true;
        }
        if (!settings.get().isEnabledForPeers()) {
            // A paused copy asks its peers when it continues.
            return context.peers().getPeers(queue.getOrigin()).isEmpty();
        }
        if (!gap.equals(heldGap) || isInquiryDue()) {
            boolean interruptsStream = queue.isSubscribedToPeer();
            boolean wasFollowing = following;
            boolean wasRelayed = relayed;
            startSearch(createRequest(gap), null, true);
            following = interruptsStream && wasFollowing;
            relayed = interruptsStream && wasRelayed;
            heldGap = gap;
        }
        return !isHoldingGap();
    }

    /** Returns whether another peer than the one that sends a stream may hold a tail that the stream leaves out. */
    boolean hasSeveralPeers() {
        return hasSeveralPeers;
    }

    boolean mayResolve(Divergence divergence) {
        return mayPassGap(new Gap(queue.getCopiedPosition(), null, null, divergence));
    }

    /** Returns whether a gap still waits for a peer, even if the queue has dropped the entries after it. */
    boolean isHoldingGap() {
        if (isInquiryDue()) {
            endSearch();
        } else if (heldGap != null && search != null && !search.advance()) {
            finishSearch();
        }
        return heldGap != null;
    }

    /** The queued records are then not appended soon, so no answer to a peer may wait for them. */
    boolean waitsForDisconnectedPeer() {
        String peer = longerCopySite != null ? longerCopySite : silentPeer;
        return heldGap != null && peer != null && !context.peers().isConnected(peer);
    }

    private boolean isInquiryDue() {
        return awaitedHolder != null
                && ((!holderWasConnected && context.peers().isConnected(awaitedHolder))
                        || context.scheduler().getNanoTime() - searchNanos >= INQUIRY_INTERVAL_NANOS);
    }

    /** Returns whether the partition is copied from a link's relay, and has no subscription at its connected origin. */
    boolean usesRelay() {
        return findRelay() != null;
    }

    private @Nullable String findRelay() {
        String relay = context.peers().findRelay(queue.getOrigin());
        return relay != null
                        && context.scheduler().getNanoTime() - nextRelayNanos >= 0
                        && queue.getCopiedPosition() != null
                        && settings.get().isEnabled(getIndex())
                        && context.peers().isConnected(relay)
                        && context.peers().isConnected(queue.getOrigin().site())
                ? relay
                : null;
    }

    private void bypassRelay() {
        nextRelayNanos = context.scheduler().getNanoTime() + RELAY_RETRY_INTERVAL_NANOS;
    }

    /** Leaves a relay that does not serve, and the origin once the relay may serve again. */
    private void updateRelay() {
        long unavailableNanos = search != null ? context.scheduler().getNanoTime() - searchNanos : 0;
        if (stream != null && queue.isSubscribedToPeer()) {
            unavailableNanos = stream.getUnavailableNanos();
        }
        if (relayed && unavailableNanos >= RELAY_TIMEOUT_NANOS) {
            bypassRelay();
        }
        if (!usesRelay()) {
            relayed = false;
        } else if (!queue.isSubscribedToPeer() && heldGap == null) {
            queue.unsubscribe();
        }
    }

    /** Ends the following of a peer once the origin serves the partition again, or once another peer has its turn. */
    void returnToConnectedOrigin() {
        if (context.scheduler().getNanoTime() - queue.getCaughtUpNanos() > MAX_CURRENT_LAG_NANOS) {
            hasLagged = true;
            idleSinceNanos = context.scheduler().getNanoTime();
        }
        updateRelay();
        boolean originServes = settings.get().isEnabled(getIndex())
                && context.peers().isConnected(queue.getOrigin().site());
        if (originServes) {
            stalledPeerCount = 0;
        }
        if (following && !relayed && (originServes || answers.isRequestOutdated(searchNanos) || isRotationDue())) {
            stalledPeerCount += !originServes && isFollowedPeerStalled() ? 1 : 0;
            stopFollowing();
            longerCopySite = originServes ? null : longerCopySite;
        } else if (originServes
                && longerCopySite != null
                && heldGap == null
                && queue.getCaughtUpNanos() > searchNanos) {
            longerCopySite = null;
        }
    }

    /** Each peer is tried once without waiting for the interval. If all of them stall, the origin serves none. */
    private boolean isRotationDue() {
        return ((hasSeveralPeers || skipsAwaitedPeer)
                        && context.scheduler().getNanoTime() - searchNanos > ROTATION_INTERVAL_NANOS)
                || (hasSeveralPeers
                        && isFollowedPeerStalled()
                        && stalledPeerCount < listConnectedPeers().size() - 1);
    }

    /** A followed peer reports a stall while it receives no records from the origin. */
    private boolean isFollowedPeerStalled() {
        long unavailableNanos = search != null ? search.getFollowUnavailableNanos() : 0;
        if (stream != null && queue.isSubscribedToPeer()) {
            unavailableNanos = stream.getUnavailableNanos();
        }
        return unavailableNanos >= FeedProtocol.STALL_INTERVAL_NANOS;
    }

    /** Asks the peers if the origin does not serve the partition. The queue must be empty. */
    void followPeersIfNeeded() {
        if (search != null && (!Objects.equals(searchPosition, queue.getCopiedPosition()) || !search.advance())) {
            finishSearch();
        }
        if (search != null || queue.isSubscribedToPeer() || !settings.get().isEnabledForPeers()) {
            return;
        }
        OriginPartition origin = queue.getOrigin();
        boolean exported = settings.get().isEnabled(getIndex());
        String relay = findRelay();
        if (relay != null) {
            // A block of the origin would outdate the request.
            queue.unsubscribe();
            startSearch(createRequest(Verdict.NONE, null, null), relay, false);
            relayed = true;
        } else if (exported && context.peers().isConnected(origin.site())) {
            retryImmediately();
            endAudited = false;
            boolean stalled = queue.takeOriginStall();
            tailCheckNanos = stalled ? null : tailCheckNanos;
            if (stalled || isTailCheckDue()) {
                startSearch(createRequest(stalled ? Verdict.NONE : Verdict.ACCEPTED, null, null), null, false);
                checksTail = !stalled;
                searchesInStall = stalled;
            }
        } else if ((context.scheduler().getNanoTime() - nextSearchNanos >= 0 || answers.isRequestOutdated(searchNanos))
                && context.peers().getPeers(origin).stream()
                        .anyMatch(peer -> context.peers().isConnected(peer)
                                && (!exported || context.peers().isUnreachable(origin.site(), peer)))) {
            startSearch(
                    createRequest(exported ? Verdict.NONE : Verdict.GONE, null, null),
                    exported ? findPeerToFollow() : null,
                    false);
        }
        if (search != null && !search.advance()) {
            finishSearch();
        }
    }

    @Override
    public @Nullable CopyListener onFound(PeerSearch.Query query, CopySubscription subscription, CopyStart start) {
        // Nothing resolves a divergence of a deleted topic.
        boolean resolved = queue.getUnresolvedDivergence() == null
                || query.request().origin().verdict() == Verdict.GONE;
        boolean current = Objects.equals(searchPosition, queue.getCopiedPosition())
                && (heldGap != null || (queue.isEmpty() && resolved));
        Gap gap = heldGap;
        if (gap != null && searchLacksAnswer && silentPeer != null) {
            // The stream can lead past the gap.
            reportUnansweredGap(gap, query.request().position(), silentPeer);
        }
        silentPeer = null;
        search = null;
        heldGap = null;
        if (!current) {
            return null;
        }
        replacedPosition = gap != null && queue.isServedByPeer() ? gap.position() : null;
        streamPeer = query.peer();
        tailCheckNanos = null;
        following &= gap == null;
        relayed &= gap == null;
        stream = subscription;
        longerCopySite = query.request().follow() ? null : query.peer();
        queue.continueFromPeer(subscription, settings.get().topic().origin().topicId(), start);
        boolean growing = query.peer().equals(completedPeer) && start.restart() == null && start.lossEnd() == null;
        completedPeer = null;
        return new PeerStream(query, gap, start.lossEnd(), growing);
    }

    @Override
    public void onNoRecords(PeerSearch.Query query, CopyListener.End end) {
        boolean unreachable = end == CopyListener.End.UNREACHABLE;
        tailUnchecked |= unreachable;
        skipsAwaitedPeer |= unreachable && answers.isAwaited(query.peer());
        if (!unreachable) {
            addAnswer(query);
        }
        if (query.request().origin().verdict() == Verdict.GONE && !endAudited) {
            endAudited = true;
            audit.requestAudit();
        }
        if (!query.request().acceptsGap()) {
            return;
        }
        OriginPosition position = query.request().position();
        if (heldGap != null && unreachable) {
            OffsetMap map = CopyRequests.getMap(scopes.get().recorder());
            if (silentPeerWait.isRequired(heldGap, query.peer(), settings.get(), map)) {
                silentPeer = query.peer();
                searchLacksAnswer = true;
            } else {
                reportUnansweredGap(heldGap, position, query.peer());
            }
        } else if (heldGap != null && end == CopyListener.End.UNSERVED_RECORDS && isFormerTopic(position)) {
            problems.reportUnfinishedTopic(position, query.peer(), true);
        } else if (heldGap == null
                && end == CopyListener.End.UNSERVED_RECORDS
                && !checksTail
                && !(searchesInStall && query.request().target().lastRecord() == null)) {
            longerCopySite = query.peer();
        }
    }

    /** Only a request for all records counts. */
    private void addAnswer(PeerSearch.Query query) {
        OriginState origin = query.request().origin();
        if (query.request().acceptsGap()
                && origin.start() == null
                && (origin.verdict() == Verdict.NONE || origin.verdict() == Verdict.GONE)
                && origin.successor() == null) {
            answers.addAnswer(query.peer(), searchNanos, context.scheduler().getNanoTime());
        }
    }

    /** Deleted offsets have an incident of their own, and nothing precedes a log's first leader epoch. */
    private void reportUnansweredGap(Gap gap, OriginPosition requestPosition, String peer) {
        if (isFormerTopic(requestPosition)) {
            problems.reportUnfinishedTopic(requestPosition, peer, false);
            return;
        }
        OriginPosition position = gap.position();
        OriginState.Successor successor = gap.successor();
        // Each owner of a copy without later records compares the last adopted one. That is no sign of a loss.
        if (gap.divergence() != null
                && DivergenceResolver.concernsAdoptedRecord(
                        gap.divergence(),
                        settings.get().topic().adoptedPrefixes().get(getIndex()),
                        scopes.get().recorder())) {
            return;
        }
        if (position != null && successor != null && isCleanElection(position, successor)) {
            return;
        }
        if (position != null && (gap.divergence() != null || (successor != null && successor.leaderEpoch() > 0))) {
            problems.reportUnansweredGap(position.offset(), peer);
        } else if (position == null && !queue.getKnownHistory().lostEntries().isEmpty()) {
            problems.reportUnansweredGap(0, peer);
        }
    }

    private boolean isFormerTopic(OriginPosition position) {
        return !position.topicId().equals(settings.get().topic().origin().topicId());
    }

    /** An equal epoch is that of a second question, after a first one without a record. */
    private boolean isCleanElection(OriginPosition position, OriginState.Successor successor) {
        return settings.get().topic().origin().hasCleanElections()
                && position.leaderEpoch() >= 0
                && (successor.leaderEpoch() == position.leaderEpoch() + 1
                        || successor.leaderEpoch() == position.leaderEpoch());
    }

    @Override
    public void onAdoptedRecords(String peer, OriginPosition adoptedEnd) {
        audit.onAdoptedRecords(peer, adoptedEnd);
    }

    @Override
    public void onHolder(String peer) {
        waitForPeer(peer);
        longerCopySite = peer;
    }

    private void waitForPeer(String peer) {
        search = null;
        awaitedHolder = peer;
        holderWasConnected = context.peers().isConnected(peer);
    }

    @Override
    public void onFinished() {
        finishSearch();
        onChange.run();
    }

    /** Without a later write, no new leader epoch shows that the origin has lost a tail which this copy never received. */
    private boolean isTailCheckDue() {
        long nowNanos = context.scheduler().getNanoTime();
        // The request tells the peer that the origin has accepted the position.
        if (!(tailUnchecked || isLagCheckDue(nowNanos)) || queue.getCopiedPosition() == null || !isServedByOrigin()) {
            return false;
        }
        if (idleOffset != queue.getCopiedOffset()) {
            idleOffset = queue.getCopiedOffset();
            idleSinceNanos = nowNanos;
        }
        if (queue.getCaughtUpNanos() - idleSinceNanos < MIN_IDLE_NANOS
                || context.peers().getPeers(queue.getOrigin()).stream().noneMatch(context.peers()::isConnected)) {
            return false;
        }
        tailUnchecked = false;
        hasLagged = false;
        tailCheckNanos = nowNanos;
        idleSinceNanos = nowNanos;
        return true;
    }

    private boolean isLagCheckDue(long nowNanos) {
        return hasLagged
                && (tailCheckNanos == null
                        || nowNanos - tailCheckNanos >= LAG_CHECK_INTERVAL_NANOS
                        || context.peers()
                                                .getConnectionChangeNanos(
                                                        queue.getOrigin().site())
                                        - tailCheckNanos
                                > 0);
    }

    private int getIndex() {
        return queue.getOrigin().partition();
    }

    private @Nullable CopyRequest createRequest(Gap gap) {
        Divergence divergence = gap.divergence();

        if (divergence != null) {
            return createRequest(
                    divergence.provesLoss(settings.get().topic().origin().isCompacted())
                            ? Verdict.DIVERGED
                            : Verdict.NONE,
                    null,
                    null);
        }
        // An origin that has deleted the position cannot validate it.
        return createRequest(gap.start() == null ? Verdict.ACCEPTED : Verdict.NONE, gap.start(), gap.successor());
    }

    /** Returns null if the partition has no peer, or no peer could tell which records the copy needs. */
    private @Nullable CopyRequest createRequest(
            Verdict verdict, @Nullable OriginPosition start, OriginState.@Nullable Successor successor) {
        CopySettings current = settings.get();
        if (context.peers().getPeers(queue.getOrigin()).isEmpty()) {
            return null;
        }
        Uuid topicId = current.topic().origin().topicId();
        OriginPosition position = queue.getCopiedPosition();
        OffsetMap map = CopyRequests.getMap(scopes.get().recorder());
        // Only the origin resolves another start position. Once it is gone, the copy gets all that a peer holds.
        boolean startsAtEarliest = current.getStart(getIndex()).equals(StartPosition.EARLIEST)
                || (position == null && verdict == Verdict.GONE);
        if (position != null && current.topic().adoptedPrefixes().containsKey(getIndex())) {
            // The end of the adopted records is a start position, once the origin has confirmed it.
            startsAtEarliest = current.findUnconfirmedPrefix(
                            getIndex(), position, scopes.get().recorder())
                    != null;
            if (startsAtEarliest
                    && verdict != Verdict.GONE
                    && position.topicId().equals(topicId)) {
                return null;
            }
        }
        TargetCopy target = null;
        if (position == null) {
            position = new OriginPosition(topicId, OriginPosition.UNKNOWN_EPOCH, 0);
            target = startsAtEarliest ? TargetCopy.createEmpty(true) : null;
        } else if (!map.segments().isEmpty() && map.progress().originEnd().offset() == position.offset()) {
            // The queue's position can have an earlier leader epoch than the map's, if the origin has forgotten the
            // latter.
            target = CopyRequests.describeCopy(
                    map,
                    queue.getKnownHistory(),
                    startsAtEarliest,
                    queue.getHeldRecords().getDeclinedRecords());
        }
        if (target == null) {
            return null;
        }
        OriginState origin = new OriginState(
                verdict,
                start,
                successor,
                target.hasTopic(topicId) ? null : topicId,
                isServedByOrigin(),
                currentPeriods.findCurrentAgeMs(context.scheduler().getNanoTime()),
                queue.findNeededTombstones());
        return new CopyRequest(position, target, origin, target.lastRecord() == null || !queue.mayMissTombstones());
    }

    private @Nullable String findPeerToFollow() {
        List<String> peers = listConnectedPeers();
        return peers.isEmpty() ? null : peers.get(peers.size() - 1 - stalledPeerCount % peers.size());
    }

    private List<String> listConnectedPeers() {
        return context.peers().getPeers(queue.getOrigin()).stream()
                .filter(context.peers()::isConnected)
                .toList();
    }

    /**
     * The stream of {@code followedPeer}, which is asked last, continues when its copy grows. Such a request has no answer while
     * there are no records, so an awaited peer gets a plain one first.
     */
    private void startSearch(@Nullable CopyRequest request, @Nullable String followedPeer, boolean atGap) {
        reset();
        OriginPartition origin = queue.getOrigin();
        List<String> peers = context.peers().getPeers(origin);
        List<PeerSearch.Query> queries = new ArrayList<>();
        if (request != null) {
            if (peers.size() > 1) {
                peers.forEach(peer -> queries.add(new PeerSearch.Query(peer, request.withoutGap())));
            }

            peers.stream()
                    .filter(peer -> !peer.equals(followedPeer) || answers.isAwaited(peer))
                    .forEach(peer -> queries.add(new PeerSearch.Query(peer, request)));
            if (followedPeer != null) {
                queries.add(new PeerSearch.Query(followedPeer, request.withFollow()));
            }
        }
        following = followedPeer != null;
        relayed = false;
        checksTail = false;
        skipsAwaitedPeer = false;
        searchLacksAnswer = false;

        searchesInStall = false;
        hasSeveralPeers = peers.size() > 1;
        searchPosition = queue.getCopiedPosition();
        searchNanos = context.scheduler().getNanoTime();
        search = new PeerSearch(context, origin, queries, atGap, guard, this);
    }

    private void finishSearch() {
        if (heldGap != null && searchLacksAnswer && silentPeer != null) {
            waitForPeer(silentPeer);
            return;
        }
        silentPeer = null;
        queue.getHeldRecords().clearDeclinedRecords();
        completedPeer = null;
        if (heldGap != null) {
            passedGap = heldGap;
        } else {
            delayNextSearch();
        }
        endSearch();
    }

    private void retryImmediately() {
        nextSearchNanos = context.scheduler().getNanoTime();
        retryIntervalNanos = MIN_RETRY_INTERVAL_NANOS;
    }

    private void delayNextSearch() {
        if (relayed) {
            bypassRelay();
        }
        nextSearchNanos = context.scheduler().getNanoTime() + retryIntervalNanos;
        retryIntervalNanos = Math.min(
                2 * retryIntervalNanos,
                settings.get().isEnabled(getIndex())
                        ? MAX_RETRY_INTERVAL_NANOS
                        : MAX_DELETED_TOPIC_RETRY_INTERVAL_NANOS);
    }

    /** Passes a peer's stream to the queue. */
    private final class PeerStream implements CopyListener {
        private final PeerSearch.Query query;
        private final String peer;
        private final @Nullable Gap gap;

        /** Whether the stream continues a complete one. The peer is then appending, so no later segment follows. */
        private final boolean growing;

        /** The first history event applies it, so that the loss is recorded in the peer's history. */
        private @Nullable OriginPosition lossEnd;

        private boolean hasBlocks;

        PeerStream(PeerSearch.Query query, @Nullable Gap gap, @Nullable OriginPosition lossEnd, boolean growing) {
            this.query = query;
            this.gap = gap;
            this.growing = growing;
            peer = query.peer();
            this.lossEnd = lossEnd;
        }

        @Override
        public void onFound(CopyStart start) {
            throw new IllegalStateException("Site " + peer + " has accepted the subscription twice");
        }

        @Override
        public void onHistory(OriginHistory history, long segmentHistoryId) {
            OriginPosition pendingLossEnd = lossEnd;
            lossEnd = null;
            queue.addPeerHistory(history, segmentHistoryId, pendingLossEnd);
        }

        @Override
        public void onBlock(RecordBlock block) {
            hasBlocks = true;
            longerCopySite =
                    !relayed && block.endOffset() > block.nextPosition().offset() ? peer : null;
            queue.onBlock(block);
        }

        @Override
        public void onEnd(End end) {
            tailUnchecked |= end == End.INTERRUPTED;
            if (end != End.INTERRUPTED) {
                completedPeer = peer;
                if (!hasBlocks || growing) {
                    addAnswer(query);
                }
                longerCopySite = end == End.UNSERVED_RECORDS ? peer : null;
                queue.getHeldRecords().completePeerStream();
            }
            if (hasBlocks || end == End.INTERRUPTED) {
                retryImmediately();
            } else {
                // The same question would get the same empty stream.
                passedGap = gap == null ? passedGap : gap;
                delayNextSearch();
            }
            queue.unsubscribe();
            onChange.run();
        }
    }
}
