package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.offsetsync.log.EpochMonitor;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.MapRecovery;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.log.TailProbe;
import io.sitemirror.worker.offsetsync.log.UnmappedTail;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.Segment;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import io.sitemirror.worker.offsetsync.search.AdoptedPositionSearch;
import io.sitemirror.worker.offsetsync.search.CopySearch;
import io.sitemirror.worker.offsetsync.search.EvictedSegmentSearch;
import io.sitemirror.worker.offsetsync.search.GapSearch;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.search.HeaderSearch;
import io.sitemirror.worker.offsetsync.search.HistoryMatch;
import io.sitemirror.worker.offsetsync.store.RangeArchive;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.proto.CopyEnd;
import io.sitemirror.worker.proto.LogDescription;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Translates for a copy. A stored map is used directly only if its writer confirmed it in the log's current leader
 * epoch; any other is first validated against the log. Records whose syncs are late are mapped from their headers.
 */
final class CopyTranslator extends PartitionTranslator implements TailProbe.Listener {
    /** Longer than the delay of progress records, which usually makes the lookup unnecessary. */
    private static final Duration END_LOOKUP_DELAY = Duration.ofSeconds(2);

    private final @Nullable AdoptedPositionSearch adoptedRecords;
    private final CopyEndValidation endValidation = new CopyEndValidation();
    private final HeaderSearch headers;
    private final EvictedSegmentSearch evictedSegments;
    private final @Nullable AdoptedPrefix prefix;
    private final SyncStore store;
    private final CopyId copy;
    private Uuid originTopicId;
    private boolean compacted;
    private boolean storeLoaded;
    private boolean inexactBeforeLoad;

    /** Whether the last scan of the headers found no copied record. */
    private boolean foundEmpty;

    private TailProbe tailProbe;

    /** A map with records beyond the stored one, valid in the current leader epoch. */
    private @Nullable OffsetMap headerMap;

    private OffsetMap storedMap;
    private boolean storedMapExtended;
    private UnmappedTail unmappedTail;
    /** The stored version from which {@code search} was derived. */
    private @Nullable SyncVersion validatedVersion;

    private @Nullable CopySearch search;
    private boolean validating;

    /** The highest offset of a group that has been compared with the log end in this leader epoch. */
    private long checkedGroupOffset;

    private boolean endLookupPending;

    CopyTranslator(
            PartitionReader reader,
            LeaderEpochs leaderEpochs,
            EpochMonitor epochMonitor,
            HeaderCache.Budget headerBudget,
            RemoteTopic topic,
            SyncStore store,
            OffsetTranslator.ChangeListener changeListener) {
        super(reader, leaderEpochs, epochMonitor, store.getHistories(), END_LOOKUP_DELAY, changeListener);
        this.headers = new HeaderSearch(reader, log, headerBudget, this::onLookupComplete);
        this.evictedSegments = new EvictedSegmentSearch(reader, log, this::onLookupComplete);
        this.originTopicId = topic.origin().topicId();
        this.compacted = topic.origin().isCompacted();
        this.copy = CopyId.of(reader.getPartition());
        this.prefix = topic.adoptedPrefixes().get(copy.partition());
        this.adoptedRecords = prefix == null ? null : new AdoptedPositionSearch(reader, prefix, this::onInvalidation);
        this.store = store;
        this.storedMap = store.getIndex().getMap(copy);
        this.unmappedTail = new UnmappedTail(reader, this::onLookupComplete);
        this.tailProbe = new TailProbe(reader, this);
    }

    void setOrigin(OriginTopic origin) {
        compacted = origin.isCompacted();
        if (!origin.topicId().equals(originTopicId)) {
            originTopicId = origin.topicId();
            onInvalidation();
        }
    }

    /** Records that the index has loaded the copy's partition of the sync topic. */
    void onStoreLoaded() {
        storeLoaded = true;
        loadStoredMap();
        if (inexactBeforeLoad) {
            onInvalidation();
        }
    }

    CopyEnd.@Nullable Builder describeUnvalidatedEnd() {
        return search == null ? null : endValidation.describeEnd(search.map());
    }

    void applyEndVerdict(CopyEnd verdict) {
        endValidation.applyVerdict(verdict);
        onLookupComplete();
    }

