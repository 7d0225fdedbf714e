package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.HashSet;
import java.util.Set;

/** A second site's copy in {@link TranslationSimulation}, which lags independently and has a consumer at its end. */
final class OtherSiteCopy {
    private final OffsetMapBuilder builder = new OffsetMapBuilder(OffsetMap.EMPTY, 0);
    private final Set<OriginHeader> records = new HashSet<>();

    void copyEntries(SimulatedLog origin, int maxCount) {
        OriginPosition restart = OriginLogModel.findRestartPosition(origin, builder.getOriginEnd());
        if (restart != null) {
            builder.startSegment(restart);
        }
        builder.advanceOriginEnd(OriginLogModel.getLogStart(origin), true);
        for (LogBatch batch : origin.getBatches(builder.getOriginEnd().offset(), maxCount)) {
            OriginHeader entry = OriginLogModel.getCoordinates(origin, batch);
            if (!batch.readRecords().isEmpty()) {
                records.add(entry);
                builder.addRecord(builder.getCopyEndOffset(), entry.leaderEpoch(), entry.offset());
            }
            builder.advanceOriginEnd(entry.getNextPosition(), false);
        }
    }

    Set<OriginHeader> getRecords() {
        return records;
    }

    ConvertedCommit getCommit() {
        return new ConvertedCommit(
                builder.getOriginEnd(), true, builder.build(0, 0, 0).getGapsBefore(Long.MAX_VALUE));
    }
}
