package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed offset in origin coordinates.
 *
 * @param exact false if the consumer may be further than {@code position}, so that a move can repeat records
 * @param gaps the gaps of this site's copy that the consumer has passed, oldest first; null at the partition's origin
 */
public record ConvertedCommit(
        OriginPosition position, boolean exact, @Nullable List<OriginGap> gaps) {
    public static final int MAX_GAP_COUNT = 32;
}