    /** See {@link OffsetTranslator#findContinuedRecord}. */
    long findContinuedRecord(CopyEnd end) {
        prepareQuery();
        CopySearch currentSearch = log.isLoaded() ? getSearch() : null;
        if (currentSearch == null) {
            return -1;
        }
        Uuid topicId = TopicIds.fromProto(end.getTopicId());
        LocalPosition record = currentSearch.findLocalPosition(
                new OriginPosition(topicId, end.getLeaderEpoch(), end.getLastRecordOffset()), false);
        ConvertedCommit next =
                record == null || record.offset() >= currentSearch.map().getRecordsEndOffset()
                        ? null
                        : currentSearch.convertOffset(record.offset() + 1);
        if (record == null
                || next == null
                || !next.position().topicId().equals(topicId)
                || next.position().leaderEpoch() > end.getLeaderEpoch()
                || next.position().offset() != end.getLastRecordOffset() + 1) {
            return -1;
        }
        int segmentIndex = currentSearch.map().findSegmentIndex(record.offset());
        return segmentIndex >= 0
                        && currentSearch.map().getSegmentEnd(segmentIndex).leaderEpoch() >= end.getPositionEpoch()
                ? record.offset()
                : -1;
    }

    void onMapExtended() {
        storedMapExtended = true;
        tailProbe.onSyncReceived();
        onLookupComplete();
    }

    @Override
    public long getMappedEndOffset() {
        return storeLoaded ? storedMap.progress().copyEndOffset() : -1;
    }

    @Override
    public Duration getSyncTimeout() {
        return headerMap == null ? store.getProgressInterval().multipliedBy(2) : Duration.ZERO;
    }

    @Override
    public void mapHeaders(long endOffset, Runnable onFinished) {
        OffsetMap base = storedMap;
        MapRecovery recovery = new MapRecovery(reader, prefix, log.getLeaderEpoch(), endOffset, builder -> {
            SyncVersion version = base.getVersion();
            OffsetMap map = builder.build(version.fenceLeaderEpoch(), version.fenceOffset(), version.sequence());
            foundEmpty = map.segments().isEmpty();
            if (map.progress().copyEndOffset() < endOffset) {
                // The scan has stopped at the end of the known leader epoch.
                log.requestMetadataUpdate();
            }
            if (storedMap.getVersion().hasSameSegments(version)
                    && map.getRecordsEndOffset()
                            > (search == null ? 0 : search.map().getRecordsEndOffset())) {
                headerMap = map;
                headers.retainRanges(map);
                setSearchedMap(map);
            }
            onFinished.run();
            onLookupComplete();
        });
        recovery.skipLongInterval();
        recovery.setHistorySource(this::getLoadedHistory);
        recovery.start(search == null ? base : search.map());
    }

    @Override
    boolean mayHaveTopic(Uuid topicId) {
        CopySearch currentSearch = topicId.equals(originTopicId) || !log.isLoaded() ? null : getSearch();
        return currentSearch == null
                || currentSearch.map().segments().stream()
                        .anyMatch(segment -> segment.start().topicId().equals(topicId));
    }

    @Override
    void prepareQuery() {
        if (storedMapExtended) {
            loadStoredMap();
        }
    }

    void loadStoredMap() {
        storedMapExtended = false;
        tailProbe.onSyncReceived();
        OffsetMap map = store.getIndex().getMap(copy);
        boolean continues = map.continuesMap(storedMap) && (headerMap == null || map.continuesMap(headerMap));
        if (!continues
                && (storedMap.getLastRange() != null || headerMap != null)
                && !map.getVersion().hasSameOwner(storedMap.getVersion())) {
            // The header searches hold ranges of the previous owner's map.
            log.discardLookups();
            discardDerivedState();
        }
        boolean lossesChanged = !map.losses().equals(storedMap.losses());
        boolean historyIdChanged = !map.segments().equals(storedMap.segments());
        storedMap = map;
        if (log.getLeaderEpoch() >= 0 && map.progress().localLeaderEpoch() == log.getLeaderEpoch()) {
            headers.retainRanges(map);
        }
        // A new epoch may have come with a truncation, which the metadata update then reports to the listener.
        log.checkLeaderEpoch(map.progress().localLeaderEpoch());
        if (continues && lossesChanged) {
            // Commits that were converted from headers lack the loss.
            onInvalidation();
        } else if (continues && historyIdChanged) {
            onHistoryChanged();
        } else if (continues) {
            onLookupComplete();
        } else {
            // While an earlier map is being validated, the repeated queries would get the outdated results again.
            search = null;
            headerMap = null;
            validatedVersion = null;
            onInvalidation();
        }
    }

