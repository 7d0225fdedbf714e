package io.sitemirror.gateway.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.gateway.testing.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.record.internal.CompressionType;

/** Generates logs with every kind of discontinuity. */
final class RandomLogs {
    private RandomLogs() {}

    static SimulatedLog createLog(Random random) {
        SimulatedLog log = random.nextInt(4) == 0 ? createOrigin(random) : createCopy(random);
        log.setReadBytes(1 + random.nextInt(2_000));
        if (random.nextInt(3) == 0) {
            log.deleteRecords(random.nextLong(log.getEndOffset() + 1));
        }
        return log;
    }

    /** Returns the position of a record, one next to it, or one in a gap. */
    static long selectPosition(Random random, SimulatedLog log) {
        List<SimulatedLog.Entry> entries = log.listEntries();
        return entries.isEmpty() || random.nextInt(10) == 0
                ? VirtualOffsets.BEGINNING
                : Math.max(0, entries.get(random.nextInt(entries.size())).virtualOffset() + random.nextInt(-2, 4));
    }

    private static SimulatedLog createOrigin(Random random) {
        SimulatedLog log = new SimulatedLog(false);
        for (int count = random.nextInt(40); count > 0; count--) {
            log.appendRecords(1 + random.nextInt(6));
            if (random.nextInt(6) == 0) {
                log.truncateBatches(random.nextInt(2));
                log.electLeader();
            }
        }
        return log;
    }

    private static SimulatedLog createCopy(Random random) {
        SimulatedLog log = new SimulatedLog(true);
        OriginHeader next = new OriginHeader(SimulatedLog.getTopicId(0), 0, random.nextInt(3));
        for (int count = random.nextInt(40); count > 0; count--) {
            List<OriginHeader> headers = new ArrayList<>();
            int size = 1 + random.nextInt(8);
            int retainedIndex = random.nextInt(size);
            for (int index = 0; index < size; index++) {
                headers.add(index != retainedIndex && random.nextInt(8) == 0 ? null : next);
                next = selectNextRecord(random, next);
            }
            log.appendCopies(
                    CompressionType.forId(random.nextInt(CompressionType.ZSTD.id + 1)),
                    SimulatedLog.SINK_PRODUCER_ID,
                    headers);
            while (random.nextInt(4) == 0) {
                log.appendMarker(SimulatedLog.SINK_PRODUCER_ID);
            }
            if (random.nextInt(10) == 0) {
                log.electLeader();
            }
        }
        return log;
    }

    private static OriginHeader selectNextRecord(Random random, OriginHeader last) {
        return switch (random.nextInt(40)) {
            case 0 ->
                new OriginHeader(SimulatedLog.getTopicId((int) last.topicId().getLeastSignificantBits() + 1), 0, 0);
            case 1 -> new OriginHeader(last.topicId(), last.leaderEpoch() + 1, random.nextLong(last.offset() + 1));
            case 2 -> new OriginHeader(last.topicId(), last.leaderEpoch() + 1 + random.nextInt(3), last.offset() + 1);
            case 3, 4, 5 -> new OriginHeader(last.topicId(), last.leaderEpoch(), last.offset() + 2 + random.nextInt(3));
            default -> new OriginHeader(last.topicId(), last.leaderEpoch(), last.offset() + 1);
        };
    }
}
