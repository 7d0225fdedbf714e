package io.sitemirror.testbed.checker;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;

/** The sequences that readers of one partition and of its copies received again. Its {@link PartitionHistory} guards it. */
final class RepeatedSequences {
    record Reader(int site, IsolationLevel isolation) {}

    private final Map<Reader, Map<Integer, Integer>> countsByReader = new HashMap<>();

    void addRepeat(Reader reader, int sequence) {
        countsByReader.computeIfAbsent(reader, unused -> new HashMap<>()).merge(sequence, 1, Integer::sum);
    }

    /** Returns the number of repeats that {@code reader} received and {@code otherReader} did not. */
    int countExcess(Reader reader, Reader otherReader) {
        Map<Integer, Integer> otherCounts = countsByReader.getOrDefault(otherReader, Map.of());
        return countsByReader.getOrDefault(reader, Map.of()).entrySet().stream()
                .mapToInt(entry -> Math.max(0, entry.getValue() - otherCounts.getOrDefault(entry.getKey(), 0)))
                .sum();
    }
}
