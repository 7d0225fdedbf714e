package io.sitemirror.worker.position.model;

import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The part of a checkpoint that an advance leaves unchanged.
 *
 * @param runs the site's run counter, which increases when the group arrives there or rewinds, and those of the runs
 *     that it continues. Workers of the first release order checkpoints by this vector
 * @param passive whether the group is elsewhere: a translation has replaced the commit, or the seed was inferred
 * @param conflictSites the participants of the conflict that the site has declared
 * @param legacyOverrideCount null unless a worker of the first release made this version; 2 declares a conflict
 */
public record CheckpointVersion(
        String site,
        Kind kind,
        Lineage lineage,
        VersionVector runs,
        boolean passive,
        Set<String> conflictSites,
        CommitDetails details,
        @Nullable Integer legacyOverrideCount)
        implements WireVersion {
    private static final int CONFLICT_OVERRIDE_COUNT = 2;

    /** In order of precedence. */
    public enum Kind {
        COMMIT,
        /** The start position of a partition that has no commit. */
        SEED,
        /** The commit expired or was deleted. Other sites keep their translation, but let it expire. */
        RETIRED
    }

    /**
     * Starts a run that continues {@code lineage}. Its counter is at least {@code timeMs} in seconds, so that a site
     * that lost its state reuses none.
     */
    public static CheckpointVersion startRun(List<CheckpointVersion> known, String site, Lineage lineage, long timeMs) {
        VersionVector runs = lineage.rewinds();
        long counter = Math.max(runs.getCounter(site) + 1, TimeUnit.MILLISECONDS.toSeconds(timeMs));
        for (CheckpointVersion other : known) {
            counter = Math.max(counter, other.runs.getCounter(site) + 1);
            runs = lineage.includes(other.lineage) ? runs.join(other.runs) : runs;
        }
        return new CheckpointVersion(
                site,
                Kind.COMMIT,
                lineage,
                runs.raiseCounter(site, counter),
                false,
                Set.of(),
                CommitDetails.UNKNOWN,
                null);
    }

    /** Returns a version that supersedes {@code lineage}, but no rewind that it lacks. */
    public static CheckpointVersion createRewind(
            List<CheckpointVersion> known, String site, Lineage lineage, long timeMs) {
        CheckpointVersion run = startRun(known, site, lineage, timeMs);
        return run.withRewinds(lineage.rewinds().raiseCounter(site, run.getRun()), Set.of());
    }

    /** Returns a version that supersedes all of {@code known}, and so replaces the conflicts that they declare. */
    public static CheckpointVersion createAfter(
            List<CheckpointVersion> known, String site, Set<String> conflictSites, long timeMs) {
        CheckpointVersion run = startRun(known, site, joinLineages(known), timeMs);
        return run.withRewinds(run.runs, Set.copyOf(conflictSites));
    }

    public static Lineage joinLineages(List<CheckpointVersion> versions) {
        Lineage joined = Lineage.ROOT;
        for (CheckpointVersion version : versions) {
            joined = version.lineage.join(joined);
        }
        return joined;
    }

    /** The first release did not tell a move from a rewind, so each of its runs counts as a rewind. */
    public static CheckpointVersion fromProto(CheckpointGeneration message) {
        Kind liveKind = message.getSeed() ? Kind.SEED : Kind.COMMIT;
        VersionVector runs = VersionVector.of(message.getCountersMap());
        return new CheckpointVersion(
                message.getSite().intern(),
                message.getRetired() ? Kind.RETIRED : liveKind,
                new Lineage(
                        message.getStartId(), message.hasStartId() ? VersionVector.of(message.getRewindsMap()) : runs),
                runs,
                message.getPassive(),
                Set.copyOf(message.getConflictSitesList()),
                CommitDetails.fromProto(message),
                message.hasStartId() ? null : message.getOverrideCount());
    }

    @Override
    public CheckpointGeneration toProto() {
        CheckpointGeneration.Builder message = CheckpointGeneration.newBuilder()
                .setSite(site)
                .putAllCounters(new TreeMap<>(runs.counters()))
                .setSeed(kind == Kind.SEED)
                .setRetired(kind == Kind.RETIRED)
                .setPassive(passive);
        details.writeTo(message);
        if (legacyOverrideCount != null) {
            return message.setOverrideCount(legacyOverrideCount).build();
        }
        return message.setStartId(lineage.startId())
                .putAllRewinds(new TreeMap<>(lineage.rewinds().counters()))
                .addAllConflictSites(new TreeSet<>(conflictSites))
                .setOverrideCount(declaresConflict() ? CONFLICT_OVERRIDE_COUNT : 0)
                .build();
    }

    /** Returns whether this is {@code earlier}, or differs only by a later run of its own site, as after a takeover. */
    public boolean continuesRunOf(CheckpointVersion earlier) {
        return runs.equals(earlier.runs.raiseCounter(site, getRun()))
                && earlier.equals(new CheckpointVersion(
                        site, kind, lineage, earlier.runs, passive, conflictSites, details, legacyOverrideCount));
    }

    public long getRun() {
        return runs.getCounter(site);
    }

    /** Returns whether the run began with a rewind. */
    public boolean isRewind() {
        return lineage.rewinds().getCounter(site) == getRun();
    }

    /** Returns whether the group came to this version's site after the run of {@code other} had begun, and has not left. */
    public boolean continuesRun(CheckpointVersion other) {
        return !passive && runs.getCounter(other.site) >= other.getRun();
    }

    public boolean declaresConflict() {
        return legacyOverrideCount == null ? !conflictSites.isEmpty() : legacyOverrideCount >= CONFLICT_OVERRIDE_COUNT;
    }

    public boolean supersedes(CheckpointVersion other) {
        if ((kind != Kind.COMMIT && other.kind == Kind.COMMIT && !followsRemovalOf(other))
                || other.continuesStoredMove(this)) {
            return false;
        }
        return continuesStoredMove(other)
                || (!other.lineage.includes(lineage) && lineage.includes(other.lineage) && !isUnrelated(other));
    }

    /** Returns whether two consumers each chose their own start, so that neither has read what lies between them. */
    public boolean isUnrelated(CheckpointVersion other) {
        if (kind != Kind.COMMIT || other.kind != Kind.COMMIT || passive || other.passive) {
            return false;
        }
        boolean startsDiffer = (lineage.startId() == 0 || other.lineage.startId() == 0)
                ? !lineage.equals(Lineage.ROOT)
                        && !other.lineage.equals(Lineage.ROOT)
                        && Collections.disjoint(
                                runs.counters().keySet(), other.runs.counters().keySet())
                : lineage.startId() != other.lineage.startId();
        return startsDiffer && !replacesRun(other) && !other.replacesRun(this);
    }

    public CheckpointVersion withKind(Kind newKind, boolean newPassive) {
        return new CheckpointVersion(
                site, newKind, lineage, runs, newPassive, conflictSites, details, legacyOverrideCount);
    }

    public CheckpointVersion withDetails(CommitDetails newDetails) {
        return newDetails.equals(details)
                ? this
                : new CheckpointVersion(
                        site, kind, lineage, runs, passive, conflictSites, newDetails, legacyOverrideCount);
    }

    /** Returns this version as one that continues an unknown run of one of {@code sites}, and so is unrelated to none. */
    public CheckpointVersion continueUnknownRun(Set<String> sites) {
        VersionVector newRuns = runs;
        for (String other : sites) {
            newRuns = newRuns.raiseCounter(other, 1);
        }
        return new CheckpointVersion(
                site, kind, lineage, newRuns, passive, conflictSites, details, legacyOverrideCount);
    }

    /**
     * Returns this version as a seed. One that replaces a deleted offset, and is not committed at its site, is a new start in
     * the second of {@code timeMs}. The run can be ahead of that, and so of the commit from which a replay derives the start.
     */
    public CheckpointVersion toSeed(boolean inferred, long timeMs) {
        long startMs = TimeUnit.SECONDS.toMillis(TimeUnit.MILLISECONDS.toSeconds(timeMs));
        Lineage seedLineage = inferred || !isRewind()
                ? lineage
                : new Lineage(Lineage.createStartId(site, startMs), lineage.rewinds());
        return new CheckpointVersion(
                site, Kind.SEED, seedLineage, runs, inferred, conflictSites, details, legacyOverrideCount);
    }

    public CheckpointVersion toRetired() {
        return withKind(Kind.RETIRED, passive);
    }

    /**
     * Returns this version with the rewinds and the conflict of {@code former}, an earlier one of its site. At another
     * position, a new run keeps its start ID: it may be that of a consumer that found no offset at a rebuilt site.
     */
    CheckpointVersion continueVersion(CheckpointVersion former, boolean samePosition) {
        boolean hasRewinds = lineage.includes(former.lineage);
        boolean sameStart = lineage.startId() == 0
                || getRun() == former.getRun()
                || hasReplayedStart(former)
                || (samePosition && !(hasRewinds && runs.includes(former.runs)));
        long startId = sameStart ? former.lineage.startId() : lineage.startId();
        if (getRun() == former.getRun() && lineage.startId() != 0) {
            // Two sites can return one run with different start IDs. The earliest known one wins in either order.
            startId = startId == 0 ? lineage.startId() : Math.min(startId, lineage.startId());
        }
        boolean ambiguous = kind == Kind.COMMIT && former.details.ambiguousRewind() && former.lineage.includes(lineage);
        if (hasRewinds && startId == lineage.startId()) {
            return this;
        }
        // The rewind of a replayed start would supersede the runs that have continued the exported one.
        VersionVector rewinds = hasReplayedStart(former) && lineage.isRestartAt(site) && !declaresConflict()
                ? lineage.rewinds().withoutSite(site)
                : lineage.rewinds();
        return new CheckpointVersion(
                site,
                kind,
                new Lineage(startId, rewinds.join(former.lineage.rewinds())),
                runs.join(former.runs),
                passive,
                hasRewinds || declaresConflict() ? conflictSites : former.conflictSites,
                ambiguous ? details.withAmbiguousRewind() : details,
                null);
    }

    /**
     * Returns whether this site's start precedes the run of {@code former}, which has another start ID. A replay without the
     * stored state takes each commit after a deletion for a start, also one that continued a seed or a pending removal.
     */
    boolean hasReplayedStart(CheckpointVersion former) {
        return lineage.isStartedAt(site)
                && lineage.getStartSeconds() <= former.getRun()
                && former.lineage.startId() != 0
                && former.lineage.startId() < lineage.startId();
    }

    private CheckpointVersion withRewinds(VersionVector rewinds, Set<String> sites) {
        return new CheckpointVersion(
                site, kind, new Lineage(lineage.startId(), rewinds), runs, passive, sites, details, null);
    }

    /** Returns whether this retirement or seed was made in the knowledge of the run of {@code commit}. */
    private boolean followsRemovalOf(CheckpointVersion commit) {
        return kind == Kind.SEED
                ? legacyOverrideCount == null && replacesRun(commit)
                : runs.getCounter(commit.site) >= commit.getRun();
    }

    boolean replacesRun(CheckpointVersion other) {
        return lineage.rewinds().getCounter(other.site) >= other.getRun();
    }

    /** A worker of the first release stores a version without its lineage, so that a move then looks like a rewind. */
    private boolean continuesStoredMove(CheckpointVersion other) {
        return other.legacyOverrideCount != null && runs.includes(other.runs) && !lineage.includes(other.lineage);
    }
}