    @Override
    void discardDerivedState() {
        headers.clear();
        evictedSegments.discardResults();
        if (adoptedRecords != null) {
            adoptedRecords.discardLookups();
        }
        checkedGroupOffset = 0;
        foundEmpty = false;
        endLookupPending = false;
        epochCheck.discardLookups();
        tailProbe = new TailProbe(reader, this);
        headerMap = null;
        unmappedTail = new UnmappedTail(reader, this::onLookupComplete);
        search = null;
        validatedVersion = null;
        validating = false;
    }

    @Override
    @Nullable
    ConvertedCommit convertOffset(long offset, int leaderEpoch) {
        CopySearch currentSearch = getSearch();
        if (currentSearch == null) {
            return null;
        }
        long readEndOffset = offset;
        if (leaderEpoch >= 0 && leaderEpoch < log.getLeaderEpoch()) {
            // The consumer has not read the records that replaced a lost tail.
            LogPosition epochEnd = log.findEpochEnd(leaderEpoch);
            if (epochEnd == null) {
                return null;
            }
            readEndOffset = Math.min(offset, epochEnd.offset());
        }
        if (prefix != null && readEndOffset < prefix.copyEndOffset()) {
            AdoptedPositionSearch adopted = getAdoptedSearch();
            long originOffset = adopted == null ? 0 : adopted.findOriginOffset(readEndOffset);
            return new ConvertedCommit(
                    new OriginPosition(prefix.originEnd().topicId(), OriginPosition.UNKNOWN_EPOCH, originOffset),
                    false,
                    List.of());
        }
        long mappedEndOffset = currentSearch.map().progress().copyEndOffset();
        long clampedOffset = log.clampToEnd(readEndOffset);
        if (clampedOffset == LocalLog.PENDING
                || (clampedOffset == readEndOffset
                        && readEndOffset > mappedEndOffset
                        && !unmappedTail.hasNoRecords(currentSearch.map(), readEndOffset, log.getLeaderEpoch()))) {
            tailProbe.startPolling();
            return null;
        }
        ConvertedCommit result = currentSearch.map().segments().isEmpty()
                ? new ConvertedCommit(
                        new OriginPosition(originTopicId, OriginPosition.UNKNOWN_EPOCH, 0), true, List.of())
                : convertMappedOffset(currentSearch, Math.min(clampedOffset, mappedEndOffset));
        return result != null && clampedOffset > mappedEndOffset && unmappedTail.hasUnknownBatch(clampedOffset)
                ? result.toInexact()
                : result;
    }

    @Override
    ConvertedCommit addGroupGaps(ConvertedCommit commit, Supplier<List<ConvertedCommit>> previous) {
        OffsetMap map = search == null ? storedMap : search.map();
        ConvertedCommit result = storeLoaded
                ? commit
                : commit.addPassedLosses(
                        GapInheritance.findLosses(commit.position().topicId(), previous.get()));
        List<OriginGap> provisionalGaps = store.getProvisionalGaps(copy);
        result = addInitialGap(
                provisionalGaps.isEmpty() ? result : result.addPassedLosses(provisionalGaps), map, previous);
        if (result.position().topicId().equals(originTopicId)) {
            result = GapInheritance.addUncopiedTopics(result, map, previous.get());
        }
        return result.markLostTail(map.getGapsBefore(Long.MAX_VALUE));
    }

    /** A group that had no position before the copy's start has chosen its own start, and has skipped nothing. */
    private ConvertedCommit addInitialGap(
            ConvertedCommit commit, OffsetMap map, Supplier<List<ConvertedCommit>> previous) {
        if (prefix != null || map.segments().isEmpty() || map.hasEvictedSegments()) {
            return commit;
        }
        OriginPosition copyStart = map.segments().get(0).start();
        if (copyStart.offset() == 0 || !commit.position().topicId().equals(copyStart.topicId())) {
            return commit;
        }
        OriginGap smallestGap = null;
        for (ConvertedCommit other : previous.get()) {
            OriginGap gap = other.findUnreadRange(copyStart);
            if (gap == null) {
                return commit;
            }
            if (smallestGap == null
                    || gap.start().offset() > smallestGap.start().offset()) {
                smallestGap = gap;
            }
        }
        return smallestGap == null ? commit : commit.prependGap(smallestGap);
    }

