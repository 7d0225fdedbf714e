package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Subscribes at a copied record's origin offset to find whether the origin still has that record there.
 * The result is the position after the record, or nothing if the origin lost it. */
final class OriginComparison extends OriginProbe {

    private final LogRecord copied;
    private final OriginHeader header;

    OriginComparison(
            SearchScope scope, LogRecord copied, OriginHeader header, Consumer<Optional<OriginPosition>> onResult) {
        super(scope, new OriginPosition(header.topicId(), OriginPosition.UNKNOWN_EPOCH, header.offset()), onResult);
        this.copied = copied;
        this.header = header;
    }

    @Override
    public void onBlock(RecordBlock block) {
        finishProbe(
                !block.records().isEmpty() && equalsCopy(block.records().get(0))
                        ? Optional.of(header.getNextPosition())
                        : Optional.empty());
    }

    /** No record before a deleted one can be skipped, so the search continues after it. */
    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        finishProbe(
                Optional.of(new OriginPosition(header.topicId(), OriginPosition.UNKNOWN_EPOCH, header.offset() + 1)));
    }

    private boolean equalsCopy(OriginRecord record) {
        return RecordFingerprint.of(header.topicId(), record).equals(RecordFingerprint.of(header, copied))
                && Objects.equals(record.key(), copied.key())
                && Objects.equals(record.value(), copied.value());
    }
}
