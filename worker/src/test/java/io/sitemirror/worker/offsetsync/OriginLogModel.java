package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.header.Header;

/**
 * The oracle of {@link TranslationSimulation}. It numbers every entry that the origin ever had, including lost ones and
 * those of earlier incarnations. A consumer that has read one entry has read no entry with a higher number.
 */
final class OriginLogModel {
    private final List<OriginHeader> entries = new ArrayList<>();
    private final Map<OriginHeader, Integer> numbers = new HashMap<>();

    /** The number of the entry that preceded each entry in the log, or -1. */
    private final List<Integer> predecessors = new ArrayList<>();

    private final Map<Long, Integer> latestNumbersByOffset = new HashMap<>();

    static OriginHeader getCoordinates(SimulatedLog origin, LogBatch batch) {
        return new OriginHeader(origin.getTopicId(), batch.leaderEpoch(), batch.baseOffset());
    }

    static OriginPosition getLogStart(SimulatedLog origin) {
        return new OriginPosition(origin.getTopicId(), OriginPosition.UNKNOWN_EPOCH, origin.getStartOffset());
    }

    /** Returns where a copy that ends at {@code position} starts a segment, or null if the origin continues it. */
    static OriginPosition findRestartPosition(SimulatedLog origin, OriginPosition position) {
        if (position == null || !position.topicId().equals(origin.getTopicId())) {
            return getLogStart(origin);
        }
        LogPosition epochEnd = position.leaderEpoch() < 0 ? null : origin.findEpochEnd(position.leaderEpoch());
        return epochEnd != null && epochEnd.offset() < position.offset()
                ? new OriginPosition(origin.getTopicId(), epochEnd.leaderEpoch(), epochEnd.offset())
                : null;
    }

    /** Appends a record, or a marker, which stands for every kind of entry that is not copied. */
    void appendEntry(SimulatedLog origin, boolean marker) {
        OriginHeader entry = new OriginHeader(origin.getTopicId(), origin.getLeaderEpoch(), origin.getEndOffset());
        numbers.put(entry, entries.size());
        predecessors.add(latestNumbersByOffset.getOrDefault(entry.offset() - 1, -1));
        latestNumbersByOffset.put(entry.offset(), entries.size());
        entries.add(entry);
        if (marker) {
            origin.appendMarker(SimulatedSyncSite.PRODUCER, true);
        } else {
            origin.appendRecords(List.of(new LogRecord(0, 0, null, null, new Header[0])));
        }
    }

    int getEntryCount() {
        return entries.size();
    }

    int getNumber(OriginHeader entry) {
        return numbers.get(entry);
    }

    OriginPosition getPositionAfter(int number) {
        return entries.get(number).getNextPosition();
    }

    /** Returns the entries of the log that ended with {@code lastNumber}, which excludes tails that were lost before. */
    BitSet getReadNumbers(int lastNumber) {
        BitSet readNumbers = new BitSet();
        for (int number = lastNumber; number >= 0; number = predecessors.get(number)) {
            readNumbers.set(number);
        }
        return readNumbers;
    }

    /** Returns the number of the last entry that a consumer at {@code position} has passed, or -1. */
    int findLastReadNumber(OriginPosition position) {
        int result = -1;
        for (int number = entries.size() - 1; number >= 0; number--) {
            OriginHeader entry = entries.get(number);
            if (entry.isBefore(position)) {
                return number;
            }
            if (entry.topicId().equals(position.topicId())) {
                result = number - 1;
            }
        }
        return result;
    }
}
