package io.sitemirror.worker.coordination;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The durable facts that the local cluster holds about itself and the other sites. Thread-safe. */
public interface SiteRegistry {
    /** Completes once the stored state is loaded, unless the cluster belongs to another alias. */
    CompletableFuture<SiteIdentity> getIdentity();

    /** Returns the cluster ID that each other site's alias is bound to. */
    Map<String, String> getClusterIds();

    /** Starts storing a binding. The caller repeats the call until {@link #getClusterIds} contains it. */
    void bindClusterId(String site, String clusterId);
}
