package io.sitemirror.worker.topic;

/** Asks the site's leader to make a copy accept what its origin accepted. Thread-safe and non-blocking. */
public interface CopyRequirements {
    /** Raises the copy's {@code max.message.bytes} and {@code segment.bytes} above {@code sizeInBytes}. */
    void requireBatchSize(String copyName, int sizeInBytes);

    /** Suspends the copy's compaction until about a minute after the last call. */
    void requireKeylessRecords(String copyName);

    /** Adds {@link CopyRetention#TIMESTAMP_MARGIN} to the copy's {@code retention.ms}. */
    void requireRetentionMargin(String copyName);
}
