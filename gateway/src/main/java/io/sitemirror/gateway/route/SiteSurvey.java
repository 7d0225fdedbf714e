package io.sitemirror.gateway.route;

import io.sitemirror.worker.status.CheckpointStatus;
import io.sitemirror.worker.status.SiteStatus;
import java.util.List;
import java.util.function.Predicate;

/**
 * What {@code switch} knows of the sites. Brokers that have not answered yet may only be slow, so the workers of the other
 * sites must confirm that their site is dark.
 *
 * @param reachableSites those whose brokers have answered the command
 * @param statuses of those among them whose workers have answered
 */
record SiteSurvey(List<String> reachableSites, List<SiteStatus> statuses) {
    /** Returns whether {@code site} has answered or is confirmed to be dark, so that waiting for it would show no more. */
    boolean isDecided(String site) {
        // Workers that have just started have no connection to a running site either.
        return reachableSites.contains(site)
                || (statuses.stream()
                                .allMatch(
                                        status -> status.listUnreachableSites().contains(site))
                        && hasCheckpoints(site, CheckpointStatus::initialImportComplete));
    }

    /** Returns whether the brokers of {@code site} serve the command, or the workers that send its positions to another site. */
    boolean isRunning(String site) {
        return reachableSites.contains(site)
                || (!isDecided(site) && hasCheckpoints(site, CheckpointStatus::hasCurrentPositions));
    }

    private boolean hasCheckpoints(String source, Predicate<CheckpointStatus> condition) {
        return statuses.stream()
                .flatMap(status -> status.checkpoints().stream())
                .anyMatch(checkpoint -> checkpoint.source().equals(source) && condition.test(checkpoint));
    }
}
