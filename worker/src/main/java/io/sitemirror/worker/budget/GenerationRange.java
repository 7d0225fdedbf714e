package io.sitemirror.worker.budget;

import io.sitemirror.worker.coordination.SiteAssignment;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive generations of the local worker group in each of which this worker had a role: member or leader. A
 * generation that the worker did not see ends the range, because it may have lost the role there.
 *
 * @param startNanos when the worker saw the generation {@code first}
 */
record GenerationRange(int first, int last, long startNanos) {
    /** Returns {@code range} extended to {@code generation} if that leaves no gap, and otherwise a new range. */
    static GenerationRange extend(@Nullable GenerationRange range, int generation, long nowNanos) {
        return range != null && range.isContinuedBy(generation)
                ? new GenerationRange(range.first, generation, range.startNanos)
                : new GenerationRange(generation, generation, nowNanos);
    }

    boolean isContinuedBy(int generation) {
        return generation == last || generation == last + 1;
    }

    boolean contains(SiteAssignment assignment) {
        return first <= assignment.generation() && assignment.generation() <= last;
    }
}
