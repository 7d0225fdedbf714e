package io.sitemirror.worker.position.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of the sites' checkpoints of one position are current. Among the winners, a site takes the furthest of each
 * lineage and then the lowest of those; in a conflict it takes its own, or else the lowest.
 *
 * @param winners versions of one kind
 * @param participants the sites that consume independently, in order, even if an owner is configured
 */
public record MergeResult(List<CheckpointVersion> winners, List<String> participants) {
    /**
     * Selects among at most one version per site.
     *
     * @param owner the site that the configuration prefers in a conflict
     */
    public static MergeResult of(List<CheckpointVersion> versions, @Nullable String owner) {
        if (versions.size() <= 1) {
            return new MergeResult(versions, List.of());
        }
        if (versions.stream().anyMatch(version -> version.details().foreign())
                && versions.stream()
                        .anyMatch(version -> version.kind() == CheckpointVersion.Kind.COMMIT
                                && !version.details().foreign())) {
            return of(
                    versions.stream()
                            .filter(version -> !version.details().foreign())
                            .toList(),
                    owner);
        }
        List<CheckpointVersion> latest = findLatest(versions);
        List<CheckpointVersion> participants = findParticipants(versions, latest);
        if (participants.size() > 1) {
            List<String> sites =
                    participants.stream().map(CheckpointVersion::site).sorted().toList();
            participants.removeIf(version ->
                    owner != null && sites.contains(owner) && !version.site().equals(owner));
            return new MergeResult(participants, sites);
        }
        if (!participants.isEmpty()) {
            // The group was deleted at the other participants.
            return new MergeResult(participants, List.of());
        }
        // A replaced commit has no offset that could expire, so it is retired with the commit that replaced it.
        CheckpointVersion.Kind kind = Collections.min(latest, Comparator.comparing(MergeResult::getRank))
                .kind();
        if (kind == CheckpointVersion.Kind.SEED
                && latest.stream().anyMatch(version -> version.kind() == CheckpointVersion.Kind.COMMIT)) {
            kind = CheckpointVersion.Kind.COMMIT;
        }
        CheckpointVersion.Kind winningKind = kind;
        latest.removeIf(version -> version.kind() != winningKind);
        if (kind == CheckpointVersion.Kind.SEED && !latest.stream().allMatch(CheckpointVersion::passive)) {
            latest.removeIf(CheckpointVersion::passive);
        }
        latest.sort(Comparator.comparing(CheckpointVersion::passive));
        return new MergeResult(latest, List.of());
    }

    public boolean isIndependent() {
        return !participants.isEmpty();
    }

    public boolean isConflict() {
        return isIndependent() && winners.size() > 1;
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

    /** Returns the winners that determine the offset at {@code site}. */
    public List<CheckpointVersion> getCandidates(String site) {
        return isIndependent() && includesSite(site)
                ? winners.stream().filter(winner -> winner.site().equals(site)).toList()
                : winners;
    }

    /**
     * Returns the winning commit among {@code checkpoints} by origin offsets, or null in a conflict or if there is none. Of
     * two that have no order, it returns that of the later run, or else the first.
     */
    public @Nullable Checkpoint findCurrentCommit(List<Checkpoint> checkpoints) {
        if (isIndependent() || getKind() != CheckpointVersion.Kind.COMMIT) {
            return null;
        }
        return checkpoints.stream()
                .filter(checkpoint -> includesSite(checkpoint.getSite()))
                .reduce((first, second) -> {
                    boolean sameRewinds = first.version()
                            .lineage()
                            .rewinds()
                            .equals(second.version().lineage().rewinds());
                    boolean preferred = sameRewinds ? isFurther(second, first) : first.isAtOrAfter(second);
                    return preferred ? second : first;
                })
                .orElse(null);
    }

    private static boolean isFurther(Checkpoint checkpoint, Checkpoint other) {
        return checkpoint.isAtOrAfter(other)
                || (!other.isAtOrAfter(checkpoint) && checkpoint.version().continuesRun(other.version()));
    }

    private static int getRank(CheckpointVersion version) {
        return switch (version.kind()) {
            case COMMIT -> version.passive() ? 3 : 0;
            case RETIRED -> version.passive() ? 5 : 1;
            // A seed that follows a retirement supersedes it, so this one is older.
            case SEED -> version.passive() ? 4 : 2;
        };
    }

    private static List<CheckpointVersion> findParticipants(
            List<CheckpointVersion> versions, List<CheckpointVersion> latest) {
        Set<String> sites = new HashSet<>();
        for (CheckpointVersion version : latest) {
            sites.addAll(version.conflictSites());
            for (CheckpointVersion other : latest) {
                if (version.isUnrelated(other)) {
                    sites.add(other.site());
                }
            }
            if (version.legacyOverrideCount() != null && version.declaresConflict()) {
                sites.addAll(findLegacyParticipants(versions, latest));
            }
        }
        List<CheckpointVersion> participants = new ArrayList<>();
        for (CheckpointVersion version : versions) {
            if (version.kind() == CheckpointVersion.Kind.COMMIT && sites.contains(version.site())) {
                participants.add(version);
            }
        }
        return participants;
    }

    /** The first release names no participants. They are the overriding versions and their direct predecessors. */
    private static List<String> findLegacyParticipants(
            List<CheckpointVersion> versions, List<CheckpointVersion> latest) {
        List<CheckpointVersion> overridden = latest.size() > 1
                ? List.of()
                : findLatest(versions.stream()
                        .filter(version -> !latest.contains(version))
                        .toList());
        return versions.stream()
                .filter(version -> version.declaresConflict()
                        || Objects.requireNonNullElse(version.legacyOverrideCount(), 0) > 0
                        || latest.contains(version)
                        || overridden.contains(version))
                .map(CheckpointVersion::site)
                .toList();
    }

    private static List<CheckpointVersion> findLatest(List<CheckpointVersion> versions) {
        List<CheckpointVersion> latest = new ArrayList<>(versions);
        versions.forEach(version -> latest.removeIf(version::supersedes));
        // Versions that have lost their lineage can form a cycle.
        return latest.isEmpty() ? new ArrayList<>(versions) : latest;
    }
}