    @Nullable
    List<OriginGap> findGaps() {
        prepareQuery();
        return storeLoaded ? storedMap.getGapsBefore(Long.MAX_VALUE) : null;
    }

    LogDescription.@Nullable Builder describeMap() {
        prepareQuery();
        return storeLoaded
                ? LogDescription.newBuilder()
                        .addAllSegments(storedMap.segments().stream()
                                .map(Segment::toProto)
                                .toList())
                        .addAllSinkProducerIds(storedMap.sinkProducerIds())
                : null;
    }

    /** The syncs of a deleted copy outlive it. Without headers, only their retained ranges give an exact result. */
    @Nullable
    List<ConvertedCommit> convertDeletedOffset(Uuid topicId, long offset) {
        if (!storeLoaded) {
            requestNotification();
            return null;
        }
        OffsetMap map = store.getIndex().getMap(new CopyId(topicId, copy.partition()));
        return map.segments().isEmpty() ? List.of() : List.of(map.convertByRanges(offset));
    }

    /** Uses the archive for an offset that follows records which compaction may have removed. */
    private @Nullable ConvertedCommit convertMappedOffset(CopySearch currentSearch, long offset) {
        ConvertedCommit result = currentSearch.convertOffset(offset);
        if (result == null || result.exact()) {
            return result;
        }
        RangeArchive.Match match = store.getArchive().findRangeBefore(copy, offset);
        if (match != null && match.localLeaderEpoch() >= 0 && match.localLeaderEpoch() <= log.getLeaderEpoch()) {
            LogPosition validEnd = match.localLeaderEpoch() == log.getLeaderEpoch()
                    ? new LogPosition(log.getLeaderEpoch(), offset)
                    : log.findEpochEnd(match.localLeaderEpoch());
            if (validEnd == null) {
                return null;
            }
            if (validEnd.leaderEpoch() == match.localLeaderEpoch() && validEnd.offset() >= offset) {
                return currentSearch.convertOffset(offset, match.range());
            }
        }
        if (!storeLoaded) {
            inexactBeforeLoad = true;
        }
        return new ConvertedCommit(
                result.position(), !compacted && !currentSearch.followsUnknownBatch(offset), result.gaps());
    }

    @Override
    @Nullable
    HistoryPosition findHistoryPosition(OriginHistory history, long offset, OriginPosition position) {
        CopySearch currentSearch = getSearch();
        if (currentSearch == null) {
            return null;
        }
        OffsetMap map = currentSearch.map();
        Integer index = map.segments().size() > 1
                ? currentSearch.findReadSegmentIndex(
                        Math.min(offset, map.progress().copyEndOffset()))
                : Integer.valueOf(map.segments().size() - 1);
        if (index == null) {
            return null;
        }
        if (index < 0) {
            return HistoryPosition.of(position, HistoryEntry.NO_ID);
        }
        return HistoryMatch.identifyPosition(map, headerMap != null, history, index, position);
    }

    @Override
    @Nullable
    LocalPosition findLocalPosition(
            OriginHistory history,
            HistoryPosition position,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        CopySearch currentSearch = getSearch();
        if (currentSearch != null && mayReuseEpoch(currentSearch.map(), history, position)) {
            return log.createPosition(Math.max(0, groupOffset), LocalPosition.Kind.UNVALIDATED);
        }
        HistoryMatch match = currentSearch == null
                ? null
                : HistoryMatch.find(currentSearch.map(), headerMap != null, history, position);
        if (currentSearch == null || match == null) {
            return findLocalPosition(position.toOriginPosition(), gaps, groupOffset, readEndOffset);
        }
        LocalPosition result = searchPosition(match.readEnd(), match, gaps, groupOffset, readEndOffset);
        // Without an offset, a commit at the origin counts as having started after the lost tails.
        if (result != null && (gaps != null || groupOffset != -1)) {
            result = GapSearch.limitToTails(
                    currentSearch,
                    result,
                    match.findUnreadTails(currentSearch.map(), history, position, gaps),
                    gaps == null ? Math.max(0, groupOffset) : readEndOffset);
        }
        if (result == null || match.readEnd().offset() == position.offset()) {
            return result;
        }
        // The position is in another history. The copy may get that one next, and then has a later translation.
        requestNotification();
        if (!match.segmentLost()) {
            return result.kind() == LocalPosition.Kind.BEFORE_GAP
                    ? result
                    : new LocalPosition(result.offset(), LocalPosition.Kind.DIVERGED);
        }
        long segmentEndOffset = currentSearch.map().getSegmentEndOffset(match.segmentIndex());
        return new LocalPosition(
                Math.max(result.offset(), Math.min(groupOffset, segmentEndOffset)), LocalPosition.Kind.BEFORE_GAP);
    }

