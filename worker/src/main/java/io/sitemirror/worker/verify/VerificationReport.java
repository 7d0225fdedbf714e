package io.sitemirror.worker.verify;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The result of comparing one origin's topics with their copies. Its getters are the fields of the JSON output. */
public final class VerificationReport {
    static final int MAX_LISTED_DIFFERENCES = 100;

    /** One record in which a copy differs from its origin. */
    public record Difference(String topic, int partition, String cause) {}

    private final List<Difference> differences = new ArrayList<>();
    private final String origin;
    private final Set<String> divergedTopics = new TreeSet<>();
    final Set<String> replacedTopics = new TreeSet<>();
    boolean behind;
    long differenceCount;
    int partitionCount;
    long identicalRecords;
    long uncomparableRecords;
    long trailingOffsets;

    @Nullable
    String error;

    VerificationReport(String origin) {
        this.origin = origin;
    }

    void addDifference(TopicPartition partition, String cause) {
        differenceCount++;
        if (differences.size() < MAX_LISTED_DIFFERENCES) {
            differences.add(new Difference(partition.topic(), partition.partition(), cause));
        }
    }

    void addLostRecords(TopicPartition partition, long recordCount) {
        if (recordCount > 0) {
            uncomparableRecords += recordCount;
            divergedTopics.add(partition.topic());
        }
    }

    public String getOrigin() {
        return origin;
    }

    public boolean isVerified() {
        return error == null && !behind && differenceCount == 0;
    }

    /** Returns whether the workers did not confirm that all copies exist and are complete until the command's start. */
    public boolean isBehind() {
        return behind;
    }

    /** Returns the copies that keep records which their origin has lost. */
    public List<String> getDivergedTopics() {
        return List.copyOf(divergedTopics);
    }

    /** Returns why the comparison is incomplete, or null. */
    public @Nullable String getError() {
        return error;
    }

    /** Returns the copies with records of an earlier incarnation of their origin, which can no longer be compared. */
    public List<String> getReplacedTopics() {
        return List.copyOf(replacedTopics);
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    public long getIdenticalRecords() {
        return identicalRecords;
    }

    /** Counts copied records that the origin has deleted, compacted or lost, or that another replicator wrote. */
    public long getUncomparableRecords() {
        return uncomparableRecords;
    }

    /** Counts origin offsets after the last compared record: markers, the backlog, and writes during the comparison. */
    public long getTrailingOffsets() {
        return trailingOffsets;
    }

    public long getDifferenceCount() {
        return differenceCount;
    }

    public List<Difference> getDifferences() {
        return List.copyOf(differences);
    }
}
