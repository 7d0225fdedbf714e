package io.sitemirror.testbed.load;

/**
 * Cumulative counts of all sites. Scheduled work excludes the time in which a site was dark or the load was paused.
 *
 * @param payloadBytes keys, values and headers of the saved records, before compression
 */
public record LoadCounts(
        long scheduledRecords,
        long savedRecords,
        long payloadBytes,
        long scheduledCommits,
        long savedCommits,
        long changedPositions) {
    private static final double MIN_SUSTAINED_RATIO = 0.97;

    public LoadCounts subtract(LoadCounts earlier) {
        return new LoadCounts(
                scheduledRecords - earlier.scheduledRecords,
                savedRecords - earlier.savedRecords,
                payloadBytes - earlier.payloadBytes,
                scheduledCommits - earlier.scheduledCommits,
                savedCommits - earlier.savedCommits,
                changedPositions - earlier.changedPositions);
    }

    /** Returns whether at least 97% of the scheduled records and of the scheduled commits were saved. */
    public boolean isSustained() {
        return savedRecords >= MIN_SUSTAINED_RATIO * scheduledRecords
                && savedCommits >= MIN_SUSTAINED_RATIO * scheduledCommits;
    }
}
