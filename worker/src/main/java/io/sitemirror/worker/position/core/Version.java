package io.sitemirror.worker.position.core;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The part of a {@link Checkpoint} that an advance leaves unchanged.
 *
 * @param site the site that committed the checkpoint
 * @param revision orders one site's checkpoints of one lineage. Every change other than an advance raises it
 * @param conflictSites the sorted participants of the conflict that the site has declared
 * @param fallback whether the checkpoint counts only if no other exists: another replicator's commit, the seed of a group in
 *     {@code groups.latest}, or the commit of a site that has left a conflict
 * @param seed whether the site has no offset, and the checkpoint stands for the start that the reset policy chooses
 */
public record Version(
        String site, Lineage lineage, long revision, List<String> conflictSites, boolean fallback, boolean seed) {
    public static Version of(String site, Lineage lineage) {
        return new Version(site, lineage, 0, List.of(), false, false);
    }

    Version withLineage(Lineage newLineage) {
        return new Version(site, newLineage, revision, conflictSites, fallback, seed);
    }

    Version withRevision(long newRevision) {
        return new Version(site, lineage, newRevision, conflictSites, fallback, seed);
    }

    Version withConflict(Collection<String> sites) {
        return new Version(site, lineage, revision, List.copyOf(new TreeSet<>(sites)), fallback, seed);
    }

    Version toFallback() {
        return new Version(site, lineage, revision, List.of(), true, seed);
    }

    Version toSeed() {
        return new Version(site, lineage, revision, conflictSites, fallback, true);
    }
}
