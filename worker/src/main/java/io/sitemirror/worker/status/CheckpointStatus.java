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
 */
public record CheckpointStatus(
        String source,
        int groupCount,
        long clampedPositionCount,
        int conflictCount,
        long translatedPositions,
        long ageMs,
        boolean initialImportComplete) {
    public CheckpointStatus withAge(long newAgeMs) {
        return new CheckpointStatus(
                source,
                groupCount,
                clampedPositionCount,
                conflictCount,
                translatedPositions,
                newAgeMs,
                initialImportComplete);
    }
}
