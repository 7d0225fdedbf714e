package io.sitemirror.testbed.bench;

import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One phase of {@code bench failures}.
 *
 * @param brokerId the failing broker, if the phase has one
 * @param repair completes once every process runs again
 */
record Failure(Phase phase, int site, int brokerId, CompletableFuture<Boolean> repair) {
    enum Phase {
        BROKER_KILL,
        BROKER_PAUSE,
        ROLLING_RESTART,
        WORKER_LOSS,
        SITE_RETURN,
        SITE_RETURN_WITHOUT_WORKERS;

        boolean hasFailover() {
            return this == BROKER_KILL || this == BROKER_PAUSE;
        }

        /** Returns whether the site is deliberately left without workers, which the checker treats as an outage of its links. */
        boolean omitsWorkers() {
            return this == WORKER_LOSS || this == SITE_RETURN_WITHOUT_WORKERS;
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    Failure(Phase phase, int site, int brokerId) {
        this(phase, site, brokerId, new CompletableFuture<>());
    }

    /** Throws the exception, if any, with which the injection has failed. */
    boolean isRepaired() {
        try {
            return repair.getNow(false);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