    @Override
    @Nullable
    LocalPosition findLocalPosition(
            OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset, long readEndOffset) {
        return searchPosition(position, null, gaps, groupOffset, readEndOffset);
    }

    /** Without a {@code match}, leader epochs and offsets select the segment, and a position that may be in two passes neither. */
    private @Nullable LocalPosition searchPosition(
            OriginPosition position,
            @Nullable HistoryMatch match,
            @Nullable List<OriginGap> gaps,
            long groupOffset,
            long readEndOffset) {
        CopySearch validatedSearch = getSearch();
        if (validatedSearch == null) {
            // A copy that has never had a record needs no map. Without an offset, a consumer could start after its
            // first ones.
            return !storeLoaded && foundEmpty && log.getStartOffset() == 0 && groupOffset <= 0
                    ? log.createPosition(0, LocalPosition.Kind.CLAMPED)
                    : null;
        }
        CopySearch currentSearch = match == null
                ? validatedSearch.withPassedGaps(position, gaps)
                : validatedSearch.withMinSegmentIndex(position, match.segmentIndex());
        LocalPosition result =
                currentSearch.findLocalPosition(position, isLaterIncarnation(position, gaps, currentSearch.map()));
        if (result == null) {
            return null;
        }
        if (needsAdoptedRecords(position, result)) {
            return log.createPosition(findAdoptedOffset(position, gaps), LocalPosition.Kind.DIVERGED);
        }
        if (result.kind() == LocalPosition.Kind.CLAMPED && mayLackRecordsBefore(currentSearch.map(), groupOffset)) {
            tailProbe.startPolling();
            return null;
        }
        if (match == null
                && endValidation.mayEndInLostTail(currentSearch.map(), getLoadedHistory(), position)
                && groupOffset != -1
                && Math.max(groupOffset, log.getStartOffset())
                        < currentSearch.map().getRecordsEndOffset()) {
            result = log.createPosition(Math.min(groupOffset, result.offset()), LocalPosition.Kind.UNVALIDATED);
        }
        if (result.isBeyondCopy()) {
            tailProbe.startPolling();
        }
        OffsetMap map = currentSearch.map();
        boolean passesEvictedGap = passesEvictedGap(currentSearch, gaps, groupOffset);
        if (passesEvictedGap || isInEvictedSegment(map, position, result)) {
            long unreadOffset = prefix == null ? evictedSegments.findReadEndOffset(map, position, gaps) : 0;
            if (unreadOffset == LocalLog.PENDING) {
                return null;
            }
            return isInEvictedSegment(map, position, result)
                    ? log.createPosition(unreadOffset, LocalPosition.Kind.DIVERGED)
                    : log.createPosition(
                            Math.min(result.offset(), Math.max(unreadOffset, groupOffset)),
                            LocalPosition.Kind.BEFORE_GAP);
        }
        if (match == null && groupOffset != -1 && OriginGap.findDivergence(position, gaps) == null) {
            result = GapSearch.limitAmbiguousTranslation(currentSearch, result, position, Math.max(0, groupOffset));
            if (result == null) {
                return null;
            }
            if (result.kind() == LocalPosition.Kind.BEFORE_GAP && endsWithEmptySegment(currentSearch.map())) {
                // The first record of the last segment shows whether its leader epoch is reused.
                requestNotification();
            }
        }
        if (gaps == null) {
            return GapSearch.limitOriginTranslation(currentSearch, result, position, groupOffset);
        }
        OriginHistory history = gaps.isEmpty() ? OriginHistory.EMPTY : findHistory();
        result = history == null
                ? null
                : GapSearch.limitToTails(
                        currentSearch,
                        result,
                        HistoryMatch.findUnreadFormerTails(map, history, gaps),
                        Math.max(readEndOffset, groupOffset));
        if (result == null) {
            return null;
        }
        long adoptedGapOffset = findAdoptedGap(map, gaps, readEndOffset);
        return adoptedGapOffset < result.offset()
                ? log.createPosition(adoptedGapOffset, LocalPosition.Kind.BEFORE_GAP)
                : GapSearch.limitTranslation(currentSearch, result, position, gaps, readEndOffset);
    }

