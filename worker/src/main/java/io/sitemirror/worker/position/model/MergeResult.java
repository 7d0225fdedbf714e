package io.sitemirror.worker.position.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The merge rule: which of the sites' generations of one position are current.
 *
 * @param winners generations of one kind. A site takes the lowest unless {@link #keepsOwnCommit}
 * @param independent whether several sites consume the partition independently, even if an owner is configured
 */
public record MergeResult(List<CheckpointVersion> winners, boolean independent) {
    /**
     * Selects among at most one generation per site.
     *
     * @param owner the site that the configuration prefers in a conflict
     */
    public static MergeResult of(List<CheckpointVersion> generations, @Nullable String owner) {
        if (generations.size() <= 1) {
            return new MergeResult(generations, false);
        }
        List<CheckpointVersion> latest = findLatest(generations);
        if (latest.stream()
                .anyMatch(generation -> generation.overrideCount() >= CheckpointVersion.CONFLICT_OVERRIDE_COUNT)) {
            List<CheckpointVersion> overridden = findOverridden(generations, latest);
            List<CheckpointVersion> participants = generations.stream()
                    .filter(generation -> generation.kind() == CheckpointVersion.Kind.COMMIT
                            && (generation.overrideCount() > 0
                                    || latest.contains(generation)
                                    || overridden.contains(generation)))
                    .toList();
            List<CheckpointVersion> preferred = participants.stream()
                    .filter(generation -> generation.site().equals(owner))
                    .toList();
            if (!participants.isEmpty()) {
                return new MergeResult(preferred.isEmpty() ? participants : preferred, participants.size() > 1);
            }
        }
        CheckpointVersion.Kind kind = Collections.min(latest, Comparator.comparing(CheckpointVersion::kind))
                .kind();
        latest.removeIf(generation -> generation.kind() != kind);
        return new MergeResult(latest, false);
    }

    /**
     * Returns the generation of a commit at {@code site} that changes the committed offset.
     *
     * @param imported whether the replaced offset was a translation
     * @param rewind whether the replaced offset was higher or absent
     */
    public static CheckpointVersion assignGeneration(
            List<CheckpointVersion> generations,
            String site,
            @Nullable String owner,
            boolean imported,
            boolean rewind,
            long timeMs) {
        CheckpointVersion own = null;
        for (CheckpointVersion generation : generations) {
            if (generation.site().equals(site) && generation.kind() == CheckpointVersion.Kind.COMMIT) {
                own = generation;
            }
        }
        MergeResult selection = of(generations, owner);
        if (own == null || imported) {
            int overrideCount = selection.isConflict() ? CheckpointVersion.CONFLICT_OVERRIDE_COUNT : 0;
            return CheckpointVersion.createAfter(
                    generations, site, overrideCount, CheckpointVersion.Kind.COMMIT, timeMs);
        }
        boolean hasConcurrentGeneration = false;
        int overrideCount = -1;
        for (CheckpointVersion other : generations) {
            if (!other.site().equals(site) && !own.supersedes(other)) {
                hasConcurrentGeneration = true;
                if (other.kind() == CheckpointVersion.Kind.COMMIT) {
                    overrideCount = Math.max(
                            overrideCount,
                            Math.min(other.overrideCount() + 1, CheckpointVersion.CONFLICT_OVERRIDE_COUNT));
                }
            }
        }
        // The sites in a conflict stop superseding each other, so that their commits remain offset deltas.
        boolean frozen = selection.independent && own.overrideCount() >= CheckpointVersion.CONFLICT_OVERRIDE_COUNT;
        if (!rewind && (frozen || !hasConcurrentGeneration)) {
            return own;
        }
        return CheckpointVersion.createAfter(
                generations,
                site,
                overrideCount < 0 ? own.overrideCount() : overrideCount,
                CheckpointVersion.Kind.COMMIT,
                timeMs);
    }

    public boolean isConflict() {
        return independent && winners.size() > 1;
    }

    /** Returns the winners' kind, which is {@code RETIRED} if there are none. */
    public CheckpointVersion.Kind getKind() {
        return winners.isEmpty()
                ? CheckpointVersion.Kind.RETIRED
                : winners.get(0).kind();
    }

    public boolean includesSite(String site) {
        for (CheckpointVersion winner : winners) {
            if (winner.site().equals(site)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns whether the commit of {@code site} stays although another winner may be lower. A concurrent generation of
     * the same moving group may contain a rewind; that of an independent consumer is irrelevant to this site.
     */
    public boolean keepsOwnCommit(String site) {
        for (CheckpointVersion own : winners) {
            if (own.site().equals(site)) {
                return independent
                        || winners.size() == 1
                        || winners.stream().filter(own::sharesAncestor).count() == 1;
            }
        }
        return false;
    }

    /** Returns the direct predecessors of a single {@code latest} generation, if they have arrived. */
    private static List<CheckpointVersion> findOverridden(
            List<CheckpointVersion> generations, List<CheckpointVersion> latest) {
        return latest.size() == 1 && latest.get(0).hasAllAncestorsIn(generations)
                ? findLatest(generations.stream()
                        .filter(generation -> !latest.contains(generation))
                        .toList())
                : List.of();
    }

    private static List<CheckpointVersion> findLatest(List<CheckpointVersion> generations) {
        List<CheckpointVersion> latest = new ArrayList<>(generations);
        generations.forEach(generation -> latest.removeIf(generation::supersedes));
        // Only counters that were reused after a loss of state can form a cycle.
        return latest.isEmpty() ? new ArrayList<>(generations) : latest;
    }
}
