package io.sitemirror.worker.verify;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * The mismatches since a partition's last identical record. The rest of the copy decides whether they are differences, or
 * a tail that the origin has lost and the copy keeps.
 */
final class UnmatchedRecords {
    private final List<String> listedCauses = new ArrayList<>();
    private final TopicPartition partition;
    private final VerificationReport report;
    private long missingCount;
    private long alteredCount;
    private long surplusCount;
    private int lastSurplusEpoch;

    UnmatchedRecords(TopicPartition partition, VerificationReport report) {
        this.partition = partition;
        this.report = report;
    }

    void addMissing(long offset) {
        missingCount++;
        addCause(offset, "is missing from the copy");
    }

    void addAltered(long offset) {
        alteredCount++;
        addCause(offset, "has different content in the copy");
    }

    void addSurplus(long offset, int leaderEpoch) {
        surplusCount++;
        lastSurplusEpoch = leaderEpoch;
        addCause(offset, "is in the copy but not at the origin");
    }

    /** Returns whether the copy has any of these records. */
    boolean hasCopiedRecords() {
        return alteredCount + surplusCount > 0;
    }

    /** Returns whether the origin has no record at these offsets, and all are from before {@code leaderEpoch}. */
    boolean areSurplusBefore(int leaderEpoch) {
        return missingCount + alteredCount == 0 && lastSurplusEpoch < leaderEpoch;
    }

    void resolveAsLostTail() {
        report.addLostRecords(partition, alteredCount + surplusCount);
        clear();
    }

    void resolveAsDifferences() {
        listedCauses.forEach(cause -> report.addDifference(partition, cause));
        report.differenceCount += missingCount + alteredCount + surplusCount - listedCauses.size();
        clear();
    }

    private void addCause(long offset, String predicate) {
        if (listedCauses.size() < VerificationReport.MAX_LISTED_DIFFERENCES) {
            listedCauses.add("origin offset " + offset + " " + predicate);
        }
    }

    private void clear() {
        listedCauses.clear();
        missingCount = 0;
        alteredCount = 0;
        surplusCount = 0;
    }
}
