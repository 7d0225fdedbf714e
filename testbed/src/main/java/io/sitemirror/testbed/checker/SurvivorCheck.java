package io.sitemirror.testbed.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Checks P8: the records of one origin that one of its targets holds at the start of the check reach the others. */
public final class SurvivorCheck {
    private record ExpectedEnd(PartitionHistory partition, int site, int sequence) {
        int countMissing() {
            return Math.max(0, sequence - partition.getEndSequence(site));
        }
    }

    private final List<ExpectedEnd> expectedEnds = new ArrayList<>();
    private final RunState run;
    private final long initialMissingCount;

    SurvivorCheck(RunState run, List<PartitionHistory> partitions, int origin) {
        this.run = run;
        List<Integer> targets = IntStream.range(0, run.sites.size())
                .filter(site -> site != origin)
                .boxed()
                .toList();
        for (PartitionHistory partition : partitions) {
            if (partition.getOrigin() == origin) {
                int sequence = targets.stream()
                        .mapToInt(partition::getEndSequence)
                        .max()
                        .orElse(0);
                targets.forEach(site -> expectedEnds.add(new ExpectedEnd(partition, site, sequence)));
            }
        }
        initialMissingCount = countMissingRecords();
    }

    public long countMissingRecords() {
        return expectedEnds.stream().mapToLong(ExpectedEnd::countMissing).sum();
    }

    /** Ends the check, before the origin can reach the lagging site again. Missing records count as violations. */
    public void finish(int nowMs) {
        run.peerRecordCount.add(initialMissingCount);
        for (ExpectedEnd end : expectedEnds) {
            int missingCount = end.countMissing();
            run.violations.add(
                    ViolationKind.RECORD_ONLY_AT_PEER,
                    missingCount,
                    nowMs,
                    () -> end.partition().describe(end.site()) + " lacks " + missingCount
                            + " records that another copy has");
        }
    }
}
