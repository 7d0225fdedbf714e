package io.sitemirror.worker.source;

/**
 * Estimates how much of a stream has arrived. A block counts as delivered once the target has released as much credit
 * as the connection had used after it. Only the oldest and the newest undelivered block are kept.
 */
final class DeliveredOffset {
    private long offset;
    private long oldestOffset;
    private long oldestCredit;
    private long newestOffset;
    private long newestCredit;

    DeliveredOffset(long startOffset) {
        newestOffset = startOffset;
    }

    void addBlock(long endOffset, long sentCredit, long releasedCredit) {
        offset = getOffset(releasedCredit);
        if (releasedCredit >= oldestCredit) {
            oldestOffset = endOffset;
            oldestCredit = sentCredit;
        }
        newestOffset = endOffset;
        newestCredit = sentCredit;
    }

    long getOffset(long releasedCredit) {
        if (releasedCredit >= newestCredit) {
            return newestOffset;
        }
        return releasedCredit >= oldestCredit ? oldestOffset : offset;
    }
}
