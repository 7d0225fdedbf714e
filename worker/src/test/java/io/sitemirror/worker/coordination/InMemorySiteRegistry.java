package io.sitemirror.worker.coordination;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A registry of a site with 32 shards and 50 position shards. */
final class InMemorySiteRegistry implements SiteRegistry {
    private final Map<String, String> clusterIds = new ConcurrentHashMap<>();
    private final SiteIdentity identity;

    InMemorySiteRegistry(String clusterId) {
        identity = new SiteIdentity(clusterId, 32, 50);
    }

    @Override
    public CompletableFuture<SiteIdentity> getIdentity() {
        return CompletableFuture.completedFuture(identity);
    }

    @Override
    public Map<String, String> getClusterIds() {
        return clusterIds;
    }

    @Override
    public void bindClusterId(String site, String clusterId) {
        clusterIds.put(site, clusterId);
    }
}
