package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Group;
import io.sitemirror.worker.position.core.GroupFacts;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.shell.VersionEntry.LegacyDetails;
import io.sitemirror.worker.proto.ReplicatedGroup;
import io.sitemirror.worker.proto.StoredPositionBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts from and to what workers of 023d4171 and earlier store and send. They have no group facts, and replicate seeds. */
final class LegacyConverter {
    /** The activity of a group that has only retired checkpoints, which therefore counts as expired. */
    private static final long EXPIRED_ACTIVITY_MS = 1;

    private LegacyConverter() {}

    /**
     * Returns {@code checkpoint} with the starts that its rewinds have superseded, or null if it is a seed that each site
     * derives itself.
     *
     * @param known the position's other checkpoints
     */
    static @Nullable Checkpoint convertCheckpoint(Checkpoint checkpoint, LegacyDetails legacy, List<Checkpoint> known) {
        Version version = checkpoint.version();
        boolean atStart = checkpoint.progress().position().offset() == 0;
        boolean plainSeed = version.seed() && version.fallback() && (legacy.passive() || atStart);
        if (plainSeed || (legacy.retired() && atStart && version.lineage().equals(Lineage.ROOT))) {
            return null;
        }
        Lineage lineage = convertLineage(version.lineage(), known);
        // A retirement only ends a site's part in a conflict. Its deletion or expiry is in the facts.
        boolean withdrawn = legacy.retired()
                && (!version.conflictSites().isEmpty()
                        || known.stream()
                                .anyMatch(other ->
                                        !other.version().fallback() && isIndependent(other, version.site(), lineage)));
        return new Checkpoint(
                new Version(
                        version.site(),
                        lineage,
                        version.revision() + (withdrawn ? 1 : 0),
                        withdrawn ? List.of() : version.conflictSites(),
                        version.fallback() || withdrawn,
                        version.seed(),
                        legacy.topicDeleted() ? 0 : legacy.deletionTimeMs(),
                        null),
                checkpoint.progress(),
                checkpoint.metadata(),
                0);
    }

    /**
     * Returns {@code checkpoint}, which its own site has sent, with the revision of a {@code known} one that it has passed. Such
     * a worker can lower its run counter after a takeover, and does not take the higher one back.
     */
    static Checkpoint continueRevision(Checkpoint checkpoint, List<Checkpoint> known) {
        Version version = checkpoint.version();
        OriginPosition position = checkpoint.progress().position();
        long revision = known.stream()
                .filter(other -> other.getSite().equals(version.site())
                        && other.getLineage().equals(version.lineage())
                        && other.progress().position().topicId().equals(position.topicId())
                        && other.progress().position().offset() < position.offset())
                .mapToLong(other -> other.version().revision())
                .reduce(version.revision(), Math::max);
        return new Checkpoint(version.withRevision(revision), checkpoint.progress(), checkpoint.metadata(), 0);
    }

    /** Such a lineage has one start ID. One that ends a conflict has a counter of each participant's site, at or after its start. */
    static Lineage convertLineage(Lineage lineage, List<Checkpoint> known) {
        List<Long> starts = new ArrayList<>(lineage.starts());
        for (Checkpoint other : known) {
            Lineage otherLineage = other.getLineage();
            long run = Math.max(
                    other.version().revision() + 1, otherLineage.rewinds().getCounter(other.getSite()));
            boolean replacesRun =
                    !lineage.starts().isEmpty() && lineage.rewinds().getCounter(other.getSite()) >= run;
            if ((replacesRun || otherLineage.starts().size() > 1) && !lineage.lacksRewind(otherLineage)) {
                starts.addAll(otherLineage.starts());
            }
            for (long startId : lineage.starts().isEmpty() ? List.<Long>of() : otherLineage.starts()) {
                long startSeconds = TimeUnit.MILLISECONDS.toSeconds(startId >> Short.SIZE);
                if (lineage.rewinds().counters().entrySet().stream()
                        .anyMatch(counter -> (char) counter.getKey().hashCode() == (char) startId
                                && counter.getValue() >= startSeconds)) {
                    starts.add(startId);
                }
            }
        }
        return new Lineage(lineage.generation(), starts, lineage.rewinds());
    }

