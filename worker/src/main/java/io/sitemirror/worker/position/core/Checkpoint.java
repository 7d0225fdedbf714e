package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * One site's position of a group in one partition.
 *
 * @param metadata the commit metadata that other sites may commit
 * @param transactionTimeMs the commit's time at its site if it was transactional, otherwise 0. It orders no checkpoints
 */
public record Checkpoint(Version version, Progress progress, String metadata, long transactionTimeMs) {
    /** A total order of one site's checkpoints of one lineage. The last keys only make the merge independent of its order. */
    private static final Comparator<Checkpoint> ORDER = Comparator.<Checkpoint>comparingLong(
                    checkpoint -> checkpoint.version.revision())
            .thenComparingLong(checkpoint -> checkpoint.progress.position().offset())
            .thenComparingInt(checkpoint -> checkpoint.progress.position().leaderEpoch())
            .thenComparingLong(Checkpoint::transactionTimeMs)
            .thenComparing(Checkpoint::metadata)
            .thenComparing(checkpoint -> checkpoint.progress.toString())
            .thenComparing(checkpoint -> checkpoint.version.fallback())
            .thenComparing(checkpoint -> checkpoint.version.seed())
            .thenComparing(checkpoint -> checkpoint.version.deletion())
            .thenComparing(checkpoint -> checkpoint.version.baseRewinds() != null)
            .thenComparing(checkpoint -> checkpoint.version.conflictSites().toString());

    private static final Comparator<Checkpoint> LIST_ORDER = Comparator.comparing(Checkpoint::getSite)
            .thenComparing(checkpoint -> checkpoint.getLineage().starts().toString())
            .thenComparing(checkpoint ->
                    new TreeMap<>(checkpoint.getLineage().rewinds().counters()).toString());

    public String getSite() {
        return version.site();
    }

    public Lineage getLineage() {
        return version.lineage();
    }

    /**
     * Returns the union of {@code checkpoints} and {@code added}, without each checkpoint that another one replaces. The
     * result of several merges does not depend on their order or on repetitions.
     */
    public static List<Checkpoint> merge(List<Checkpoint> checkpoints, Checkpoint added) {
        for (Checkpoint known : checkpoints) {
            if (known.equals(added) || known.replaces(added)) {
                return checkpoints;
            }
        }
        List<Checkpoint> merged = Selection.filter(checkpoints, known -> !added.replaces(known));
        merged.add(added);
        merged.sort(LIST_ORDER);
        return List.copyOf(merged);
    }

    /** Returns whether this is a later checkpoint of the site of {@code other}, or one of a later generation. */
    boolean replaces(Checkpoint other) {
        if (getLineage().generation() != other.getLineage().generation()) {
            return getLineage().generation() > other.getLineage().generation();
        }
        return getSite().equals(other.getSite())
                && getLineage().includes(other.getLineage())
                && (!getLineage().equals(other.getLineage()) || (!equals(other) && ORDER.compare(this, other) > 0));
    }

    Checkpoint withVersion(Version newVersion) {
        return new Checkpoint(newVersion, progress, metadata, transactionTimeMs);
    }

    /** Returns this version at the start of its origin topic. */
    Checkpoint toTopicStart() {
        OriginPosition start = new OriginPosition(progress.position().topicId(), OriginPosition.UNKNOWN_EPOCH, 0);
        return new Checkpoint(version, Progress.of(start).withGaps(List.of()), "", 0);
    }

    Checkpoint withProgress(Progress newProgress) {
        return new Checkpoint(version, newProgress, metadata, transactionTimeMs);
    }
}
