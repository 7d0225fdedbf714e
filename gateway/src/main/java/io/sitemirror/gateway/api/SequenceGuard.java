package io.sitemirror.gateway.api;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps the order of one producer's batches in one partition, on one connection, where the broker cannot. A broker accepts any
 * first sequence number of an unknown ID, and cannot tell a batch that has overtaken another from one whose predecessor is stored
 * at another site.
 *
 * <p>A client retries its oldest unacknowledged batch first. A batch that comes again after an error therefore has no pending
 * predecessor. Only such a batch may be an ID's first, or continue after a gap under the producer's next alias.
 */
final class SequenceGuard {
    /** How a batch is sent to the broker. */
    enum Admission {
        /** The broker checks its order. */
        ORDERED,
        /** It is the client's oldest. */
        OLDEST,
        /** It is not sent, and gets a retriable error. */
        REFUSED
    }

    private static final int MAX_ALIAS_INDEX = 255;

    /** A client has at most five batches in flight. */
    private static final int MAX_FAILED_COUNT = 8;

    /** The sequence numbers that have got an error since the last success. */
    private final List<Integer> failedSequences = new ArrayList<>(0);

    /** Whether the broker enforces the order under the current alias. */
    private boolean ordered;

    private final boolean passesGaps;
    private boolean awaitsOldest;
    private int aliasIndex;
    private int knownAliasIndex = -1;

    /**
     * Creates the guard of a connection's first batch.
     *
     * @param ordered whether the broker knows the producer under {@code aliasIndex}, or no batch can precede the next
     * @param passesGaps whether the client would end at a gap. Java raises its epoch instead.
     */
    SequenceGuard(boolean ordered, int aliasIndex, boolean passesGaps) {
        this.passesGaps = passesGaps;
        this.ordered = ordered;
        this.aliasIndex = aliasIndex;
    }

    int getAliasIndex() {
        return aliasIndex;
    }

    /** Records that the broker has accepted a batch, and returns whether that is the first under the current alias. */
    boolean markAliasKnown() {
        boolean first = ordered && knownAliasIndex != aliasIndex;
        knownAliasIndex = ordered ? aliasIndex : knownAliasIndex;
        return first;
    }

    Admission admitBatch(int sequence) {
        boolean oldest = !awaitsOldest && failedSequences.contains(sequence);
        // A later batch that has failed before follows this one in the client's pipeline, and is not its oldest.
        failedSequences.removeIf(failed -> failed >= sequence);
        if (oldest) {
            awaitsOldest = true;
            return Admission.OLDEST;
        }
        if (ordered) {
            return Admission.ORDERED;
        }
        recordFailure(sequence);
        return Admission.REFUSED;
    }

    /** Returns whether the answer can mean a gap. The same error also means that the batch was stored long ago. */
    boolean mayFollowGap(Admission admission, Errors error) {
        return passesGaps
                && admission == Admission.OLDEST
                && error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
                && aliasIndex < MAX_ALIAS_INDEX;
    }

    /** The oldest batch must then be sent again. */
    void advanceAlias() {
        aliasIndex++;
        ordered = false;
    }

    /** Returns the client's error for the broker's last answer. librdkafka ends if its oldest batch is out of order. */
    Errors recordAnswer(int sequence, Admission admission, Errors error) {
        awaitsOldest &= admission != Admission.OLDEST;
        if (error == Errors.NONE) {
            ordered |= admission == Admission.OLDEST;
            failedSequences.clear();
            return error;
        }
        recordFailure(sequence);
        return passesGaps && error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && admission != Admission.OLDEST
                ? Errors.NOT_LEADER_OR_FOLLOWER
                : error;
    }

    private void recordFailure(int sequence) {
        if (failedSequences.size() == MAX_FAILED_COUNT) {
            failedSequences.remove(0);
        }
        failedSequences.add(sequence);
    }
}
