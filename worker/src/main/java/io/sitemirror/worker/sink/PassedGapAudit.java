package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.CopyListener;
import io.sitemirror.worker.feed.CopyRequest;
import io.sitemirror.worker.feed.CopyStart;
import io.sitemirror.worker.feed.CopySubscription;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.source.CopyLookup;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.topic.RemoteTopic;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Verifies, after a partition has passed a gap, that no peer holds lost records which the copy lacks. Each peer names the last
 * record of its lost tails and former topics, and the copy is searched for those. That relies on none of the answers at the gap.
 *
 * <p>The incident of an unanswered gap stays until such an audit. A former owner may have passed a gap without
 * one, so each owner also audits once.
 */
final class PassedGapAudit implements PeerSearch.Listener {
    private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** A record of {@code peer} that the copy lacked when it ended at {@code position}. */
    private record Suspect(
            String peer, RecordFingerprint record, @Nullable OriginPosition position, long foundNanos) {}

    private final Queue<String> remainingPeers = new ArrayDeque<>();
    private final SinkContext context;
    private final RecordQueue queue;
    private final PartitionProblems problems;
    private final Supplier<CopySettings> settings;
    private final Supplier<SearchScope> scopes;
    private final Supplier<@Nullable CopyRequest> requests;
    private final Consumer<Runnable> guard;
    private final PeerAdoptionCheck adoptions;
    private @Nullable PeerSearch search;
    private @Nullable CopyLookup lookup;

    /** The incident that the current round settles. */
    private @Nullable Incident incident;

    private List<Suspect> suspects = new ArrayList<>();
    private List<Suspect> previousSuspects = List.of();
    private boolean started;
    private boolean due;
    private boolean undecided;
    private boolean waitsForPeer;
    private long nextRoundNanos;

    PassedGapAudit(
            SinkContext context,
            RecordQueue queue,
            PartitionProblems problems,
            Supplier<CopySettings> settings,
            Supplier<SearchScope> scopes,
            Supplier<@Nullable CopyRequest> requests,
            Consumer<Runnable> guard) {
        this.context = context;
        this.queue = queue;
        this.problems = problems;
        this.settings = settings;
        this.scopes = scopes;
        this.requests = requests;
        this.guard = guard;
        adoptions = new PeerAdoptionCheck(problems);
        nextRoundNanos = context.scheduler().getNanoTime();
    }

    /** See {@link PeerAdoptionCheck#getHolder}. */
    @Nullable
    String getAdoptedRecordHolder() {
        return adoptions.getHolder();
    }

    /** The audit starts once the copy is current again. */
    void requestAudit() {
        if (!due) {
            due = true;
            nextRoundNanos = context.scheduler().getNanoTime() + INTERVAL_NANOS;
        }
    }

    /**
     * Returns whether a round starts that may report a record, which the peers should first be asked to send.
     *
     * @param waits whether the copy waits for a peer, and has therefore not passed its records
     */
    boolean runMaintenance(long nowNanos, boolean waits) {
        waitsForPeer = waits;
        if (adoptions.getHolder() != null) {
            adoptions.checkCopy(
                    getMap(),
                    settings.get(),
                    queue.getOrigin().partition(),
                    isOriginGone() && !waits && queue.isEmpty());
        }
        if (search != null && !search.advance()) {
            onFinished();
        }
        if (search != null || lookup != null || nowNanos - nextRoundNanos < 0 || !problems.areIncidentsLoaded()) {
            return false;
        }
        nextRoundNanos = nowNanos + INTERVAL_NANOS;
        if (!started) {
            started = true;
            requestAudit();
            return false;
        }
        incident = problems.findUnansweredGap();
        boolean current = queue.hasCaughtUp() && nowNanos - queue.getCaughtUpNanos() < INTERVAL_NANOS;
        if (incident == null && !(due && (current || !suspects.isEmpty() || isOriginGone()))) {
            return false;
        }
        List<String> peers = context.peers().getPeers(queue.getOrigin());
        if (!peers.stream().allMatch(context.peers()::isConnected)) {
            return false;
        }
        due = false;
        undecided = false;
        previousSuspects = suspects;
        suspects = new ArrayList<>();
        remainingPeers.addAll(peers);
        askNextPeer();
        return !previousSuspects.isEmpty();
    }

    void cancel() {
        due |= search != null || lookup != null;
        if (search != null) {
            search.cancel();
            search = null;
        }
        if (lookup != null) {
            lookup.cancel();
            lookup = null;
        }
        remainingPeers.clear();
    }

