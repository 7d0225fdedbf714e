package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginPosition;

/**
 * An origin's report that its log has no entry with the leader epoch of {@code previous}.
 *
 * @param reported the origin's highest earlier epoch and its end offset, at most that of {@code previous}. The epoch is
 *     unknown if the origin's epochs have decreased.
 */
record Divergence(OriginPosition previous, OriginPosition reported) {
    /** Returns whether equal epochs and offsets can name different records, as after a restore from a snapshot. */
    boolean mayReuseEpochs() {
        return reported.leaderEpoch() == OriginPosition.UNKNOWN_EPOCH;
    }
}
