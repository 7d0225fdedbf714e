package io.sitemirror.worker.position.commit;

import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.apache.kafka.common.errors.UnknownServerException;

/**
 * The size at which a shard splits a group's TxnOffsetCommit request. The broker appends a request as one batch, and
 * reports no limit when it rejects a batch above the {@code max.message.bytes} of {@code __consumer_offsets}.
 */
final class RequestSizeLimit {
    private static final int INITIAL_LIMIT_BYTES = 256 << 10;
    private static final int MIN_LIMIT_BYTES = 2 << 10;

    private int limitBytes = INITIAL_LIMIT_BYTES;

    int getBytes() {
        return limitBytes;
    }

    /** Lowers the limit and returns true if a smaller request than {@code requestBytes} may avoid {@code error}. */
    boolean tryReduce(int requestBytes, KafkaException error) {
        if (requestBytes / 2 < MIN_LIMIT_BYTES
                || !(error instanceof UnknownServerException || error instanceof InvalidCommitOffsetSizeException)) {
            return false;
        }
        limitBytes = Math.min(limitBytes, requestBytes / 2);
        return true;
    }
}