    /** Returns an offset at or before the first adopted record from {@code minOffset} on in {@code gaps}, or the maximum. */
    private long findAdoptedGap(OffsetMap map, List<OriginGap> gaps, long minOffset) {
        if (prefix == null || Math.max(minOffset, log.getStartOffset()) >= prefix.copyEndOffset()) {
            return Long.MAX_VALUE;
        }
        AdoptedPositionSearch adopted = getAdoptedSearch();
        long passedEndOffset = adopted == null ? 0 : adopted.findPassedEnd(Math.max(minOffset, log.getStartOffset()));
        long offset = Long.MAX_VALUE;
        for (OriginGap gap : gaps) {
            boolean mayHoldRecords = gap.isRetentionLoss()
                    ? gap.end().offset() > passedEndOffset
                    : map.segments().size() > 1
                            || !gap.start().topicId().equals(gap.end().topicId());
            if (mayHoldRecords && prefix.containsPosition(gap.start())) {
                offset = Math.min(offset, Math.max(minOffset, findAdoptedOffset(gap.start(), null)));
            }
        }
        return offset;
    }

    /**
     * Returns whether the log may have records below {@code groupOffset} that {@code map} lacks, as after a pause of this worker.
     * The lookup is not delayed like {@link LocalLog#clampToEnd}, because an offset beyond the log end must be replaced at once.
     */
    private boolean mayLackRecordsBefore(OffsetMap map, long groupOffset) {
        if (groupOffset <= map.progress().copyEndOffset()) {
            return false;
        }
        if (log.hasReached(groupOffset)) {
            return !unmappedTail.hasNoRecords(map, groupOffset, log.getLeaderEpoch());
        }
        if (!endLookupPending && groupOffset > checkedGroupOffset) {
            endLookupPending = true;
            reader.lookUpEpochEnd(log.getLeaderEpoch(), end -> {
                endLookupPending = false;
                checkedGroupOffset = groupOffset;
                log.advanceEndOffset(end.offset());
                onLookupComplete();
            });
        }
        return groupOffset > checkedGroupOffset;
    }

    /** Returns whether a gap may start in retained records from {@code groupOffset} on whose segments the map has evicted. */
    private boolean passesEvictedGap(CopySearch currentSearch, @Nullable List<OriginGap> gaps, long groupOffset) {
        List<Segment> segments = currentSearch.map().segments();
        return gaps != null
                && groupOffset != -1
                && currentSearch.map().hasEvictedSegments()
                && Math.max(groupOffset, log.getStartOffset()) < segments.get(0).copyOffset()
                && gaps.stream()
                        .anyMatch(gap -> segments.stream()
                                .noneMatch(segment -> segment.start()
                                        .topicId()
                                        .equals(gap.start().topicId())));
    }

    private static boolean isInEvictedSegment(OffsetMap map, OriginPosition position, LocalPosition result) {
        return map.hasEvictedSegments()
                && result.kind() == LocalPosition.Kind.DIVERGED
                && map.segments().stream()
                        .noneMatch(segment -> segment.start().topicId().equals(position.topicId()));
    }

    /** The map can be read before the entry of its last history ID, which may be that of a restore. */
    private boolean mayReuseEpoch(OffsetMap map, OriginHistory history, HistoryPosition position) {
        int lastIndex = map.segments().size() - 1;
        long headId = lastIndex < 0
                ? HistoryEntry.NO_ID
                : map.segments().get(lastIndex).historyId();
        if (headId == HistoryEntry.NO_ID || history.findEntry(headId) != null) {
            return false;
        }
        OriginPosition end = map.getSegmentEnd(lastIndex);
        return end.topicId().equals(originTopicId)
                && position.topicId().equals(originTopicId)
                && end.leaderEpoch() == position.leaderEpoch();
    }

    private static boolean endsWithEmptySegment(OffsetMap map) {
        return map.findSegmentIndex(map.getRecordsEndOffset() - 1)
                < map.segments().size() - 1;
    }

