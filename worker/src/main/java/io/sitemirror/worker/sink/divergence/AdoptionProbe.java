package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds whether the origin has a record below an adopted prefix's end that is newer than all of the prefix. The progress
 * then belongs to a deleted topic, and the result is the origin's start. See journal/bug-adoption-after-recreation.md.
 */
public final class AdoptionProbe extends OriginProbe {
    private final AdoptedPrefix prefix;

    public AdoptionProbe(SearchScope scope, AdoptedPrefix prefix, Consumer<Optional<OriginPosition>> onResult) {
        super(
                scope,
                listener -> scope.feed()
                        .start(
                                scope.origin(),
                                prefix.originEnd().topicId(),
                                new StartPosition(prefix.maxTimestamp() + 1),
                                listener),
                onResult);
        this.prefix = prefix;
    }

    /** A start below the prefix's end proves nothing, because a lookup by timestamp also matches markers. */
    @Override
    public void onStart(OriginPosition position) {
        if (!prefix.containsPosition(position)) {
            finishProbe(Optional.empty());
        }
    }

    @Override
    public void onBlock(RecordBlock block) {
        PackedRecords records = block.records();
        for (int index = 0; index < records.size(); index++) {
            if (records.getOffset(index) < prefix.originEnd().offset()
                    && records.getTimestamp(index) > prefix.maxTimestamp()) {
                finishProbe(Optional.of(prefix.getOriginStart()));
                return;
            }
        }
        if (records.isEmpty()) {
            skipBlock(block);
        } else {
            finishProbe(Optional.empty());
        }
    }

    @Override
    public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
        // The stream continues at the first retained record.
    }
}
