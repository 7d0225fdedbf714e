package io.sitemirror.testbed.checker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.IsolationLevel;

/** The thread-safe totals that all histories of one run share. */
final class RunState {
    final List<String> sites;
    final OutageLog outages;
    final FailoverLog failovers = new FailoverLog();
    final Violations violations = new Violations();
    final List<MeasurementWindow> windows = new CopyOnWriteArrayList<>();
    final LongAdder writeCount = new LongAdder();
    final LongAdder copiedRecordCount = new LongAdder();
    final LongAdder delayedRecordCount = new LongAdder();
    final LongAdder peerRecordCount = new LongAdder();
    final LongAdder translatedPositionCount = new LongAdder();
    final LongAccumulator maxWriteLatencyMs = new LongAccumulator(Math::max, 0);
    final LongAccumulator maxCheckpointAgeMs = new LongAccumulator(Math::max, 0);
    final LongAccumulator recentCheckpointAgeMs = new LongAccumulator(Math::max, 0);
    volatile boolean preciseAge;
    volatile boolean outageSampling;
    volatile boolean producersExpire;
    volatile boolean unclampedPositionsRead;

    private final LongAdder committedDuplicateCount = new LongAdder();
    private final LongAdder uncommittedDuplicateCount = new LongAdder();

    RunState(List<String> sites) {
        this.sites = List.copyOf(sites);
        outages = new OutageLog(sites.size());
    }

    LongAdder getDuplicateCounter(IsolationLevel isolation) {
        return isolation == IsolationLevel.READ_COMMITTED ? committedDuplicateCount : uncommittedDuplicateCount;
    }
}