    /**
     * Returns the facts that {@code entry}, a version in {@code topic}, shows.
     *
     * @param committed whether the version shows a new commit, which acknowledges the group's deletions
     * @param others the position's checkpoints. A deletion counts only if it supersedes those of the other sites
     */
    static GroupFacts deriveFacts(
            Group group, String topic, VersionEntry entry, boolean committed, List<Checkpoint> others, long timeMs) {
        GroupFacts known = group.getFacts();
        LegacyDetails legacy = entry.legacy();
        boolean liveCommit = !legacy.retired() && !entry.version().seed();
        ReplicatedGroup.Builder facts = ReplicatedGroup.newBuilder()
                .setGeneration(known.generation())
                .setSubscribes(legacy.patterns() != null)
                .addAllPatterns(Objects.requireNonNullElse(legacy.patterns(), List.of()))
                .setCommitsEpochs(legacy.commitsEpochs())
                .setStatefulStreams(legacy.statefulStreams())
                .setActiveUntilMs(EXPIRED_ACTIVITY_MS);
        if (liveCommit && known.activeUntilMs() < timeMs) {
            facts.setActiveUntilMs(timeMs + group.getSettings().getRefreshIntervalMs());
        }
        if (!legacy.retired() && (legacy.patterns() != null || entry.version().seed())) {
            facts.addTopics(topic);
        }
        if (legacy.deletionTimeMs() != 0
                && !legacy.topicDeleted()
                && others.stream()
                        .allMatch(other -> other.getSite().equals(entry.site())
                                || other.version().fallback()
                                || other.getLineage()
                                        .lacksRewind(entry.version().lineage()))) {
            facts.putDeletions(entry.site(), legacy.deletionTimeMs());
        }
        if (committed && liveCommit && !legacy.passive()) {
            facts.putAllAcknowledgedDeletions(known.deletions().counters());
        }
        return FactsCodec.decodeFacts(facts.build());
    }

    /** Returns the details that such a worker needs with a checkpoint of {@code site} in {@code position}. */
    static LegacyDetails deriveDetails(Group group, Position position, String site) {
        GroupFacts facts = group.getFacts();
        boolean own = site.equals(group.getSettings().site());
        boolean subscribed = facts.traits().contains(GroupFacts.Trait.SUBSCRIBES);
        boolean deleted = facts.deletions().getCounter(site)
                > facts.acknowledgedDeletions().getCounter(site);
        boolean removed = !position.hasFlag(Flag.REMOVAL_UNCHECKED)
                && (position.state == State.EXPIRED || (position.state == State.DELETED && deleted));
        boolean retired = own ? removed : deleted;
        return new LegacyDetails(
                false,
                subscribed ? facts.patterns().stream().sorted().toList() : null,
                !subscribed && facts.traits().contains(GroupFacts.Trait.COMMITS_EPOCHS),
                facts.traits().contains(GroupFacts.Trait.STATEFUL_STREAMS),
                own && position.hasTranslation(),
                retired,
                false,
                retired && deleted ? facts.deletions().getCounter(site) : 0);
    }

    /** Sets the state and the flags of a {@code position} that such a worker has stored. Its other fields are set. {@code ownRetired} tells whether the checkpoint of {@code site} is retired. */
    static void convertPosition(
            StoredPositionBlock.Position stored, Position position, String site, boolean ownRetired, long timeMs) {
        boolean hasOffset = stored.getCommittedOffset() >= 0;
        boolean own = hasOffset && !stored.getImported();
        if (!stored.hasLineageIndex()) {
            // The first release translated only the current checkpoints.
            position.lineage = position.checkpoints.stream()
                    .filter(checkpoint -> !own || checkpoint.getSite().equals(site))
                    .map(Checkpoint::getLineage)
                    .reduce(Lineage.ROOT, Lineage::join);
        }
        position.lineage = convertLineage(position.lineage, position.checkpoints);
        if (hasOffset) {
            position.state = own ? State.COMMITTED : State.TRANSLATED;
        } else if (stored.getRemovalPending() || ownRetired) {
            position.state = State.DELETED;
        }
        long timestampMs = own
                ? stored.getCommitTimeMs() + stored.getCommitTimestampDeltaMs()
                : stored.getTranslationTimestampMs();
        position.recordTimestampMs = timestampMs > 0 ? timestampMs : timeMs;
        position.setFlag(Flag.USED, own || stored.getRemovalPending());
        position.setFlag(Flag.REMOVAL_UNCHECKED, !hasOffset && stored.getRemovalPending());
        position.setFlag(Flag.CONVERTED, own && position.pendingCommit == null);
        position.setFlag(Flag.CONFIRMED, hasOffset && !own && !stored.getCheckpointsOutdated());
        position.setFlag(Flag.REACHED, hasOffset && !own && !stored.getSeedTranslated());
        position.setFlag(Flag.SEEDED, !own && stored.getSeedTranslated() && position.checkpoints.isEmpty());
        position.setFlag(Flag.SEED_SPECULATIVE, position.hasFlag(Flag.SEEDED) && stored.getSeedPresumed());
        position.setFlag(Flag.UNEXPLAINED_REWIND, stored.getRewindCheckpointLost());
        position.setFlag(Flag.OVERWRITTEN, stored.getDisplaced());
        position.setFlag(Flag.UNFETCHED, stored.getMembersPrecedeFirstOffset());
    }

    private static boolean isIndependent(Checkpoint other, String site, Lineage lineage) {
        List<Long> starts = other.getLineage().starts();
        return other.version().conflictSites().contains(site)
                || (!other.getSite().equals(site)
                        && !starts.isEmpty()
                        && !lineage.starts().isEmpty()
                        && Collections.disjoint(starts, lineage.starts()));
    }
}
