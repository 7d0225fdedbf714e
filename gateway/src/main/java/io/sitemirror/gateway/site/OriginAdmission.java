package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the active site's origins while nothing would show that it was restored, because its consumers would then pass the
 * records that replaced the lost ones. Thread-safe.
 */
final class OriginAdmission {
    /** What is known about the site, in any generation. */
    interface Evidence {
        boolean isSufficient();

        /** Records that the site was not restored, or that a peer makes it raise its incarnations. */
        void markUnrestored();
    }

    private final String refusal;
    private final Evidence evidence;
    private final Supplier<CompletableFuture<Boolean>> isUninterrupted;
    private final Supplier<CompletableFuture<Boolean>> hasConnectedPeer;
    private CompletableFuture<?> lastPeerCheck = completedFuture(null);

    /**
     * Creates the admission.
     *
     * @param isUninterrupted see {@link RestoreCheck}
     * @param hasConnectedPeer asks the site's workers, which also reach sites outside the route
     */
    OriginAdmission(
            String site,
            String routeName,
            Evidence evidence,
            Supplier<CompletableFuture<Boolean>> isUninterrupted,
            Supplier<CompletableFuture<Boolean>> hasConnectedPeer) {
        refusal =
                ("No other site has answered since the gateway started, so %s may have been restored unnoticed, and consumers get "
                                + "none of its records. If it was not, run `sitemirror switch --route %s --to %s --force`")
                        .formatted(site, routeName, site);
        this.evidence = evidence;
        this.isUninterrupted = isUninterrupted;
        this.hasConnectedPeer = hasConnectedPeer;
    }

    /** Looks for evidence, and returns why the origins are withheld, or null. */
    CompletableFuture<@Nullable String> fetchRefusal() {
        if (evidence.isSufficient()) {
            return completedFuture(null);
        }
        return isUninterrupted.get().thenApply(uninterrupted -> {
            if (uninterrupted) {
                evidence.markUnrestored();
            } else {
                startPeerCheck();
            }
            return evidence.isSufficient() ? null : refusal;
        });
    }

    /** Like {@link #fetchRefusal}, without waiting. */
    @Nullable
    String findRefusal() {
        return fetchRefusal().exceptionally(failure -> refusal).getNow(refusal);
    }

    private synchronized void startPeerCheck() {
        if (lastPeerCheck.isDone()) {
            lastPeerCheck = hasConnectedPeer.get().thenAccept(connected -> {
                if (connected) {
                    evidence.markUnrestored();
                }
            });
        }
    }
}