    /** While the origin is unreachable, only a commit's gaps show that its topic has replaced the copy's last one. */
    private boolean isLaterIncarnation(OriginPosition position, @Nullable List<OriginGap> gaps, OffsetMap map) {
        if (map.segments().isEmpty() || position.topicId().equals(originTopicId)) {
            return true;
        }
        Uuid lastTopicId = map.getSegmentEnd(map.segments().size() - 1).topicId();
        return gaps != null
                && gaps.stream().anyMatch(gap -> gap.start().topicId().equals(lastTopicId));
    }

    /** Returns null if compaction, a recreation or a divergence may have replaced an adopted record with a later one that is equal. */
    @Nullable
    AdoptedPositionSearch getAdoptedSearch() {
        return prefix == null
                        || compacted
                        || !prefix.originEnd().topicId().equals(originTopicId)
                        || storedMap.segments().stream()
                                .skip(1)
                                .map(Segment::start)
                                .anyMatch(prefix::containsPosition)
                ? null
                : adoptedRecords;
    }

    /** Returns whether {@code offset} is the log start, and lies between deleted and retained adopted records. */
    boolean isAdoptedLogStart(long offset) {
        return prefix != null && offset == log.getStartOffset() && offset > 0 && offset < prefix.copyEndOffset();
    }

    /** See {@link OffsetTranslator#findDeletedAdoptedEnd}. */
    long findDeletedAdoptedEnd(OriginPosition position) {
        long startOffset = log.getStartOffset();
        if (prefix == null
                || !prefix.containsPosition(position)
                || !isAdoptedLogStart(startOffset)
                || findAdoptedOffset(position, null) >= startOffset) {
            return 0;
        }
        AdoptedPositionSearch adopted = getAdoptedSearch();
        return adopted == null ? prefix.originEnd().offset() : adopted.findMaxOriginOffset(startOffset);
    }

    /** After a gap, unread records may precede the position. */
    private long findAdoptedOffset(OriginPosition position, @Nullable List<OriginGap> gaps) {
        AdoptedPositionSearch adopted = getAdoptedSearch();
        return adopted == null
                        || prefix == null
                        || !prefix.containsPosition(position)
                        || (gaps != null && !gaps.isEmpty())
                ? 0
                : adopted.findOffset(position);
    }

    /** The map does not cover an adopted prefix, in which a point of divergence may lie too. */
    private boolean needsAdoptedRecords(OriginPosition position, LocalPosition mappedResult) {
        return prefix != null
                && log.getStartOffset() < prefix.copyEndOffset()
                && (prefix.containsPosition(position) || mappedResult.kind() == LocalPosition.Kind.DIVERGED);
    }

    /** Returns a search in the latest validated map, and starts validating the stored map if that is newer. */
    private @Nullable CopySearch getSearch() {
        if (!storeLoaded) {
            tailProbe.startPolling();
            return search;
        }
        OffsetMap map = storedMap;
        int storedEpoch = map.progress().localLeaderEpoch();
        if (storedEpoch > log.getLeaderEpoch()) {
            log.requestMetadataUpdate();
            return null;
        }
        if (validating || map.getVersion().equals(validatedVersion)) {
            return search;
        }
        if (storedEpoch == log.getLeaderEpoch() || storedEpoch < 0) {
            useMap(map, map.getVersion());
        } else {
            validateMap(map);
        }
        return search;
    }

    private void validateMap(OffsetMap map) {
        validating = true;
        SyncVersion version = map.getVersion();
        // While a writer reports an outdated epoch, each validation continues the previous one.
        boolean continues = validatedVersion != null && validatedVersion.hasSameSegments(version);
        new MapRecovery(reader, prefix, log.getLeaderEpoch(), map.progress().copyEndOffset(), builder -> {
                    validating = false;
                    builder.restoreTrailingProgress(map);
                    useMap(
                            builder.build(version.fenceLeaderEpoch(), version.fenceOffset(), version.sequence()),
                            version);
                    if (continues) {
                        onLookupComplete();
                    } else {
                        onInvalidation();
                    }
                })
                .start(continues && search != null ? search.map() : map);
    }

    private void useMap(OffsetMap map, SyncVersion storedVersion) {
        if (headerMap != null
                && headerMap.getRecordsEndOffset() <= map.progress().copyEndOffset()) {
            headerMap = null;
        }
        validatedVersion = storedVersion;
        setSearchedMap(headerMap == null ? map : headerMap);
    }

    private void setSearchedMap(OffsetMap map) {
        headers.setMap(map);
        search = new CopySearch(map, log, headers);
        log.advanceEndOffset(map.progress().copyEndOffset());
    }
}
