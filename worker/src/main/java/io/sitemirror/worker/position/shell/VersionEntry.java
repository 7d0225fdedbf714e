package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.core.VersionVector;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.UnionVersion;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The part of a checkpoint that connections and stored blocks hold once in a table.
 *
 * @param legacy what only workers of 023d4171 and earlier read or write
 */
record VersionEntry(
        Version version, boolean exact, @Nullable List<OriginGap> gaps, int staleEpoch, LegacyDetails legacy)
        implements WireVersion {
    private static final int CONFLICT_OVERRIDE_COUNT = 2;

    /**
     * The fields of a version that {@link GroupFacts} have replaced.
     *
     * @param converted whether such a worker made or relayed the version
     * @param patterns those of the subscription, or null if no member subscribed to the topic
     * @param passive whether a translation has replaced the commit, or the seed was inferred
     * @param retired whether the offset has expired or was deleted
     * @param deletionTimeMs nonzero if it was deleted where the group last ran
     */
    record LegacyDetails(
            boolean converted,
            @Nullable List<String> patterns,
            boolean commitsEpochs,
            boolean statefulStreams,
            boolean passive,
            boolean retired,
            boolean topicDeleted,
            long deletionTimeMs) {
        static final LegacyDetails NONE = new LegacyDetails(false, null, false, false, false, false, false, 0);
    }

    static VersionEntry of(Checkpoint checkpoint, LegacyDetails legacy) {
        Progress progress = checkpoint.progress();
        return new VersionEntry(checkpoint.version(), progress.exact(), progress.gaps(), progress.staleEpoch(), legacy);
    }

    static VersionEntry fromProto(CheckpointGeneration message) {
        List<OriginGap> gaps = message.getOnCopy()
                ? message.getGapsList().stream()
                        .map(gap -> new OriginGap(decodePoint(gap.getStart()), decodePoint(gap.getEnd())))
                        .toList()
                : null;
        int staleEpoch = message.hasStaleEpoch() ? message.getStaleEpoch() : OriginPosition.UNKNOWN_EPOCH;
        if (message.hasUnionVersion()) {
            UnionVersion union = message.getUnionVersion();
            Lineage lineage = new Lineage(
                    union.getGeneration(), union.getStartsList(), VersionVector.of(message.getRewindsMap()));
            Version version = new Version(
                    message.getSite().intern(),
                    lineage,
                    union.getRevision(),
                    sortSites(message.getConflictSitesList()),
                    union.getFallback(),
                    message.getSeed(),
                    union.getDeletion(),
                    union.getOverride() ? VersionVector.of(union.getOverrideBaseMap()) : null);
            return new VersionEntry(version, !message.getInexact(), gaps, staleEpoch, LegacyDetails.NONE);
        }
        LegacyDetails legacy = new LegacyDetails(
                true,
                message.getSubscribed() ? List.copyOf(message.getPatternsList()) : null,
                message.getAssignedWithEpoch(),
                message.getStatefulStreams(),
                message.getPassive(),
                message.getRetired(),
                message.getTopicDeleted(),
                message.getRetired() ? message.getLastCommitTimeMs() : 0);
        return new VersionEntry(convertVersion(message), !message.getInexact(), gaps, staleEpoch, legacy);
    }

    static Lineage decodeLineage(StoredPositionBlock.StoredLineage stored) {
        List<Long> starts = stored.getStartsCount() > 0 || stored.getStartId() == 0
                ? stored.getStartsList()
                : List.of(stored.getStartId());
        return new Lineage(stored.getGeneration(), starts, VersionVector.of(stored.getRewindsMap()));
    }

    static StoredPositionBlock.StoredLineage encodeLineage(Lineage lineage) {
        return StoredPositionBlock.StoredLineage.newBuilder()
                .setStartId(getLastStart(lineage))
                .putAllRewinds(new TreeMap<>(lineage.rewinds().counters()))
                .setGeneration(lineage.generation())
                .addAllStarts(lineage.starts().size() > 1 ? lineage.starts() : List.of())
                .build();
    }

    Checkpoint toCheckpoint(OriginPosition position, long historyId, String metadata, long transactionTimeMs) {
        return new Checkpoint(
                version, new Progress(position, historyId, exact, gaps, staleEpoch), metadata, transactionTimeMs);
    }

    @Override
    public String site() {
        return version.site();
    }

    @Override
    public CheckpointGeneration toProto() {
        Lineage lineage = version.lineage();
        VersionVector runs = lineage.rewinds().raiseCounter(site(), version.revision() + 1);
        CheckpointGeneration.Builder message = CheckpointGeneration.newBuilder()
                .setSite(site())
                .putAllCounters(new TreeMap<>(runs.counters()))
                .setStartId(getLastStart(lineage))
                .putAllRewinds(new TreeMap<>(lineage.rewinds().counters()))
                .addAllConflictSites(version.conflictSites())
                .setOverrideCount(version.conflictSites().isEmpty() ? 0 : CONFLICT_OVERRIDE_COUNT)
                .setSeed(version.seed())
                .setForeign(version.fallback() && !version.seed())
                .setInexact(!exact)
                .setAmbiguousRewind(!lineage.rewinds().counters().isEmpty())
                .setPassive(legacy.passive())
                .setRetired(legacy.retired())
                .setTopicDeleted(legacy.topicDeleted())
                .setLastCommitTimeMs(legacy.deletionTimeMs())
                .setAssignedWithEpoch(legacy.commitsEpochs())
                .setStatefulStreams(legacy.statefulStreams());
        if (!legacy.converted()) {
            VersionVector baseRewinds = version.baseRewinds();
            message.getUnionVersionBuilder()
                    .setGeneration(lineage.generation())
                    .addAllStarts(lineage.starts())
                    .setRevision(version.revision())
                    .setFallback(version.fallback())
                    .setDeletion(version.deletion())
                    .setOverride(baseRewinds != null)
                    .putAllOverrideBase(baseRewinds == null ? Map.of() : new TreeMap<>(baseRewinds.counters()));
        }
        if (legacy.patterns() != null) {
            message.setSubscribed(true).addAllPatterns(legacy.patterns());
        }
        if (staleEpoch >= 0) {
            message.setStaleEpoch(staleEpoch);
        }
        if (gaps != null) {
            message.setOnCopy(true);
            gaps.forEach(gap -> message.addGaps(CheckpointGeneration.Gap.newBuilder()
                    .setStart(encodePoint(gap.start()))
                    .setEnd(encodePoint(gap.end()))));
        }
        return message.build();
    }

    /** The run counter becomes the revision. The first release did not tell a move from a rewind, and named no participants. */
    private static Version convertVersion(CheckpointGeneration message) {
        String site = message.getSite().intern();
        VersionVector rewinds =
                VersionVector.of(message.hasStartId() ? message.getRewindsMap() : message.getCountersMap());
        long run = message.getCountersOrDefault(site, 1);
        Collection<String> conflictSites =
                !message.hasStartId() && message.getOverrideCount() >= CONFLICT_OVERRIDE_COUNT
                        ? message.getCountersMap().keySet()
                        : message.getConflictSitesList();
        boolean seed = message.getSeed();
        return new Version(
                site,
                new Lineage(0, message.getStartId() == 0 ? List.of() : List.of(message.getStartId()), rewinds),
                run == rewinds.getCounter(site) ? 0 : run - 1,
                sortSites(conflictSites),
                message.getForeign()
                        || (seed && (!message.hasStartId() || rewinds.counters().isEmpty())),
                seed);
    }

    private static long getLastStart(Lineage lineage) {
        return lineage.starts().isEmpty()
                ? 0
                : lineage.starts().get(lineage.starts().size() - 1);
    }

    private static List<String> sortSites(Collection<String> sites) {
        return sites.stream().distinct().sorted().toList();
    }

    private static OriginPosition decodePoint(CheckpointGeneration.Point point) {
        return new OriginPosition(TopicIds.fromProto(point.getTopicId()), point.getLeaderEpoch(), point.getOffset());
    }

    private static CheckpointGeneration.Point.Builder encodePoint(OriginPosition position) {
        return CheckpointGeneration.Point.newBuilder()
                .setTopicId(TopicIds.toProto(position.topicId()))
                .setLeaderEpoch(position.leaderEpoch())
                .setOffset(position.offset());
    }
}
