package io.sitemirror.worker.position.core;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Checkpoint} that an advance leaves unchanged.
 *
 * @param site the site that committed the checkpoint
 * @param revision orders one site's checkpoints of one lineage. Every change other than an advance raises it
 * @param conflictSites the sorted participants of the conflict that the site has declared
 * @param fallback whether the checkpoint counts only if no other exists: another replicator's commit, the seed of a group in
 *     {@code groups.latest}, or the commit of a site that has left a conflict
 * @param seed whether the site has no offset, and the checkpoint stands for the start that the reset policy chooses
 * @param deletion the counter in {@link GroupFacts#deletions} of the deletion that removed the commit, or 0
 * @param baseRewinds if the site has made the last rewind, those that any later offset in its log reflects, even after a
 *     loss of its stored state
 */
public record Version(
        String site,
        Lineage lineage,
        long revision,
        List<String> conflictSites,
        boolean fallback,
        boolean seed,
        long deletion,
        @Nullable VersionVector baseRewinds) {
    /** Creates a version that is not deleted, and has no {@code baseRewinds}. */
    public Version(
            String site, Lineage lineage, long revision, List<String> conflictSites, boolean fallback, boolean seed) {
        this(site, lineage, revision, conflictSites, fallback, seed, 0, null);
    }

    public static Version of(String site, Lineage lineage) {
        return new Version(site, lineage, 0, List.of(), false, false);
    }

    /** Such a checkpoint can lower an offset, but raises none. */
    public boolean isDeleted() {
        return deletion != 0;
    }

    Version withLineage(Lineage newLineage) {
        return new Version(site, newLineage, revision, conflictSites, fallback, seed, deletion, baseRewinds);
    }

    public Version withRevision(long newRevision) {
        return new Version(site, lineage, newRevision, conflictSites, fallback, seed, deletion, baseRewinds);
    }

    Version withConflict(Collection<String> sites) {
        return new Version(
                site, lineage, revision, List.copyOf(new TreeSet<>(sites)), fallback, seed, deletion, baseRewinds);
    }

    Version withBaseRewinds(@Nullable VersionVector base) {
        return new Version(site, lineage, revision, conflictSites, fallback, seed, deletion, base);
    }

    Version toFallback() {
        return new Version(site, lineage, revision, List.of(), true, seed, deletion, baseRewinds);
    }

    Version toSeed() {
        return new Version(site, lineage, revision, conflictSites, fallback, true, deletion, baseRewinds);
    }

    Version withDeletion(long counter) {
        return new Version(site, lineage, revision, conflictSites, fallback, seed, counter, baseRewinds);
    }
}
