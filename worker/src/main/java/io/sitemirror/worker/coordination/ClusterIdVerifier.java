package io.sitemirror.worker.coordination;

import java.util.HashMap;
import java.util.Map;

/** Binds each alias to the first cluster ID announced for it, or to the configured {@code cluster-id}. */
final class ClusterIdVerifier {
    private static final String PROBLEM_KIND = "cluster_id_refused";

    private final WorkerContext context;
    private final SiteRegistry registry;
    private final String localClusterId;

    ClusterIdVerifier(WorkerContext context, SiteRegistry registry, String localClusterId) {
        this.context = context;
        this.registry = registry;
        this.localClusterId = localClusterId;
    }

    /** Returns whether {@code site} may be the cluster {@code clusterId}, and reports a problem if not. */
    boolean verifyClusterId(String site, String clusterId) {
        Map<String, String> bindings = new HashMap<>(registry.getClusterIds());
        bindings.keySet().retainAll(context.getOtherSites());
        context.config().get().sites().forEach((alias, siteConfig) -> {
            if (siteConfig.clusterId() != null) {
                bindings.put(alias, siteConfig.clusterId());
            }
        });
        bindings.put(context.site(), localClusterId);
        String expectedClusterId = bindings.remove(site);
        for (Map.Entry<String, String> binding : bindings.entrySet()) {
            if (binding.getValue().equals(clusterId)) {
                context.problems()
                        .report(
                                PROBLEM_KIND,
                                site,
                                "Sites " + site + " and " + binding.getKey() + " are the same Kafka cluster, "
                                        + clusterId + ". Nothing is mirrored from " + site + ".",
                                "Correct bootstrap.servers, or format each cluster with its own ID.");
                return false;
            }
        }
        if (expectedClusterId != null && !expectedClusterId.equals(clusterId)) {
            context.problems()
                    .report(
                            PROBLEM_KIND,
                            site,
                            "Site " + site + " is bound to Kafka cluster " + expectedClusterId
                                    + ", but its workers use cluster " + clusterId + ". Nothing is mirrored from it.",
                            "Correct its bootstrap.servers. If the cluster was rebuilt, set sites." + site
                                    + ".cluster-id to " + clusterId + ".");
            return false;
        }
        if (!clusterId.equals(registry.getClusterIds().get(site))) {
            registry.bindClusterId(site, clusterId);
        }
        clearProblem(site);
        return true;
    }

    void clearProblem(String site) {
        context.problems().clear(PROBLEM_KIND, site);
    }
}
