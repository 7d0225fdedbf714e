package io.sitemirror.worker.topic;

import java.util.List;

/**
 * How much space records take in a copy, compared with its origin. Each value is 0 if unknown.
 *
 * @param bytesPerRecord the lowest mean of stored bytes per offset among the copy's partitions
 * @param ratio the highest quotient of a partition's mean and that of its origin partition
 */
public record RecordGrowth(long bytesPerRecord, double ratio) {
    public static final RecordGrowth UNKNOWN = new RecordGrowth(0, 0);

    /** Both lists have the stored bytes per offset by partition index, or 0 if unknown. */
    public static RecordGrowth compareSizes(List<Long> originSizes, List<Long> copySizes) {
        double ratio = 0;
        for (int index = 0; index < Math.min(originSizes.size(), copySizes.size()); index++) {
            if (originSizes.get(index) > 0) {
                ratio = Math.max(ratio, (double) copySizes.get(index) / originSizes.get(index));
            }
        }
        return new RecordGrowth(
                copySizes.stream().filter(size -> size > 0).min(Long::compare).orElse(0L), ratio);
    }
}
