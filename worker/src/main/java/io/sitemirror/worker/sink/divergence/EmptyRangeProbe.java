package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordBlock;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds whether the origin's log reaches {@code end} without a record after {@code start}. The result is then {@code
 * end}.
 */
final class EmptyRangeProbe extends OriginProbe {
    private final OriginPosition end;

    EmptyRangeProbe(
            SearchScope scope, OriginPosition start, OriginPosition end, Consumer<Optional<OriginPosition>> onResult) {
        super(scope, start, onResult);
        this.end = end;
    }

    @Override
    public void onBlock(RecordBlock block) {
        if (!block.records().isEmpty() && block.records().getOffset(0) < end.offset()) {
            finishProbe(Optional.empty());
        } else if (block.nextPosition().offset() >= end.offset()) {
            finishProbe(Optional.of(end));
        } else {
            skipBlock(block);
        }
    }

    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        if (nextPosition.offset() >= end.offset()) {
            finishProbe(Optional.of(end));
        }
    }
}
