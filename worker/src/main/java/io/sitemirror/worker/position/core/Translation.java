package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.position.core.Position.Flag;
import org.jspecify.annotations.Nullable;

/**
 * The offset that a position should have at this site.
 *
 * @param checkpoint the checkpoint that it translates, or null for a seed
 * @param lineage the join of the lineages of all checkpoints that it reflects
 * @param unclamped the value for {@link Position#unclamped}
 * @param reached the value for {@link Flag#REACHED}
 */
public record Translation(
        LocalPosition local,
        @Nullable Checkpoint checkpoint,
        Lineage lineage,
        @Nullable OriginPosition unclamped,
        boolean reached) {
    public String getMetadata() {
        return checkpoint == null ? "" : checkpoint.metadata();
    }

    /** Returns the site of the checkpoint, or an empty string for a seed. */
    public String getSource() {
        return checkpoint == null ? "" : checkpoint.getSite();
    }

    /** Returns whether the offset may be the log start instead of the first unread record. */
    boolean mayBeRaised() {
        return local.kind() != LocalPosition.Kind.EXACT && !local.isBeyondCopy();
    }

    public TranslationState getState() {
        if (checkpoint == null || checkpoint.version().seed()) {
            return TranslationState.SEEDED;
        }
        return switch (local.kind()) {
            case EXACT -> TranslationState.EXACT;
            case CLAMPED, UNVALIDATED -> TranslationState.CLAMPED;
            case RAISED -> TranslationState.RAISED;
            case DIVERGED, BEFORE_GAP -> TranslationState.DIVERGED;
        };
    }
}
