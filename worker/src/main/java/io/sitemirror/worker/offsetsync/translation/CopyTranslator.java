package io.sitemirror.worker.offsetsync.translation;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.log.LocalLog;
import io.sitemirror.worker.offsetsync.log.MapRecovery;
import io.sitemirror.worker.offsetsync.log.PartitionReader;
import io.sitemirror.worker.offsetsync.log.UnmappedTail;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.SyncVersion;
import io.sitemirror.worker.offsetsync.search.CopySearch;
import io.sitemirror.worker.offsetsync.search.HeaderCache;
import io.sitemirror.worker.offsetsync.search.HeaderSearch;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Translates for a copy. A stored map is used directly only if its writer confirmed it in the log's current leader
 * epoch; any other is first validated against the log.
 */
final class CopyTranslator extends PartitionTranslator {
    /** Longer than the delay of progress records, which usually makes the lookup unnecessary. */
    private static final Duration END_LOOKUP_DELAY = Duration.ofSeconds(2);

    private final HeaderSearch headers;
    private final @Nullable AdoptedPrefix prefix;
    private final Supplier<OffsetMap> storedMapSource;
    private Uuid originTopicId;
    private OffsetMap storedMap;
    private boolean storedMapExtended;
    private UnmappedTail unmappedTail;
    /** The stored version from which {@code search} was derived. */
    private @Nullable SyncVersion validatedVersion;

    private @Nullable CopySearch search;
    private boolean validating;

    CopyTranslator(
            PartitionReader reader,
            LeaderEpochs leaderEpochs,
            HeaderCache.Budget headerBudget,
            Uuid originTopicId,
            @Nullable AdoptedPrefix prefix,
            Supplier<OffsetMap> storedMapSource,
            OffsetTranslator.ChangeListener changeListener) {
        super(reader, leaderEpochs, END_LOOKUP_DELAY, changeListener);
        this.headers = new HeaderSearch(reader, log, headerBudget, this::onLookupComplete);
        this.originTopicId = originTopicId;
        this.prefix = prefix;
        this.storedMapSource = storedMapSource;
        this.storedMap = storedMapSource.get();
        this.unmappedTail = new UnmappedTail(reader, this::onLookupComplete);
    }

    void setOriginTopicId(Uuid topicId) {
        if (!topicId.equals(originTopicId)) {
            originTopicId = topicId;
            onInvalidation();
        }
    }

    void onMapExtended() {
        storedMapExtended = true;
        onLookupComplete();
    }

    @Override
    void prepareQuery() {
        if (storedMapExtended) {
            loadStoredMap();
        }
    }

    void loadStoredMap() {
        storedMapExtended = false;
        OffsetMap map = storedMapSource.get();
        boolean continues = map.continuesMap(storedMap);
        if (!continues && storedMap.getLastRange() != null && !map.getVersion().hasSameOwner(storedMap.getVersion())) {
            // The header searches hold ranges of the previous owner's map.
            log.discardLookups();
            discardDerivedState();
        }
        storedMap = map;
        if (log.getLeaderEpoch() >= 0 && map.progress().localLeaderEpoch() == log.getLeaderEpoch()) {
            headers.retainRanges(map);
        }
        // A new epoch may have come with a truncation, which the metadata update then reports to the listener.
        log.checkLeaderEpoch(map.progress().localLeaderEpoch());
        if (continues) {
            onLookupComplete();
        } else {
            // While an earlier map is being validated, the repeated queries would get the outdated results again.
            search = null;
            validatedVersion = null;
            onInvalidation();
        }
    }

    @Override
    void discardDerivedState() {
        headers.clear();
        unmappedTail = new UnmappedTail(reader, this::onLookupComplete);
        search = null;
        validatedVersion = null;
        validating = false;
    }

    @Override
    @Nullable
    OriginPosition findOriginPosition(long offset, int leaderEpoch) {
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
            return prefix.getOriginStart();
        }
        long mappedEndOffset = currentSearch.map().progress().copyEndOffset();
        long clampedOffset = log.clampToEnd(readEndOffset);
        if (clampedOffset == LocalLog.PENDING
                || (clampedOffset == readEndOffset
                        && readEndOffset > mappedEndOffset
                        && !unmappedTail.hasNoRecords(mappedEndOffset, readEndOffset, log.getLeaderEpoch()))) {
            return null;
        }
        return currentSearch.map().segments().isEmpty()
                ? new OriginPosition(originTopicId, OriginPosition.UNKNOWN_EPOCH, 0)
                : currentSearch.findOriginPosition(Math.min(clampedOffset, mappedEndOffset));
    }

    @Override
    @Nullable
    LocalPosition findLocalPosition(OriginPosition position) {
        CopySearch currentSearch = getSearch();
        LocalPosition result = currentSearch == null ? null : currentSearch.findLocalPosition(position, originTopicId);
        return result != null && needsAdoptedRecords(position, result)
                ? log.createPosition(0, LocalPosition.Kind.DIVERGED)
                : result;
    }

    /** The map does not cover an adopted prefix, in which a point of divergence may lie too. */
    private boolean needsAdoptedRecords(OriginPosition position, LocalPosition mappedResult) {
        return prefix != null
                && log.getStartOffset() < prefix.copyEndOffset()
                && (prefix.containsPosition(position) || mappedResult.kind() == LocalPosition.Kind.DIVERGED);
    }

    /** Returns a search in the latest validated map, and starts validating the stored map if that is newer. */
    private @Nullable CopySearch getSearch() {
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
        search = new CopySearch(map, log, headers);
        validatedVersion = storedVersion;
        log.advanceEndOffset(map.progress().copyEndOffset());
    }
}