    @Override
    public @Nullable CopyListener onFound(PeerSearch.Query query, CopySubscription subscription, CopyStart start) {
        search = null;
        lookUpRecords(query.peer(), start.lastRecords());
        return null;
    }

    @Override
    public void onNoRecords(PeerSearch.Query query, CopyListener.End end) {
        undecided |= end != CopyListener.End.COMPLETE && end != CopyListener.End.UNSUPPORTED;
    }

    @Override
    public void onAdoptedRecords(String peer, OriginPosition adoptedEnd) {
        adoptions.addAnswer(peer, adoptedEnd);
    }

    @Override
    public void onHolder(String peer) {
        undecided = true;
        onFinished();
    }

    @Override
    public void onFinished() {
        search = null;
        askNextPeer();
    }

    private void askNextPeer() {
        String peer = remainingPeers.poll();
        CopyRequest request = peer == null ? null : requests.get();
        if (peer != null && request != null) {
            List<PeerSearch.Query> queries = List.of(new PeerSearch.Query(peer, request.asAudit()));
            search = new PeerSearch(context, queue.getOrigin(), queries, false, guard, this);
            if (!search.advance()) {
                onFinished();
            }
        } else {
            undecided |= peer != null;
            remainingPeers.clear();
            finishRound();
        }
    }

    private void lookUpRecords(String peer, List<RecordFingerprint> records) {
        lookup = null;
        if (records.isEmpty()) {
            askNextPeer();
            return;
        }
        RecordFingerprint record = records.get(0);
        OriginPosition position = queue.getCopiedPosition();
        SearchScope scope = scopes.get();
        boolean compacted = settings.get().topic().origin().isCompacted();
        lookup = new CopyLookup(scope.reader(), scope.copy(), getMap(), compacted, record, result -> {
            undecided |= result == CopyLookup.Result.UNKNOWN;
            if (result == CopyLookup.Result.MISSING && isExpected(record.coordinates())) {
                suspects.add(
                        new Suspect(peer, record, position, context.scheduler().getNanoTime()));
            }
            lookUpRecords(peer, records.subList(1, records.size()));
        });
        lookup.scanNextSegment();
    }

    /** Returns false for a record that may precede the copy's start, its map's first segment or its adopted records' end. */
    private boolean isExpected(OriginHeader record) {
        OffsetMap map = getMap();
        RemoteTopic topic = settings.get().topic();
        int index = queue.getOrigin().partition();
        if (map.hasEvictedSegments() || map.segments().isEmpty()) {
            return incident != null;
        }
        OriginPosition start = map.segments().get(0).start();
        return (settings.get().getStart(index).equals(StartPosition.EARLIEST)
                        && !topic.history().lateStart()
                        && !topic.adoptedPrefixes().containsKey(index))
                || (start.topicId().equals(record.topicId())
                        ? record.offset() >= start.offset()
                        : map.segments().stream()
                                .anyMatch(segment -> segment.start().topicId().equals(record.topicId())));
    }

    private void finishRound() {
        nextRoundNanos = context.scheduler().getNanoTime() + INTERVAL_NANOS;
        if (undecided || !suspects.stream().allMatch(this::isPassed)) {
            due = true;
            return;
        }
        if (!suspects.isEmpty()) {
            Suspect last = suspects.get(suspects.size() - 1);
            problems.reportPassedRecords(last.peer(), last.record());
            suspects = new ArrayList<>();
        }
        if (incident != null) {
            problems.withdrawIncident(incident);
        }
    }

    /** A record that two rounds have missed will not arrive if the copy was current between them, or rests at a later record or without an origin. */
    private boolean isPassed(Suspect suspect) {
        RecordFingerprint lastRecord = queue.getLastRecord();
        return !waitsForPeer
                && previousSuspects.stream()
                        .filter(previous -> previous.record().equals(suspect.record()))
                        .anyMatch(previous -> queue.isAcceptedByOrigin(suspect.foundNanos())
                                ? queue.getCaughtUpNanos() > previous.foundNanos()
                                : queue.isEmpty()
                                        && Objects.equals(previous.position(), suspect.position())
                                        && (isOriginGone()
                                                || (lastRecord != null
                                                        && lastRecord.timestamp()
                                                                >= suspect.record()
                                                                        .timestamp())));
    }

    private boolean isOriginGone() {
        return !settings.get().topic().exported() && settings.get().isEnabledForPeers();
    }

    private OffsetMap getMap() {
        return CopyRequests.getMap(scopes.get().recorder());
    }
}
