package io.sitemirror.worker.status;

/**
 * One worker's share of the positions imported from {@code source}.
 *
 * @param groupCount groups whose latest commit was made at {@code source}
 * @param clampedPositionCount their positions that are beyond the end of the local copy
 * @param conflictCount groups that advance both at {@code source} and at another site
 * @param translatedPositions positions committed since the worker started
 * @param ageMs time since all commits at {@code source} were last known to be translated; it rises while nothing arrives
 * @param initialImportComplete whether the state of {@code source} was translated once since the worker started
 * @param validationDelayMs the part of {@code ageMs} that is due to clamped positions which wait for a copy's next
 *     record, or to commits at {@code source} that wait for their transaction's marker
 */
public record CheckpointStatus(
        String source,
        int groupCount,
        long clampedPositionCount,
        int conflictCount,
        long translatedPositions,
        long ageMs,
        boolean initialImportComplete,
        long validationDelayMs) {

    public CheckpointStatus(
            String source,
            int groupCount,
            long clampedPositionCount,
            int conflictCount,
            long translatedPositions,
            long ageMs,
            boolean initialImportComplete) {
        this(
                source,
                groupCount,
                clampedPositionCount,
                conflictCount,
                translatedPositions,
                ageMs,
                initialImportComplete,
                0);
    }

    /** Returns false while a starting worker has not read the age that its predecessors stored. */
    public boolean hasKnownAge() {
        return ageMs != SiteStatus.Flow.UNKNOWN_LAG_MS;
    }

    /** Returns whether the positions are imported and within the promised age. */
    public boolean hasCurrentPositions() {
        return initialImportComplete && computeImportAgeMs() <= SiteStatus.MAX_CHECKPOINT_AGE_MS;
    }

    /** Returns the age without {@code validationDelayMs}, which can last for a whole outage of an origin. */
    public long computeImportAgeMs() {
        return ageMs - validationDelayMs;
    }

    /** Raises the age to at least {@code validationAgeMs}, and keeps the import age. */
    public CheckpointStatus withValidationAge(long validationAgeMs) {
        long increaseMs = Math.max(0, validationAgeMs - ageMs);
        return withAge(ageMs + increaseMs, validationDelayMs + increaseMs);
    }

    public CheckpointStatus withAge(long newAgeMs) {
        return withAge(newAgeMs, validationDelayMs);
    }

    private CheckpointStatus withAge(long newAgeMs, long newValidationDelayMs) {
        return new CheckpointStatus(
                source,
                groupCount,
                clampedPositionCount,
                conflictCount,
                translatedPositions,
                newAgeMs,
                initialImportComplete,
                newValidationDelayMs);
    }
}
