package io.sitemirror.testbed.checker;

/** The ways in which a promise can be broken. */
public enum ViolationKind {
    WRITE_FAILED(Promise.P1),
    WRITE_BLOCKED(Promise.P1),
    WRITE_LOST(Promise.P1),
    RECORD_MISSING(Promise.P2),
    RECORD_DUPLICATED(Promise.P2),
    RECORD_REORDERED(Promise.P2),
    RECORD_CORRUPTED(Promise.P2),
    RECORD_IN_WRONG_PARTITION(Promise.P2),
    ABORTED_RECORD_COPIED(Promise.P2),
    TRANSACTION_LEFT_OPEN(Promise.P2),
    RECORD_RETURNED_TO_ORIGIN(Promise.P3),
    COPY_OF_COPY(Promise.P3),
    POSITION_SKIPS_RECORDS(Promise.P4),
    POSITION_PAST_END(Promise.P4),
    POSITION_MISSING(Promise.P4),
    CONSUMER_SKIPPED_RECORDS(Promise.P4),
    REWIND_LOST(Promise.P4),
    CHECKPOINT_TOO_OLD(Promise.P5),
    REPEATS_BEYOND_CHECKPOINT(Promise.P5),
    POSITION_REGRESSED(Promise.P5),
    BUDGET_EXCEEDED(Promise.P6),
    DELAYED_RECORD_LOST(Promise.P7),
    RECORD_ONLY_AT_PEER(Promise.P8);

    private final Promise promise;

    ViolationKind(Promise promise) {
        this.promise = promise;
    }

    public Promise getPromise() {
        return promise;
    }
}
